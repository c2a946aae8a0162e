package placement

import (
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// maxMovesPerPlan bounds the planning time and the size of the command.
	maxMovesPerPlan = 512
	// groupsPerLimit is the number of groups to which the limits on the count of moves apply unscaled.
	groupsPerLimit = 5000
	// A move takes seconds on loaded nodes, of which a small replica copies for milliseconds. From twice groupsPerLimit, a node
	// with less than minPipelineBytes to copy therefore gets up to smallMoveFactor times as many. See journal/starved-receivers.md.
	minPipelineBytes = 2 << 30
	smallMoveFactor  = 4
)

// planBuilder collects the operations and blockers of a plan, and bounds its moves.
type planBuilder struct {
	view *metadata.View
	plan Plan
	// Only the limits on moves apply.
	limits              Limits
	maxPlannedMoveCount int
	// maxSmallMoveCount replaces limits.MaxIncomingMoves below minPipelineBytes.
	maxSmallMoveCount int

	// hasOpenMoves and openRepairCount include planned moves.
	hasOpenMoves                      bool
	openRepairCount, plannedMoveCount int
	// hasRequiredMoves means that the plan opens a move that group.canRetarget may accept.
	hasRequiredMoves bool
	// hasBacklog means that a limit postponed a move that outranks balancing.
	hasBacklog     bool
	blockerIndexes map[blockerKey]int
}

// newPlanBuilder lets a plan open more moves in a larger cluster. Its cost grows with the
// number of groups, so that per move stays constant. The limit on bytes still applies.
func newPlanBuilder(view *metadata.View, limits Limits) planBuilder {
	scale := max(1, view.CountGroups()/groupsPerLimit)
	limits.MaxIncomingMoves *= scale
	limits.MaxOutgoingMoves *= scale
	b := planBuilder{view: view, limits: limits, maxPlannedMoveCount: max(maxMovesPerPlan, limits.MaxOutgoingMoves), blockerIndexes: map[blockerKey]int{}}
	if scale > 1 {
		b.maxSmallMoveCount = smallMoveFactor * limits.MaxIncomingMoves
	}
	return b
}

func (b *planBuilder) emitOperation(operation metadata.Operation) {
	b.plan.Operations = append(b.plan.Operations, operation)
}

func (b *planBuilder) abortMove(g *group) {
	b.emitOperation(metadata.Operation{AbortMove: &metadata.AbortMove{GroupID: g.row.ID, MoveVersion: g.row.Move.Version}})
}

// accountMove adds the modeled move of g to the counts that the limits bound, or subtracts it if sign is -1.
func (b *planBuilder) accountMove(g *group, reason metadata.MoveReason, sign int) {
	// A move without a quorum makes no progress and must not hold up other groups.
	if !g.mayHaveQuorum() {
		return
	}
	if reason == metadata.ReasonRepair {
		b.openRepairCount += sign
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

func (b *planBuilder) isPlanFull() bool { return b.plannedMoveCount >= b.maxPlannedMoveCount }

// canSend reports whether the limits allow another move from source, which may be nil.
func (b *planBuilder) canSend(source *node) bool {
	return !b.isPlanFull() && (source == nil || source.outgoingMoveCount < b.limits.MaxOutgoingMoves)
}

// canReceive reports whether the limits allow another move to target.
func (b *planBuilder) canReceive(target *node) bool {
	hasSmallMoves := target.incomingMoveCount < b.maxSmallMoveCount && target.incomingBytes < minPipelineBytes
	return (target.incomingMoveCount < b.limits.MaxIncomingMoves || hasSmallMoves) && target.incomingBytes < b.limits.MaxIncomingBytes
}

// isRefillTarget is false before cluster version 3, because builds of version 2 apply OpenMove.IsRefill differently.
func (b *planBuilder) isRefillTarget(target *node) bool {
	return target != nil && target.isRefilling && b.view.Supports(version.RefillPlacement)
}
