package metadata

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

const (
	// balanceFraction is the ReservedFraction of pacing.PriorityBalance.
	balanceFraction = 1.0 / 6
	// maxShortTailCount is below the limit on the open moves to a node. With more, their size does not tell how much is left to copy.
	maxShortTailCount = 48
)

// ListCopyPolicies returns, for each of groupIDs, the policy by which the node receiverID copies it.
func (v *View) ListCopyPolicies(groupIDs []identity.GroupID, receiverID identity.NodeID, isLive func(identity.NodeID) bool) []pacing.Policy {
	policies, targetCounts := make([]pacing.Policy, len(groupIDs)), map[identity.NodeID]int{}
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
			if targetCounts[leavingID] == 0 {
				targetCounts[leavingID] = v.countMoveTargets(leavingID)
			}
			policy.ReservedFraction /= float64(targetCounts[leavingID])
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
