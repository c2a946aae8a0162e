package placement

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// PendingMove is a required move that is not open.
type PendingMove struct {
	GroupID identity.GroupID
	// Source is zero if the group only grows. Target is zero if it only shrinks, or if Cause is set.
	Source, Target identity.NodeID
	Reason         metadata.MoveReason
	// Cause is what prevents the move, or empty.
	Cause Cause
	// WorsensSpread means that Target's zone has more of the other replicas than Source's.
	WorsensSpread bool
}

// ListPendingMoves returns the moves that p opens, and then those that are blocked.
func (p Plan) ListPendingMoves() []PendingMove {
	var moves []PendingMove
	for _, operation := range p.Operations {
		if move := operation.OpenMove; move != nil {
			moves = append(moves, PendingMove{GroupID: move.GroupID, Source: move.Remove, Target: move.Add, Reason: move.Reason})
		}
	}
	return append(moves, p.BlockedMoves...)
}

// PreviewDrain returns, by group ID, the moves that have yet to be opened to empty a node,
// which must not be active in input.View. It disregards the limits on open moves, and
// assumes that all other leaving nodes are emptied first, because they compete for disk space.
func PreviewDrain(input Input, nodeID identity.NodeID) []PendingMove {
	p := newRequiredPlanner(newClusterModel(input))
	for _, n := range p.nodes {
		if n.isLeaving && n.id != nodeID {
			p.emptyNode(n)
		}
	}
	return p.emptyNode(p.nodesByID[nodeID])
}

func (p requiredPlanner) emptyNode(source *node) []PendingMove {
	groups := slices.SortedFunc(slices.Values(source.groups), func(a, b *group) int { return cmp.Compare(a.row.ID, b.row.ID) })
	moves := make([]PendingMove, len(groups))
	for index, g := range groups {
		moves[index] = p.previewMove(g, source)
	}
	return moves
}

func (p requiredPlanner) previewMove(g *group, source *node) PendingMove {
	move := PendingMove{GroupID: g.row.ID, Source: source.id, Reason: getRequiredReason(source)}
	switch target := p.targets.chooseRequiredTarget(g, source); {
	case !g.mayHaveQuorum():
		move.Cause = CauseNoQuorum
	case len(g.members) > g.targetVoterCount:
		move.Reason = metadata.ReasonResize
		p.openMove(g, source, nil, move.Reason)
	case target == nil:
		move.Cause = p.explainMissingTarget(g)
	case !g.isChanging() && g.endangersQuorum(source, true, 0) && p.failures.findReplaceableVoter(g) == nil:
		move.Cause = CauseVoterDown
	default:
		move.Target, move.WorsensSpread = target.id, !g.keepsSpread(source, target.zone)
		p.openMove(g, source, target, move.Reason)
	}
	return move
}
