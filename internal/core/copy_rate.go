package core

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// refillTimeout is the time without a transfer after which a refill is over.
	refillTimeout = 5 * time.Second
	// minFilledFraction of the mean replica count separates a refill from ordinary balancing.
	minFilledFraction = 0.8
	// rebalanceRateDivisor applies to moves that neither an operator nor a group waits for.
	rebalanceRateDivisor = 6
)

// getMinRateDivisor implements catchup.Config.GetMinRateDivisor. A node that refills, or has
// a lagging replica, gets the whole promised rate. The nodes that take over the replicas of
// another share it, because they serve clients meanwhile.
func (c *Core) getMinRateDivisor(groupIDs []identity.GroupID) int {
	view, self := c.Agent.GetView(), c.Agent.GetNodeID()
	if view == nil { // only a controller replica can be open
		return 1
	}
	c.refill.observeTransfers(view, self, c.environment.Loop.Now())
	var leavingID identity.NodeID
	for _, groupID := range groupIDs {
		group, _ := view.GetGroup(groupID)
		isTakeover := group.MoveReason == metadata.ReasonEvacuate || group.MoveReason == metadata.ReasonRepair
		isDrain := isTakeover && c.Agent.IsLive(group.Move.Remove.NodeID)
		switch {
		case group.Move.Add.NodeID != self, c.refill.isRefilling && !isDrain, c.isAtRisk(group):
			return 1
		case isTakeover:
			leavingID = group.Move.Remove.NodeID
		case group.MoveReason != metadata.ReasonRebalance:
			return 1
		}
	}
	if leavingID == 0 {
		return rebalanceRateDivisor
	}
	targets := map[identity.NodeID]bool{self: true}
	for group := range view.GroupsOnNode(leavingID) {
		if group.Move.Remove.NodeID == leavingID && !group.Move.Add.IsZero() {
			targets[group.Move.Add.NodeID] = true
		}
	}
	return len(targets)
}

// refillDetector tells whether the node was underfilled when the current series of
// transfers began.
type refillDetector struct {
	isRefilling    bool
	lastTransferAt time.Time
}

func (d *refillDetector) observeTransfers(view *metadata.View, self identity.NodeID, now time.Time) {
	if now.Sub(d.lastTransferAt) > refillTimeout {
		d.isRefilling = isUnderfilled(view, self)
	}
	d.lastTransferAt = now
}

// isUnderfilled compares the complete replicas of a node with the mean of the nonempty nodes
// in its zone. A replica that is being moved counts once toward that mean.
func isUnderfilled(view *metadata.View, nodeID identity.NodeID) bool {
	node, _ := view.GetNode(nodeID)
	isInZone := map[identity.NodeID]bool{}
	for other := range view.Nodes() {
		if other.Zone == node.Zone && view.CountReplicas(other.ID) > 0 {
			isInZone[other.ID] = true
		}
	}
	completeCount, zoneReplicaCount := 0, 0
	for group := range view.Groups() {
		for member := range group.Members() {
			if member.NodeID == nodeID && member != group.Move.Add {
				completeCount++
			}
			if isInZone[member.NodeID] && member != group.Move.Remove {
				zoneReplicaCount++
			}
		}
	}
	return float64(completeCount*len(isInZone)) < minFilledFraction*float64(zoneReplicaCount)
}

// isAtRisk reports whether group has lost a voter and cannot lose another.
func (c *Core) isAtRisk(group metadata.Group) bool {
	liveCount := 0
	for _, voter := range group.Voters {
		if c.Agent.IsLive(voter.NodeID) {
			liveCount++
		}
	}
	return liveCount < len(group.Voters) && liveCount <= len(group.Voters)/2+1
}
