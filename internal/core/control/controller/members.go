package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

const (
	// firstContactTimeout is how long a new controller leader, or the leader of a new
	// member, waits for a link or a report before it regards the node as unreachable.
	firstContactTimeout = 3 * time.Second
	// replacementDowntime is how long the holder of a name must be unreachable before
	// a newcomer replaces it. It exceeds the time to redial a reset connection.
	replacementDowntime = 400 * time.Millisecond
)

// member is what this term has observed of one node.
type member struct {
	id identity.NodeID
	// addedAt is the join, or the start of the term.
	addedAt time.Time
	// isLive holds while the node is linked to the controller leader, or is reporting.
	isLive      bool
	wasLive     bool // at some time in this term
	hasReported bool // at some time in this term
	// lastReportAt is reportedAt without its revocations.
	lastReportAt time.Time
	// downSince is never before the start of the term, so every timeout starts anew
	// under a new leader.
	downSince  time.Time
	absence    absence
	reportedAt time.Time
	disk       DiskUsage
	// maxReplicaCount is 0 until the node has reported it.
	maxReplicaCount int
	transfers       []catchup.Progress
	moves           moveProgress
	lag             lagTracker
	released        releasedBytes
	storeAccess     storeAccess
	// health is the result of the last reviewHealth.
	health health.State

	isRetained bool // in the transport
	retainedAt time.Time
}

// updateMembers restores the invariant of c.members. delta may be nil.
func (c *Controller) updateMembers(delta *metadata.Delta) {
	if delta == nil {
		delta = &metadata.Delta{Nodes: slices.Collect(c.view.Nodes()), DeletedNodes: slices.Sorted(maps.Keys(c.members))}
	}
	for _, nodeID := range delta.DeletedNodes {
		if m := c.members[nodeID]; m != nil && c.view.IsNodeRetired(nodeID) {
			c.config.Logger.Info("retired a node", "retired_node_id", nodeID)
			c.releaseLink(m)
			delete(c.members, nodeID)
			c.strains.RemoveNode(nodeID)
		}
	}
	for _, node := range delta.Nodes {
		if c.members[node.ID] == nil {
			c.members[node.ID] = &member{id: node.ID, addedAt: c.config.Loop.Now(), downSince: c.config.Loop.Now(), health: c.health.GetAssessment(node.ID).State}
			c.HandleLivenessChange(node.ID)
		}
	}
}

func (c *Controller) selectMembers(isSelected func(*member) bool) []identity.NodeID {
	return slices.DeleteFunc(c.view.ListNodeIDs(), func(nodeID identity.NodeID) bool { return !isSelected(c.members[nodeID]) })
}

func (c *Controller) getDowntime(nodeID identity.NodeID) time.Duration {
	if m := c.members[nodeID]; !m.isLive {
		return c.config.Loop.Now().Sub(m.downSince)
	}
	return 0
}

// isAwaitingContact reports whether it is too early to tell that a node is down.
func (c *Controller) isAwaitingContact(nodeID identity.NodeID) bool {
	return !c.members[nodeID].wasLive && c.getDowntime(nodeID) < firstContactTimeout && c.config.SoftState.IsLive(nodeID)
}

// isReplacementConnecting reports whether a node has joined while another is leaving, and
// awaits its first link. Plans count it as live. Otherwise the replicas of the leaving
// node would be copied to other nodes, and then again to fill it.
func (c *Controller) isReplacementConnecting(nodeID identity.NodeID) bool {
	return c.isReplacement(nodeID) && c.isAwaitingContact(nodeID)
}

func (c *Controller) isReplacement(nodeID identity.NodeID) bool {
	return nodeID > c.initialLastNodeID && c.view.CountActiveNodes() < c.view.CountNodes()
}

// isRefillDelayed is false for a node that joined in an earlier term. Its delay ends at the next plan, which follows each report within seconds.
func (c *Controller) isRefillDelayed(m *member, now time.Time) bool {
	return m.id > c.initialLastNodeID && now.Sub(m.addedAt).Abs().Milliseconds() < c.view.Settings.RefillDelayMillis
}

// AdmitNode calls done with the NodeID of the joining node, which replaces an
// unreachable holder of its name. While the holder is live, the error wraps
// metadata.ErrNodeNameInUse.
func (c *Controller) AdmitNode(join metadata.Join, done func(identity.NodeID, error)) {
	if nodeID := c.view.FindRetiredJoin(join.Token); nodeID != 0 {
		done(nodeID, nil) // its first handshake tells the node of its retirement
		return
	}
	_, hasJoined := c.view.FindJoinedNode(join.Name, join.Token)
	if holders := c.view.FindNodes(join.Name); len(holders) > 0 && !hasJoined {
		holderID := holders[0].ID
		if c.isAwaitingContact(holderID) || c.getDowntime(holderID) < replacementDowntime {
			done(0, fmt.Errorf("join as %q: %w by node ID %d at %s, which is replaced only once it is no longer live",
				join.Name, metadata.ErrNodeNameInUse, holderID, c.config.SoftState.GetAddresses(holderID).Peer))
			return
		}
		join.Replaces = holderID
	}
	view := c.view // a later retirement makes the command stale
	c.exitingNodes.listServedBrokerIDs(func(brokerIDs []identity.BrokerID) {
		join.ReservedBrokerIDs = brokerIDs
		c.proposeCommand(view.NewCommand(metadata.Operation{Join: &join}), func(err error) {
			node, exists := c.view.FindJoinedNode(join.Name, join.Token)
			if err == nil && !exists { // the term ended before the command was applied
				err = fmt.Errorf("join as %q: %w", join.Name, errcode.ErrUnknownOutcome)
			}
			done(node.ID, err)
		})
	})
}

// markRepeatableJoins sets RetireNode.MayRepeatJoin for the nodes without a report in this term.
// Only a node with a final NodeID reports.
func (c *Controller) markRepeatableJoins(command metadata.Command) {
	for _, operation := range command.Operations {
		if retirement := operation.RetireNode; retirement != nil && c.view.Supports(version.RepeatedJoins) {
			m := c.members[retirement.NodeID]
			retirement.MayRepeatJoin = m != nil && !m.hasReported
		}
	}
}

// listAddressChanges returns the operations that store new addresses, so that a node
// that restarts finds its peers without a join address.
func (c *Controller) listAddressChanges() []metadata.Operation {
	var operations []metadata.Operation
	// In a copied cluster, the command that commits the leader's address must replace or erase
	// all others, because they lead to the original cluster.
	self, _ := c.view.GetNode(c.config.NodeID)
	hasMoved := self.Addresses.Peer != c.config.SoftState.GetAddresses(self.ID).Peer
	for node := range c.view.Nodes() {
		addresses := c.config.SoftState.GetAddresses(node.ID)
		if (c.members[node.ID].isLive || hasMoved) && addresses != node.Addresses {
			operations = append(operations, metadata.Operation{SetAddresses: &metadata.SetAddresses{NodeID: node.ID, Addresses: addresses}})
		}
	}
	return operations
}
