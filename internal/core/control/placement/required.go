package placement

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// requiredPlanner has the passes that operators and failures require.
type requiredPlanner struct {
	*clusterModel
	targets targetChooser
}

func newRequiredPlanner(model *clusterModel) requiredPlanner {
	return requiredPlanner{model, targetChooser{model}}
}

// planRequiredMoves plans evacuations, repairs and changes of the replica count.
func (p requiredPlanner) planRequiredMoves() {
	var pending []*group
	for _, g := range p.groups {
		if !g.row.IsCreating && !g.isChanging() && (g.requiresMove() || p.failures.findWeakVoter(g) != nil) {
			pending = append(pending, g)
		}
	}
	slices.SortFunc(pending, compareUrgency)
	for _, g := range pending {
		if !g.requiresMove() {
			p.planEarlyRepair(g, p.failures.findWeakVoter(g))
			continue
		}
		g.isMovable = false // an optional move would delay the required one
		source := p.chooseSource(g)
		if cause := p.planRequiredMove(g, source); cause != "" {
			p.builder.hasBacklog = p.builder.hasBacklog || cause == CauseMoveLimit || cause == CauseOutage && p.builder.openRepairCount > 0
			p.builder.addBlocker(cause, source, g)
		}
	}
}

func (g *group) requiresMove() bool {
	return len(g.members) != g.targetVoterCount && g.assignedNodes == nil || slices.ContainsFunc(g.members, func(n *node) bool { return n.isLeaving })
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
func (p *clusterModel) chooseSource(g *group) *node {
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
func (p requiredPlanner) planRequiredMove(g *group, source *node) Cause {
	isOversized := len(g.members) > g.targetVoterCount
	switch {
	case !g.mayHaveQuorum():
		return CauseNoQuorum
	case source != nil && p.isRepairDeferred(source):
		return CauseOutage
	case !p.builder.canSend(source):
		return CauseMoveLimit
	case isOversized && g.isNeededForMaintenance(source):
		return CauseMaintenance
	case isOversized && (!g.isInternal || p.canShrinkInternalGroup(g, source)):
		return p.openRequiredMove(g, source, nil, metadata.ReasonResize)
	}
	switch target := p.targets.chooseRequiredTarget(g, source); {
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
func (p requiredPlanner) canShrinkInternalGroup(g *group, source *node) bool {
	return p.isLimitedByZones && !source.isLeaving || len(g.members) > p.stayingNodeCount && p.hostsOnlyInternalGroups(source)
}

// canShrinkForDrain reports whether the last step of a drain should not wait for a node that is
// down or unhealthy to take over an internal group. The group grows again when that node recovers.
func (p requiredPlanner) canShrinkForDrain(g *group, source *node) bool {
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

func (p requiredPlanner) hostsOnlyInternalGroups(n *node) bool {
	for row := range p.view.GroupsOnNode(n.id) {
		if topic, _ := p.view.GetTopicByID(row.TopicID); !topic.IsInternal() {
			return false
		}
	}
	return true
}

func (p requiredPlanner) explainMissingTarget(g *group) Cause {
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

func (p requiredPlanner) retireNodes() {
	for _, n := range p.nodes {
		// Metadata refuses to retire the last active node.
		isExpired := n.isDownFor(p.limits.RetirementTimeout) && !n.isUnhealthy() && !n.isInMaintenance && p.stayingNodeCount > 0
		if (n.state == metadata.NodeRemoving || isExpired) && p.view.CountReplicas(n.id) == 0 {
			p.builder.emitOperation(metadata.Operation{RetireNode: &metadata.RetireNode{NodeID: n.id, IsDead: isExpired}})
		}
	}
}

// planEarlyRepair replaces the replica of g on weakVoter. It reports no blocker, because the move is not required
// before the node is dead.
func (p requiredPlanner) planEarlyRepair(g *group, weakVoter *node) {
	if target := p.targets.chooseRequiredTarget(g, weakVoter); target != nil && (weakVoter.isLost || !target.WasLagging) {
		g.isMovable = false
		p.builder.hasBacklog = p.openRequiredMove(g, weakVoter, target, metadata.ReasonRepair) != "" || p.builder.hasBacklog
	}
}

// openRequiredMove opens a move, or returns what prevents it. Either node may be nil. If
// the move would endanger the quorum, it removes a voter that is down instead of source.
func (p requiredPlanner) openRequiredMove(g *group, source, target *node, reason metadata.MoveReason) Cause {
	if g.endangersQuorum(source, target != nil, 0) {
		downVoter := p.failures.findReplaceableVoter(g)
		if downVoter == nil || target == nil && g.isInternal && g.countAvailableVoters(source) < minTolerantVoterCount {
			return CauseVoterDown
		}
		if source, reason = downVoter, metadata.ReasonRepair; target != nil {
			target = p.targets.chooseRequiredTarget(g, source)
		}
	}
	if !p.builder.canSend(source) || target != nil && !p.builder.canReceive(target) {
		return CauseMoveLimit
	}
	p.openMove(g, source, target, reason)
	return ""
}
