package metadata

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Counters only increase. They take the place of tombstones.
type Counters struct {
	LastNodeID    identity.NodeID    `cbor:"1,keyasint"`
	LastGroupID   identity.GroupID   `cbor:"2,keyasint"`
	LastReplicaID identity.ReplicaID `cbor:"3,keyasint"`
	// The last View.Version that deleted a node, a topic and a user. A Join, CreateTopic
	// or CreateUser planned before then may be a duplicate of the deleted row's.
	NodeDeletionVersion  uint64 `cbor:"4,keyasint"`
	TopicDeletionVersion uint64 `cbor:"5,keyasint"`
	UserDeletionVersion  uint64 `cbor:"6,keyasint"`
	// The last View.Version that added an ACL, and that deleted one.
	ACLCreationVersion uint64 `cbor:"90,keyasint,omitempty"`
	ACLDeletionVersion uint64 `cbor:"91,keyasint,omitempty"`
	// QuotaVersion is the last View.Version that changed a quota.
	QuotaVersion uint64 `cbor:"92,keyasint,omitempty"`
	// ClusterVersion selects the formats that nodes write.
	ClusterVersion version.Number `cbor:"16,keyasint"`
	// History changes with a disaster recovery of the controller.
	History identity.History `cbor:"24,keyasint,omitzero"`
	// InitialClusterID is zero unless the cluster is a fork.
	InitialClusterID identity.ClusterID `cbor:"50,keyasint,omitzero"`
	// LastTopicEpoch is at least the Epoch of every topic.
	LastTopicEpoch TopicEpoch `cbor:"40,keyasint,omitempty"`
	// InitialClusterVersion is the ClusterVersion of the first view, or 0 if that was version 1.
	InitialClusterVersion version.Number `cbor:"41,keyasint,omitempty"`
	// LastSealedTerm is the highest term in which a deleted partition has reported its seal.
	LastSealedTerm raft.Term `cbor:"42,keyasint,omitempty"`
}

// View is one version of the cluster metadata. It is immutable, shares unchanged
// rows with its predecessor, and is safe for concurrent use.
type View struct {
	ClusterID identity.ClusterID
	// Version increases by one with each command that changes a row.
	Version uint64
	Counters
	Settings Settings

	// Only the methods of these tables write them, before the view is published, so commands and deltas derive identical indexes.
	nodeTable
	topicTable
	groupTable

	users  table[string, *account.User]
	acls   *acl.Table
	quotas *quota.Table
	// retiredJoins is in the order of retirement. Views share it, so it is never modified.
	retiredJoins []RetiredJoin
	// releasedBrokerIDs is ordered and shared in the same way. It may have IDs that are in use again.
	releasedBrokerIDs []ReleasedBrokerID
}

func newEmptyView(clusterID identity.ClusterID) *View {
	return &View{
		ClusterID: clusterID, Settings: DefaultSettings(),
		nodeTable: newNodeTable(), topicTable: newTopicTable(), groupTable: newGroupTable(), users: newTable[string, *account.User](cmp.Less),
	}
}

// newSuccessor returns an unpublished copy of v with the next version, in constant time.
func (v *View) newSuccessor() *View {
	next := *v
	next.Version++
	next.nodeTable, next.topicTable, next.groupTable, next.users = v.cloneNodes(), v.cloneTopics(), v.cloneGroups(), v.users.clone()
	return &next
}

// NewInitialView returns version 1 of a new cluster. The founder has NodeID 1 and
// is the only voter of the controller group.
func NewInitialView(clusterID identity.ClusterID, founder Join) (*View, error) {
	t := beginTransaction(newEmptyView(clusterID), 0)
	if t.ClusterVersion = founder.Versions.Max; t.ClusterVersion >= version.V2 {
		t.InitialClusterVersion = t.ClusterVersion
	}
	if err := founder.apply(t); err != nil {
		return nil, err
	}
	topic := Topic{
		Name:     ControllerTopicName,
		ID:       identity.Token(clusterID),
		Settings: TopicSettings{ReplicaCount: InternalReplicaCount},
	}
	topic.Groups = []identity.GroupID{
		t.createGroup(statemachine.KindMetadata, topic.ID, 0, []identity.NodeID{t.LastNodeID}),
	}
	t.writeTopic(topic)
	return t.View, nil
}

// GetTargetReplicaCount returns the number of voters that group should have. For an
// internal group it follows the number of active nodes, up to InternalReplicaCount.
func (v *View) GetTargetReplicaCount(group Group) int {
	topic, _ := v.GetTopicByID(group.TopicID)
	if topic.IsInternal() {
		return min(topic.Settings.ReplicaCount, v.activeNodeCount)
	}
	return topic.Settings.ReplicaCount
}

// IsNodeRetired reports whether id was issued and has left the cluster, which is
// permanent. An ID above the counter is newer than v and is not retired.
func (v *View) IsNodeRetired(id identity.NodeID) bool {
	_, exists := v.nodes.get(id)
	return id != 0 && id <= v.LastNodeID && !exists
}

// IsGroupRetired is the equivalent of IsNodeRetired for a group.
func (v *View) IsGroupRetired(id identity.GroupID) bool {
	_, exists := v.groups.Get(id)
	return id <= v.LastGroupID && !exists
}

// IsReplicaRetired is the equivalent of IsNodeRetired for a replica.
func (v *View) IsReplicaRetired(id identity.ReplicaID) bool {
	_, exists := v.replicaIDs.get(id)
	return id != 0 && id <= v.LastReplicaID && !exists
}

// IsConfigurationObsolete reports whether v proves that the group was deleted, or has
// committed other voters after those of configuration. A configuration can also differ
// because it belongs to the open move, or to a move that is newer than v.
func (v *View) IsConfigurationObsolete(id identity.GroupID, configuration raft.Configuration) bool {
	group, exists := v.GetGroup(id)
	if !exists {
		return id <= v.LastGroupID
	}
	if configuration.MoveVersion < group.Origin.MoveVersion {
		return true // it belongs to an earlier generation
	}
	if group.MoveReason == ReasonRecover && !group.IsRestarting() {
		return false // v may lack moves of the previous History
	}
	isAhead := configuration.MoveVersion > v.Version || group.IsMoving() && configuration.MoveVersion == group.Move.Version
	return !isAhead && !slices.Equal(configuration.Voters, group.Voters)
}
