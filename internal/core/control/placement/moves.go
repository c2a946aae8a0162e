package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// loadOpenMove aborts the open move of g if it is obsolete, and otherwise models it
// as completed.
func (p *planner) loadOpenMove(g *group) {
	move := g.row.Move
	source, target := p.getMoveNodes(g)
	p.hasOpenMoves = p.hasOpenMoves || g.mayHaveQuorum()
	switch {
	case move.IsAborting:
	case target != nil && p.hasTargetFailed(g, target) || hasReasonEnded(g, source), g.delaysRiskRepair(source, target),
		g.mayHaveQuorum() && g.endangersQuorum(source, target != nil, p.limits.MoveTargetTimeout):
		p.abortMove(g)
	default:
		p.modelOpenMove(g)
		if source != nil && target != nil && source.successor == nil && g.row.MoveReason != metadata.ReasonRebalance && target.canSucceed(source) {
			source.setSuccessor(target)
		}
	}
}

// getMoveNodes returns the nodes of the open move of g. Either may be nil.
func (p *planner) getMoveNodes(g *group) (source, target *node) {
	return p.nodesByID[g.row.Move.Remove.NodeID], p.nodesByID[g.row.Move.Add.NodeID]
}

func (p *planner) abortMove(g *group) {
	p.emitOperation(metadata.Operation{AbortMove: &metadata.AbortMove{GroupID: g.row.ID, MoveVersion: g.row.Move.Version}})
}

func (p *planner) modelOpenMove(g *group) {
	source, target := p.getMoveNodes(g)
	p.modelMove(g, source, target)
	p.accountMove(g, g.row.MoveReason, 1)
}

// revertOpenMove is the inverse of modelOpenMove, for a move that has both nodes.
func (p *planner) revertOpenMove(g *group) {
	p.accountMove(g, g.row.MoveReason, -1)
	p.modelMove(g, g.learner, g.donor)
	g.donor, g.learner = nil, nil
}

func (p *planner) hasTargetFailed(g *group, target *node) bool {
	// The margin above MaxDiskFraction keeps an aborted move from being opened again.
	abortDiskFraction := p.diskScale * (1 + p.limits.MaxDiskFraction) / 2
	switch {
	case target.isLeaving || target.IsStalled || target.IsDiskExhausted || g.isCutOffFrom(target),
		target.WasLagging && g.row.MoveReason == metadata.ReasonRebalance,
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
func (p *planner) modelMove(g *group, source, target *node) {
	if source != nil {
		p.removeMember(g, source)
	}
	if target != nil {
		p.addMember(g, target)
	}
	if !g.isNew {
		g.isMovable, g.donor, g.learner = false, source, target
	}
}

// openMove plans a move and models it as completed.
func (p *planner) openMove(g *group, source, target *node, reason metadata.MoveReason) {
	if source != nil && g.canRetarget(source) {
		p.retargetMove(g, target)
		return
	}
	if p.modelMove(g, source, target); g.isNew {
		return
	}
	p.plannedMoveCount++
	p.hasOpenMoves = true
	p.accountMove(g, reason, 1)
	g.plannedMove = &metadata.OpenMove{
		GroupID: g.row.ID, Add: target.getID(), Remove: source.getID(), Reason: reason, IsRefill: p.isRefillTarget(target),
	}
	p.emitOperation(metadata.Operation{OpenMove: g.plannedMove})
}

// isRefillTarget is false before cluster version 3, because builds of version 2 apply OpenMove.IsRefill differently.
func (p *planner) isRefillTarget(target *node) bool {
	return target != nil && target.isRefilling && p.view.Supports(version.RefillPlacement)
}

func (p *planner) retargetMove(g *group, target *node) {
	p.accountMove(g, g.plannedMove.Reason, -1)
	p.removeMember(g, g.learner)
	p.addMember(g, target)
	g.learner, g.plannedMove.Add, g.plannedMove.IsRefill = target, target.id, p.isRefillTarget(target)
	p.accountMove(g, g.plannedMove.Reason, 1)
}

// accountMove adds the modeled move of g to the counts that the limits bound, or subtracts it if sign is -1.
func (p *planner) accountMove(g *group, reason metadata.MoveReason, sign int) {
	// A move without a quorum makes no progress and must not hold up other groups.
	if !g.mayHaveQuorum() {
		return
	}
	if reason == metadata.ReasonRepair {
		p.openRepairCount += sign
	}
	remainingBytes := int64(sign) * (g.SizeBytes - g.CopiedBytes)
	if g.donor != nil {
		g.donor.outgoingMoveCount += sign
		g.donor.outgoingBytes += remainingBytes
		g.donor.releasedBytes += int64(sign) * g.SizeBytes
	}
	if g.learner != nil {
		g.learner.incomingMoveCount += sign
		g.learner.incomingBytes += remainingBytes
	}
}

func (p *planner) isPlanFull() bool { return p.plannedMoveCount >= p.maxPlannedMoveCount }

// canSend reports whether the limits allow another move from source, which may be nil.
func (p *planner) canSend(source *node) bool {
	return !p.isPlanFull() && (source == nil || source.outgoingMoveCount < p.limits.MaxOutgoingMoves)
}

// canReceive reports whether the limits allow another move to target.
func (p *planner) canReceive(target *node) bool {
	return target.incomingMoveCount < p.limits.MaxIncomingMoves && target.incomingBytes < p.limits.MaxIncomingBytes
}

// isBlockedOn reports whether n would be the only voter of g, and could not elect itself.
func (g *group) isBlockedOn(n *node) bool { return n.IsDiskOutdated && g.targetVoterCount == 1 }

// hasSpace reports whether n is a target that g can reach, and whose disk can also hold a replica of g. A new group needs no copy.
func (p *planner) hasSpace(n *node, g *group) bool {
	return n.isTarget && n.hasMemory(g, !g.isNew) && !g.isBlockedOn(n) && (g.isNew || n.acceptsMoves() && g.canReach(n)) &&
		n.isDiskWithin(p.diskScale*p.limits.MaxDiskFraction, n.incomingBytes+g.SizeBytes)
}

// acceptsOptionalMove is hasSpace for a move that could be omitted, or could go to another node.
func (p *planner) acceptsOptionalMove(n *node, g *group) bool {
	return p.hasSpace(n, g) && (g.isNew || n.hasMemory(g, false) && !n.WasLagging && p.hasRoom(n, g))
}
