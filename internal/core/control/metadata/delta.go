package metadata

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/quota"
)

// Delta is the difference between two consecutive versions of the metadata. It is
// immutable, and is a document that package codec encodes.
type Delta struct {
	FormatVersion uint32             `cbor:"1,keyasint"`
	ClusterID     identity.ClusterID `cbor:"2,keyasint"`
	// Version is that of the resulting view.
	Version  uint64   `cbor:"3,keyasint"`
	Counters Counters `cbor:"4,keyasint"`

	// Rows that are new or changed.
	Nodes  []Node  `cbor:"5,keyasint,omitempty"`
	Topics []Topic `cbor:"6,keyasint,omitempty"`
	Groups []Group `cbor:"7,keyasint,omitempty"`

	DeletedNodes  []identity.NodeID  `cbor:"8,keyasint,omitempty"`
	DeletedTopics []identity.Token   `cbor:"9,keyasint,omitempty"`
	DeletedGroups []identity.GroupID `cbor:"10,keyasint,omitempty"`

	Users        []account.User `cbor:"11,keyasint,omitempty"`
	DeletedUsers []string       `cbor:"12,keyasint,omitempty"`
	ACLs         []acl.Rule     `cbor:"90,keyasint,omitempty"`
	DeletedACLs  []acl.Rule     `cbor:"91,keyasint,omitempty"`
	// Quotas is an argument of quota.Table.ApplyChanges.
	Quotas []quota.Rule `cbor:"92,keyasint,omitempty"`

	// Settings is nil if they are unchanged. They count as one row.
	Settings *Settings `cbor:"20,keyasint,omitempty"`
	// RetiredJoins and ReleasedBrokerIDs are empty if they are unchanged, and otherwise complete.
	RetiredJoins      []RetiredJoin      `cbor:"30,keyasint,omitempty"`
	ReleasedBrokerIDs []ReleasedBrokerID `cbor:"140,keyasint,omitempty"`
}

// CountRows returns the number of changed and deleted rows.
func (d *Delta) CountRows() int {
	count := len(d.Nodes) + len(d.Topics) + len(d.Groups) + len(d.DeletedNodes) + len(d.DeletedTopics) + len(d.DeletedGroups) +
		len(d.Users) + len(d.DeletedUsers) + len(d.ACLs) + len(d.DeletedACLs) + len(d.Quotas)
	if d.Settings != nil {
		count++
	}
	return count
}

// ApplyDelta returns the successor of v. The error wraps ErrVersionGap unless delta
// belongs to the same cluster and History and has the next version, and codec.ErrMalformed if
// it would leave a reference to a missing row.
func (v *View) ApplyDelta(delta *Delta) (*View, error) {
	if err := checkFormatVersion(delta.FormatVersion); err != nil {
		return nil, err
	}
	if delta.ClusterID != v.ClusterID || delta.Version != v.Version+1 || delta.Counters.History.Token != v.History.Token {
		return nil, fmt.Errorf("apply delta %d of cluster %v to view %d of cluster %v: %w",
			delta.Version, delta.ClusterID, v.Version, v.ClusterID, ErrVersionGap)
	}
	next := v.newSuccessor()
	if err := next.loadDelta(delta); err != nil {
		return nil, err
	}
	return next, nil
}

// loadDelta deletes before it inserts, because a new topic may have the name of a
// deleted one.
func (v *View) loadDelta(delta *Delta) error {
	v.Version, v.Counters = delta.Version, delta.Counters
	v.Settings = dereferenceOr(delta.Settings, v.Settings)
	if len(delta.RetiredJoins) > 0 {
		v.retiredJoins = delta.RetiredJoins
	}
	if len(delta.ReleasedBrokerIDs) > 0 {
		v.releasedBrokerIDs = delta.ReleasedBrokerIDs
	}
	for _, id := range delta.DeletedGroups {
		v.dropGroup(id)
	}
	for _, id := range delta.DeletedTopics {
		v.dropTopic(id)
	}
	for _, id := range delta.DeletedNodes {
		v.dropNode(id)
	}
	for _, name := range delta.DeletedUsers {
		v.users.delete(name)
	}
	for _, user := range delta.Users {
		v.users.put(user.Name, &user)
	}
	v.acls = v.acls.ApplyChanges(delta.ACLs, delta.DeletedACLs)
	v.quotas = v.quotas.ApplyChanges(delta.Quotas)
	for _, node := range delta.Nodes {
		v.putNode(node)
	}
	for _, topic := range delta.Topics {
		previous, _ := v.topics.get(topic.ID)
		if nameOwner, _ := v.topicsByName.get(topic.Name); nameOwner != previous {
			return fmt.Errorf("load metadata version %d: topic %q is renamed or has two IDs: %w", v.Version, topic.Name, codec.ErrMalformed)
		}
		v.putTopic(topic)
	}
	for _, group := range delta.Groups {
		v.putGroup(group)
	}
	if err := v.checkReferences(delta); err != nil {
		return fmt.Errorf("load metadata version %d: %w: %w", v.Version, err, codec.ErrMalformed)
	}
	return nil
}
