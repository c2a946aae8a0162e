package metadata

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// Join adds a node with a new NodeID, unless its Token has already joined.
// View.FindJoinedNode or View.FindRetiredJoin returns the result.
type Join struct {
	Token     identity.Token    `cbor:"1,keyasint"`
	Name      string            `cbor:"2,keyasint"`
	Zone      string            `cbor:"3,keyasint"`
	Addresses network.Addresses `cbor:"4,keyasint"`
	// Replaces is the newest holder of Name, which the controller found unreachable.
	// It becomes removing, and a new node with its Kafka address takes its BrokerID. If the
	// newest holder is another node, the join is refused with ErrNodeNameInUse.
	Replaces identity.NodeID `cbor:"5,keyasint"`
	// Versions must include the cluster version.
	Versions version.Range `cbor:"6,keyasint"`
	// ReservedBrokerIDs belong to retired nodes that still serve clients, and do not count as
	// free. The controller sets them from cluster version 2.
	ReservedBrokerIDs []identity.BrokerID `cbor:"12,keyasint,omitempty"`
}

func (o *Join) apply(t *transaction) error {
	if err := cmp.Or(ValidateNodeName(o.Name), ValidateZone(o.Zone), validateAddresses(o.Addresses)); err != nil {
		return err
	}
	if err := o.Versions.Check(t.ClusterVersion); err != nil {
		return fmt.Errorf("join node %q: %w", o.Name, err)
	}
	if _, hasJoined := t.FindJoinedNode(o.Name, o.Token); hasJoined || t.FindRetiredJoin(o.Token) != 0 {
		return nil
	}
	if err := t.checkUnchanged("table", "nodes", t.previous.NodeDeletionVersion); err != nil {
		return err
	}
	if t.CountNodes() >= MaxNodeCount {
		return fmt.Errorf("join node %q: %w: the limit is %d", o.Name, ErrTooManyNodes, MaxNodeCount)
	}
	brokerID := t.selectBrokerID(o.Addresses.Kafka, o.ReservedBrokerIDs)
	if holders := t.FindNodes(o.Name); len(holders) > 0 {
		holder := holders[0]
		if holder.ID != o.Replaces {
			return fmt.Errorf("join node %q: %w by node ID %d", o.Name, ErrNodeNameInUse, holder.ID)
		}
		if holder.Addresses.Kafka == o.Addresses.Kafka || !t.Supports(version.ReleasedBrokerIDs) {
			// The replaced node still needs a BrokerID: it may return and lead a group.
			holder.BrokerID, brokerID = brokerID, holder.BrokerID
		}
		holder.State = NodeRemoving
		t.writeNode(holder)
	}
	t.LastNodeID++
	t.writeNode(Node{
		ID: t.LastNodeID, Name: o.Name, Zone: o.Zone, BrokerID: brokerID,
		State: NodeActive, JoinToken: o.Token, Addresses: o.Addresses,
	})
	return nil
}

// findFreeBrokerID returns a BrokerID for a node that no client needs to reach.
func (v *View) findFreeBrokerID(reservedIDs []identity.BrokerID) identity.BrokerID {
	return v.selectBrokerID("", reservedIDs)
}

// SetNodeState drains, undrains or removes a node. Draining a removing node has no
// effect. The last active node is refused. An accepted drain or removal waits until
// the cluster has the capacity to finish it.
type SetNodeState struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	State  NodeState       `cbor:"2,keyasint"`
	// ChecksNodeCount refuses the change if View.CheckNodeCountWithout fails.
	ChecksNodeCount bool `cbor:"3,keyasint,omitempty"`
}

func (o *SetNodeState) apply(t *transaction) error {
	node, exists := t.GetNode(o.NodeID)
	switch {
	case o.State < NodeActive || o.State > NodeRemoving:
		return fmt.Errorf("%w: %v", errcode.ErrInvalidArgument, o.State)
	case o.State != NodeActive && (node.State == NodeRemoving || t.IsNodeRetired(o.NodeID)):
		return nil
	case !exists:
		return fmt.Errorf("set state of node ID %d: %w", o.NodeID, ErrNodeNotFound)
	case node.State == o.State:
		return nil
	case node.State == NodeRemoving:
		return fmt.Errorf("undrain node %q: %w", node.Name, ErrNodeRemoving)
	}
	if err := cmp.Or(t.checkNodeUnchanged(node.ID), t.checkNotLastNode(node)); err != nil {
		return err
	}
	if o.ChecksNodeCount {
		if err := t.CheckNodeCountWithout(node, 0); err != nil {
			return fmt.Errorf("node %q cannot leave: %w", node.Name, err)
		}
	}
	node.State = o.State
	t.writeNode(node)
	return nil
}

func (v *View) checkNotLastNode(node Node) error {
	if node.State == NodeActive && v.activeNodeCount == 1 {
		return fmt.Errorf("drain or remove node %q: %w", node.Name, ErrLastNode)
	}
	return nil
}

// SetAddresses updates a node's address hint.
type SetAddresses struct {
	NodeID    identity.NodeID   `cbor:"1,keyasint"`
	Addresses network.Addresses `cbor:"2,keyasint"`
}

func (o *SetAddresses) apply(t *transaction) error {
	node, exists := t.GetNode(o.NodeID)
	if !exists {
		return fmt.Errorf("set addresses of node ID %d: %w", o.NodeID, ErrNodeNotFound)
	}
	if node.Addresses == o.Addresses {
		return nil
	}
	if err := cmp.Or(validateAddresses(o.Addresses), t.checkNodeUnchanged(node.ID)); err != nil {
		return err
	}
	node.Addresses = o.Addresses
	t.writeNode(node)
	return nil
}

// RetireNode deletes a node that no group lists and that is removing or dead.
type RetireNode struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	// IsDead is the controller's observation. Without it the node must be removing.
	IsDead bool `cbor:"2,keyasint"`
	// MayRepeatJoin means that the node is not known to have its NodeID, so a RetiredJoin
	// must remain. The controller sets it from cluster version 3.
	MayRepeatJoin bool `cbor:"3,keyasint,omitempty"`
}

func (o *RetireNode) apply(t *transaction) error {
	node, exists := t.GetNode(o.NodeID)
	if !exists {
		return nil
	}
	if replicaCount := t.CountReplicas(node.ID); replicaCount > 0 || node.State != NodeRemoving && !o.IsDead {
		return fmt.Errorf("retire node %q in state %v with %d replicas: %w", node.Name, node.State, replicaCount, ErrStale)
	}
	if err := cmp.Or(t.checkNodeUnchanged(node.ID), t.checkNotLastNode(node)); err != nil {
		return err
	}
	if o.MayRepeatJoin {
		t.recordRetiredJoin(node)
	}
	t.releaseBrokerID(node)
	t.deleteNode(node.ID)
	return nil
}
