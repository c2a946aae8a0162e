package placement

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// planRequiredMoves plans evacuations, repairs and changes of the replica count.
func (p *planner) planRequiredMoves() {
	var pending []*group
	for _, g := range p.groups {
		if !g.row.IsCreating && !g.isChanging() && (g.requiresMove() || p.findWeakVoter(g) != nil) {
			pending = append(pending, g)
		}
	}
	slices.SortFunc(pending, compareUrgency)
	for _, g := range pending {
		if !g.requiresMove() {
			p.planEarlyRepair(g, p.findWeakVoter(g))
			continue
		}
		g.isMovable = false // an optional move would delay the required one
		source := p.chooseSource(g)
		if cause := p.planRequiredMove(g, source); cause != "" {
			p.hasBacklog = p.hasBacklog || cause == CauseMoveLimit || cause == CauseOutage && p.openRepairCount > 0
			p.addBlocker(cause, source, g)
		}
	}
}

func (g *group) requiresMove() bool {
	return len(g.members) != g.targetVoterCount || slices.ContainsFunc(g.members, func(n *node) bool { return n.isLeaving })
}

// compareUrgency puts first the groups that the fewest further failures would stop. Of those, the
// controller group is first, and then the largest, which would otherwise finish last and alone.
func compareUrgency(a, b *group) int {
	getRank := func(g *group) []int64 {
		return []int64{int64(g.quorumMargin), penalizeIf(g.row.ID != identity.ControllerGroupID), -g.SizeBytes}
	}
	return cmp.Or(slices.Compare(getRank(a), getRank(b)), cmp.Compare(a.row.ID, b.row.ID))
}

// chooseSource returns the member that g should lose first, or nil if g only grows.
func (p *planner) chooseSource(g *group) *node {
	var choice selection[*node]
	for _, n := range g.members {
		if n.isLeaving || len(g.members) > g.targetVoterCount {
			choice.offerCandidate(n, rank{
				penalizeIf(!n.isLeaving), penalizeIf(p.isRepairDeferred(n)), penalizeIf(n.IsLive && !n.isInMaintenance),
				penalizeIf(!g.isBlockedOn(n)), -int64(g.countInZone(n.zone, nil)), -int64(n.countReplicas()),
			})
		}
	}
	return choice.best
}

// planRequiredMove opens the next move of g, or returns what prevents it.
func (p *planner) planRequiredMove(g *group, source *node) Cause {
	isOversized := len(g.members) > g.targetVoterCount
	switch {
	case !g.mayHaveQuorum():
		return CauseNoQuorum
	case source != nil && p.isRepairDeferred(source):
		return CauseOutage
	case !p.canSend(source):
		return CauseMoveLimit
	case isOversized && g.isNeededForMaintenance(source):
		return CauseMaintenance
	case isOversized && (!g.isInternal || p.canShrinkInternalGroup(g, source)):
		return p.openRequiredMove(g, source, nil, metadata.ReasonResize)
	}
	switch target := p.chooseRequiredTarget(g, source); {
	case target == nil && isOversized && !p.hostsOnlyInternalGroups(source):
		return "" // the other groups of source report what blocks it
	case target == nil && p.canShrinkForDrain(g, source):
		return p.openRequiredMove(g, source, nil, metadata.ReasonEvacuate)
	case target == nil:
		return p.explainMissingTarget(g)
	default:
		return p.openRequiredMove(g, source, target, getRequiredReason(source))
	}
}

// canShrinkInternalGroup reports whether too few nodes stay for g to keep its voter on source. Unless zones require it, it shrinks
// only as the last step of a drain, so a drain that is blocked anyway does not lower its fault tolerance.
func (p *planner) canShrinkInternalGroup(g *group, source *node) bool {
	return p.isLimitedByZones && !source.isLeaving || len(g.members) > p.stayingNodeCount && p.hostsOnlyInternalGroups(source)
}

// canShrinkForDrain reports whether the last step of a drain should not wait for a node that is
// down or unhealthy to take over an internal group. The group grows again when that node recovers.
func (p *planner) canShrinkForDrain(g *group, source *node) bool {
	isSettled := func(n *node) bool {
		if g.hasMember(n) {
			return !n.isInMaintenance
		}
		return n.isLeaving || n.IsStalled || n.isDownFor(p.limits.UnhealthyTargetTimeout) && !n.isInMaintenance
	}
	return g.isInternal && source != nil && source.isLeaving && source.IsLive && g.countAvailableVoters(source) >= minTolerantVoterCount &&
		p.hostsOnlyInternalGroups(source) &&
		!slices.ContainsFunc(p.nodes, func(n *node) bool { return !isSettled(n) })
}

func getRequiredReason(source *node) metadata.MoveReason {
	switch {
	case source == nil || !source.isLeaving:
		return metadata.ReasonResize
	case source.state == metadata.NodeActive:
		return metadata.ReasonRepair
	default:
		return metadata.ReasonEvacuate
	}
}

func (p *planner) hostsOnlyInternalGroups(n *node) bool {
	for row := range p.view.GroupsOnNode(n.id) {
		if topic, _ := p.view.GetTopicByID(row.TopicID); !topic.IsInternal() {
			return false
		}
	}
	return true
}

func (p *planner) explainMissingTarget(g *group) Cause {
	cause := CauseNoTarget
	for _, n := range p.nodesByCount {
		switch {
		case g.hasMember(n):
		case g.isCutOffFrom(n):
			if cause == CauseNoTarget {
				cause = CauseDisconnected
			}
		case n.IsDiskUnknown:
			return CauseDiskUnknown
		case n.IsStalled:
			return CauseStalled
		case !n.hasMemory(g, true):
			if cause != CauseDiskFull {
				cause = CauseNoMemory
			}
		default:
			cause = CauseDiskFull
		}
	}
	return cause
}

func (p *planner) retireNodes() {
	for _, n := range p.nodes {
		// Metadata refuses to retire the last active node.
		isExpired := n.isDownFor(p.limits.RetirementTimeout) && !n.isUnhealthy() && !n.isInMaintenance && p.stayingNodeCount > 0
		if (n.state == metadata.NodeRemoving || isExpired) && p.view.CountReplicas(n.id) == 0 {
			p.emitOperation(metadata.Operation{RetireNode: &metadata.RetireNode{NodeID: n.id, IsDead: isExpired}})
		}
	}
}
