package metadata

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

const (
	// balanceFraction is the ReservedFraction of pacing.PriorityBalance.
	balanceFraction = 1.0 / 6
	// A receiver of a drain reserves at most the share of one among minDrainTargetCount. It leads partitions, and
	// the last one would otherwise inherit the whole rate.
	minDrainTargetCount = 2
	// Up to one node in nodesPerUnpacedDrain drains at the whole rate. More share that of so many, down to
	// minDrainFraction each, because their copies reach most nodes. See journal/drain-pacing.md.
	nodesPerUnpacedDrain = 20
	minDrainFraction     = 0.6
	// maxShortTailCount is below the limit on the open moves to a node. With more, their size does not tell how much is left to copy.
	maxShortTailCount = 48
)

// ListCopyPolicies returns, for each of groupIDs, the policy by which the node receiverID copies it.
func (v *View) ListCopyPolicies(groupIDs []identity.GroupID, receiverID identity.NodeID, isLive func(identity.NodeID) bool) []pacing.Policy {
	policies, sharedFractions := make([]pacing.Policy, len(groupIDs)), map[identity.NodeID]float64{}
	hasFewMoves := v.Settings.RemoteStore.IsSet() && v.hasAtMostMoves(receiverID, maxShortTailCount)
	for index, groupID := range groupIDs {
		group, _ := v.GetGroup(groupID)
		policy, leavingID := pacing.Policy{Priority: pacing.PriorityPlanned, ReservedFraction: 1}, group.Move.Remove.NodeID
		isLagging := group.Move.Add.NodeID != receiverID
		if isLagging || leavingID != 0 && !isLive(leavingID) {
			policy.Priority = pacing.PriorityRepair
		}
		switch {
		case group.isAtRisk(isLive):
			policy.Priority = pacing.PriorityAtRisk
		case isLagging, group.IsRefill:
		case !v.Supports(version.RefillPlacement) && (group.MoveReason != ReasonEvacuate || !isLive(leavingID)):
			// IsRefill is not set, so any move but that of a drain may be part of a refill.
		case group.MoveReason == ReasonRebalance:
			policy.ReservedFraction = balanceFraction
			policy.Priority = pacing.PriorityBalance
		case group.MoveReason == ReasonEvacuate, group.MoveReason == ReasonRepair:
			// The nodes that take over the replicas of another share one rate, because they serve clients meanwhile.
			if sharedFractions[leavingID] == 0 {
				sharedFractions[leavingID] = v.computeSharedFraction(leavingID, group.MoveReason == ReasonEvacuate && isLive(leavingID))
			}
			policy.ReservedFraction = sharedFractions[leavingID]
		}
		topic, _ := v.GetTopicByID(group.TopicID)
		policy.IsShortTail = hasFewMoves && policy.Priority == pacing.PriorityPlanned && topic.Settings.Remote.IsEnabled
		policies[index] = policy
	}
	return policies
}

func (v *View) hasAtMostMoves(nodeID identity.NodeID, maxCount int) bool {
	for range v.MovesOnNode(nodeID) {
		if maxCount--; maxCount < 0 {
			return false
		}
	}
	return true
}

// computeSharedFraction returns the ReservedFraction of each node that takes over replicas of leavingID.
func (v *View) computeSharedFraction(leavingID identity.NodeID, isPlanned bool) float64 {
	targetCount := v.countMoveTargets(leavingID)
	if !isPlanned {
		return 1 / float64(targetCount)
	}
	var nodeCount, drainCount float64
	for node := range v.Nodes() {
		if nodeCount++; node.State != NodeActive && v.CountReplicas(node.ID) > 0 {
			drainCount++
		}
	}
	unpacedCount := max(nodeCount/nodesPerUnpacedDrain, 1)
	return max(unpacedCount/max(drainCount, unpacedCount), minDrainFraction) / float64(max(targetCount, minDrainTargetCount))
}

// countMoveTargets returns the number of nodes to which open moves take the replicas of sourceID.
func (v *View) countMoveTargets(sourceID identity.NodeID) int {
	isTarget := map[identity.NodeID]bool{}
	for group := range v.MovesOnNode(sourceID) {
		if group.Move.Remove.NodeID == sourceID && !group.Move.Add.IsZero() {
			isTarget[group.Move.Add.NodeID] = true
		}
	}
	return len(isTarget)
}

// isAtRisk reports whether g has lost a voter and cannot lose another.
func (g Group) isAtRisk(isLive func(identity.NodeID) bool) bool {
	liveCount := 0
	for _, voter := range g.Voters {
		if isLive(voter.NodeID) {
			liveCount++
		}
	}
	return liveCount < len(g.Voters) && liveCount <= len(g.Voters)/2+1
}
