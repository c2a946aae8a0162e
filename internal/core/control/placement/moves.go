package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// loadOpenMove aborts the open move of g if it is obsolete, and otherwise models it
// as completed.
func (p *planner) loadOpenMove(g *group) {
	move := g.row.Move
	source, target := p.nodesByID[move.Remove.NodeID], p.nodesByID[move.Add.NodeID]
	// A move without a quorum makes no progress and must not hold up other groups.
	if g.mayHaveQuorum() {
		p.accountMove(g, source, target, g.row.MoveReason)
	}
	if move.IsAborting {
		return
	}
	if target != nil && p.hasTargetFailed(g, target) || hasReasonEnded(g, source) {
		p.emitOperation(metadata.Operation{AbortMove: &metadata.AbortMove{GroupID: g.row.ID, MoveVersion: move.Version}})
		return
	}
	if source != nil {
		g.members = removeElement(g.members, source)
	}
	if target != nil {
		g.members, g.learner = append(g.members, target), target
	}
}

func (p *planner) hasTargetFailed(g *group, target *node) bool {
	// The margin above MaxDiskFraction keeps an aborted move from being opened again.
	abortDiskFraction := p.diskScale * (1 + p.limits.MaxDiskFraction) / 2
	switch {
	case target.isLeaving || !target.isDiskWithin(abortDiskFraction, 0):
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
		return len(g.row.Voters) <= g.targetVoterCount && (g.row.MoveReason != metadata.ReasonEvacuate || !source.isLeaving)
	default:
		return g.row.MoveReason != metadata.ReasonRebalance && !source.isLeaving && (source.IsLive || source.isInMaintenance)
	}
}

// openMove plans a move and models it as completed. Either node may be nil.
func (p *planner) openMove(g *group, source, target *node, reason metadata.MoveReason) {
	if source != nil {
		p.removeMember(g, source)
	}
	if target != nil {
		p.addMember(g, target)
	}
	if g.isNew {
		return
	}
	g.isMovable, g.learner = false, target
	p.plannedMoveCount++
	p.accountMove(g, source, target, reason)
	p.emitOperation(metadata.Operation{
		OpenMove: &metadata.OpenMove{
			GroupID: g.row.ID, Add: target.getID(), Remove: source.getID(), Reason: reason, IsRefill: target != nil && target.isRefilling,
		},
	})
}

func (p *planner) accountMove(g *group, source, target *node, reason metadata.MoveReason) {
	p.openMoveCount++
	if reason == metadata.ReasonRepair {
		p.openRepairCount++
	}
	if source != nil {
		source.outgoingMoveCount++
	}
	if target != nil {
		target.incomingMoveCount++
		target.incomingBytes += g.SizeBytes
	}
}

func (p *planner) isPlanFull() bool { return p.plannedMoveCount >= maxMovesPerPlan }

// canSend reports whether the limits allow another move from source, which may be nil.
func (p *planner) canSend(source *node) bool {
	return !p.isPlanFull() && (source == nil || source.outgoingMoveCount < p.limits.MaxOutgoingMoves)
}

// canReceive reports whether the limits allow another move to target.
func (p *planner) canReceive(target *node) bool {
	return target.incomingMoveCount < p.limits.MaxIncomingMoves && target.incomingBytes < p.limits.MaxIncomingBytes
}

// hasSpace reports whether n is a target whose disk can also hold a replica of g.
func (p *planner) hasSpace(n *node, g *group) bool {
	return n.isTarget && n.isDiskWithin(p.diskScale*p.limits.MaxDiskFraction, n.incomingBytes+g.SizeBytes)
}
