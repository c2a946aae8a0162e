package metadata

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

// CopyPriority orders the copies that a node receives. A lower value goes first.
type CopyPriority uint8

const (
	// CopyAtRisk is for a group that has lost a voter and cannot lose another.
	CopyAtRisk CopyPriority = iota
	// CopyRepair replaces an unreachable voter, or brings a lagging one up to date.
	CopyRepair
	// CopyPlanned belongs to a drain, a refill or a change of the replica count.
	CopyPlanned
	// CopyBalance is a copy for which neither a group nor an operator waits.
	CopyBalance
)

// balanceFraction is the CopyPolicy.ReservedFraction of CopyBalance.
const balanceFraction = 1.0 / 6

// CopyPolicy says how urgently a node copies a group.
type CopyPolicy struct {
	Priority CopyPriority
	// ReservedFraction, in (0, 1], is the part of the guaranteed catch-up rate that the receiving
	// node gets regardless of the client load. With several copies, the highest applies to all.
	ReservedFraction float64
}

// GetCopyPolicy returns the policy for the replica of a group on the node receiverID.
func (v *View) GetCopyPolicy(groupID identity.GroupID, receiverID identity.NodeID, isLive func(identity.NodeID) bool) CopyPolicy {
	group, _ := v.GetGroup(groupID)
	sourceID := group.Move.Remove.NodeID
	// Cluster version 1 does not store IsRefill, so any move may be part of a refill.
	isRefill := group.IsRefill || v.ClusterVersion < version.V2
	switch {
	case group.isAtRisk(isLive):
		return CopyPolicy{CopyAtRisk, 1}
	case group.Move.Add.NodeID != receiverID:
		return CopyPolicy{CopyRepair, 1}
	case group.MoveReason == ReasonRebalance && !isRefill:
		return CopyPolicy{CopyBalance, balanceFraction}
	}
	policy := CopyPolicy{CopyPlanned, 1}
	if sourceID != 0 && !isLive(sourceID) {
		policy.Priority = CopyRepair
	}
	if !isRefill && (group.MoveReason == ReasonEvacuate || group.MoveReason == ReasonRepair) {
		// The nodes that take over the replicas of another share one rate, because they serve clients meanwhile.
		policy.ReservedFraction /= float64(v.countMoveTargets(sourceID))
	}
	return policy
}

// countMoveTargets returns the number of nodes to which open moves take the replicas of sourceID.
func (v *View) countMoveTargets(sourceID identity.NodeID) int {
	isTarget := map[identity.NodeID]bool{}
	for group := range v.GroupsOnNode(sourceID) {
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
