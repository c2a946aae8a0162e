package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// loadOpenMove aborts the open move of g if it is obsolete, and otherwise models it
// as completed.
func (p *clusterModel) loadOpenMove(g *group) {
	move := g.row.Move
	source, target := p.getMoveNodes(g)
	p.builder.hasOpenMoves = p.builder.hasOpenMoves || g.mayHaveQuorum()
	switch {
	case move.IsAborting:
	case target != nil && p.hasTargetFailed(g, target) || hasReasonEnded(g, source), g.delaysRiskRepair(source, target),
		g.mayHaveQuorum() && g.endangersQuorum(source, target != nil, p.limits.MoveTargetTimeout):
		p.builder.abortMove(g)
	default:
		p.modelOpenMove(g)
		if source != nil && target != nil && source.successor == nil && g.row.MoveReason != metadata.ReasonRebalance && target.canSucceed(source) {
			source.setSuccessor(target)
		}
	}
}

// getMoveNodes returns the nodes of the open move of g. Either may be nil.
func (p *clusterModel) getMoveNodes(g *group) (source, target *node) {
	return p.nodesByID[g.row.Move.Remove.NodeID], p.nodesByID[g.row.Move.Add.NodeID]
}

func (p *clusterModel) modelOpenMove(g *group) {
	source, target := p.getMoveNodes(g)
	p.modelMove(g, source, target)
	p.builder.accountMove(g, g.row.MoveReason, 1)
}

// revertOpenMove is the inverse of modelOpenMove, for a move that has both nodes.
func (p *clusterModel) revertOpenMove(g *group) {
	p.builder.accountMove(g, g.row.MoveReason, -1)
	p.modelMove(g, g.learner, g.donor)
	g.donor, g.learner = nil, nil
}

func (p *clusterModel) hasTargetFailed(g *group, target *node) bool {
	// The margin above MaxDiskFraction keeps an aborted move from being opened again.
	abortDiskFraction := p.disks.scale * (1 + p.limits.MaxDiskFraction) / 2
	switch {
	case target.isLeaving || target.IsStalled || target.IsDiskExhausted || g.isCutOffFrom(target),
		target.WasLagging && (g.row.MoveReason == metadata.ReasonRebalance || p.hasFasterTarget(g, target)),
		!target.isDiskWithin(abortDiskFraction, 0) && (!g.isInternal || g.row.MoveReason == metadata.ReasonRebalance):
		return true
	case !target.Health.IsFailed():
		return target.isDownFor(p.limits.MoveTargetTimeout)
	}
	// A move to a delayed node still makes progress, so a node that is added or rebuilt with a
	// delay catches up. That move only has to give way to the drain or repair of another machine.
	blocksOtherMachine := slices.ContainsFunc(g.members, func(n *node) bool { return n.isLeaving && n.name != target.name })
	return target.isDownFor(p.limits.UnhealthyTargetTimeout) && (target.Health != health.Delayed || blocksOtherMachine)
}

// hasFasterTarget reports whether target lags in the required move of g, and another node could take that move.
func (p *clusterModel) hasFasterTarget(g *group, target *node) bool {
	source, _ := p.getMoveNodes(g)
	_, isLagging := slices.BinarySearch(target.LaggingGroupIDs, g.row.ID)
	return isLagging && slices.ContainsFunc(p.nodes, func(n *node) bool {
		return n.isTarget && !n.WasLagging && !g.hasMember(n) && p.disks.acceptsOptionalMove(n, g) &&
			g.countInZone(n.zone, source) <= g.countInZone(target.zone, source)
	})
}

func hasReasonEnded(g *group, source *node) bool {
	switch {
	case g.row.MoveReason == metadata.ReasonRecover:
		return false
	case source == nil:
		return len(g.row.Voters) >= g.targetVoterCount
	case g.row.Move.Add.IsZero():
		return len(g.row.Voters) <= g.targetVoterCount && (!g.isInternal || g.row.MoveReason == metadata.ReasonResize || !source.isReplaceable())
	default:
		replacesLaggingVoter := g.row.MoveReason == metadata.ReasonRepair && source.WasLagging
		return g.row.MoveReason != metadata.ReasonRebalance && !source.isReplaceable() && !replacesLaggingVoter
	}
}

// modelMove models a move as completed. Either node may be nil.
func (p *clusterModel) modelMove(g *group, source, target *node) {
	if source != nil {
		p.nodesByCount.removeMember(g, source)
	}
	if target != nil {
		p.nodesByCount.addMember(g, target)
	}
	if !g.isNew {
		g.isMovable, g.donor, g.learner = false, source, target
	}
}

// openMove plans a move and models it as completed.
func (p *clusterModel) openMove(g *group, source, target *node, reason metadata.MoveReason) {
	if source != nil && g.canRetarget(source) {
		p.retargetMove(g, target)
		return
	}
	if p.modelMove(g, source, target); g.isNew {
		return
	}
	p.builder.plannedMoveCount++
	p.builder.hasOpenMoves = true
	p.builder.accountMove(g, reason, 1)
	g.plannedMove = &metadata.OpenMove{
		GroupID: g.row.ID, Add: target.getID(), Remove: source.getID(), Reason: reason, IsRefill: p.builder.isRefillTarget(target),
	}
	p.builder.hasRequiredMoves = p.builder.hasRequiredMoves || g.canRetarget(target)
	p.builder.emitOperation(metadata.Operation{OpenMove: g.plannedMove})
}

func (p *clusterModel) retargetMove(g *group, target *node) {
	p.builder.accountMove(g, g.plannedMove.Reason, -1)
	p.nodesByCount.removeMember(g, g.learner)
	p.nodesByCount.addMember(g, target)
	g.learner, g.plannedMove.Add, g.plannedMove.IsRefill = target, target.id, p.builder.isRefillTarget(target)
	p.builder.accountMove(g, g.plannedMove.Reason, 1)
}

// isBlockedOn reports whether n would be the only voter of g, and could not elect itself.
func (g *group) isBlockedOn(n *node) bool { return n.IsDiskOutdated && g.targetVoterCount == 1 }
