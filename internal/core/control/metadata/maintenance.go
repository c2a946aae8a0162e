package metadata

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// IsInMaintenance reports whether an operator may stop n at any time. That is independent
// of its State, so that a drain or removal does not release the node's share of a quorum.
func (n Node) IsInMaintenance() bool { return n.MaintenanceEndUnixMillis != 0 }

// SetMaintenance starts, extends or ends the maintenance of a node.
//
// Before a start, the controller checks the quorums of the node's groups in the view of
// Command.BaseVersion. The start is refused with ErrStale if one of those groups, or a node
// that hosts one, has changed since. Of two concurrent starts in one group, the second
// therefore has to be checked again, under any controller leader.
type SetMaintenance struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	// EndUnixMillis is when the controller ends the maintenance. Zero ends it now.
	EndUnixMillis int64 `cbor:"2,keyasint"`
}

func (o *SetMaintenance) apply(t *transaction) error {
	node, exists := t.GetNode(o.NodeID)
	if !exists {
		return fmt.Errorf("set maintenance of node ID %d: %w", o.NodeID, ErrNodeNotFound)
	}
	if node.MaintenanceEndUnixMillis == o.EndUnixMillis {
		return nil
	}
	err := t.checkNodeUnchanged(node.ID)
	if err == nil && !node.IsInMaintenance() {
		err = t.checkQuorumsUnchanged(node.ID)
	}
	if err != nil {
		return err
	}
	node.MaintenanceEndUnixMillis = o.EndUnixMillis
	t.writeNode(node)
	return nil
}

// checkQuorumsUnchanged covers the groups on a node, and the nodes of their members.
func (t *transaction) checkQuorumsUnchanged(nodeID identity.NodeID) error {
	for group := range t.GroupsOnNode(nodeID) {
		err := t.checkGroupUnchanged(group.ID)
		for member := range group.Members() {
			err = cmp.Or(err, t.checkNodeUnchanged(member.NodeID))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkMaintenanceKnown refuses a change of group that was planned before the maintenance
// of one of its voters started.
func (t *transaction) checkMaintenanceKnown(group Group) error {
	for _, voter := range group.Voters {
		if node, _ := t.GetNode(voter.NodeID); node.IsInMaintenance() {
			if err := t.checkNodeUnchanged(node.ID); err != nil {
				return err
			}
		}
	}
	return nil
}
