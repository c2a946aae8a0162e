package placement

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// minTolerantVoterCount is the size of the smallest group that tolerates a failure.
const minTolerantVoterCount = 3

// endangersQuorum applies raft.EndangersQuorum to a move that removes source, which may be nil.
// A voter counts as down from minDowntime.
func (g *group) endangersQuorum(source *node, isAdding bool, minDowntime time.Duration) bool {
	if source != nil && !source.IsLive {
		return false
	}
	downCount := 0
	for _, n := range g.downVoters {
		downCount += int(penalizeIf(n.isDownFor(minDowntime)))
	}
	if source == nil {
		return raft.EndangersQuorum(g.targetVoterCount, downCount) // growth from 3 to 5 has no other path than 4
	}
	return raft.EndangersQuorum(len(g.row.Voters)-int(penalizeIf(!isAdding)), downCount)
}

// countAvailableVoters returns the number of live members other than excluded that are not in maintenance.
func (g *group) countAvailableVoters(excluded *node) (count int) {
	for _, n := range g.members {
		if n != excluded && n.IsLive && !n.isInMaintenance {
			count++
		}
	}
	return count
}

// canSurviveZoneLoss reports whether voterCount voters fit on the staying nodes with a minority in each zone.
func (p *planner) canSurviveZoneLoss(voterCount int) bool {
	capacity := 0
	for _, z := range p.zones {
		stayingCount := 0
		for _, n := range z.nodes {
			stayingCount += int(penalizeIf(!n.isLeaving))
		}
		capacity += min(stayingCount, (voterCount-1)/2)
	}
	return capacity >= voterCount
}

// findReplaceableVoter returns a voter that is neither restarting nor in maintenance, but down, or nil.
func (p *planner) findReplaceableVoter(g *group) *node {
	for _, n := range g.downVoters {
		if n.isDownFor(p.limits.UnhealthyTargetTimeout) && !n.isInMaintenance {
			return n
		}
	}
	return nil
}

// openRequiredMove opens a move, or returns what prevents it. Either node may be nil. If
// the move would endanger the quorum, it removes a voter that is down instead of source.
func (p *planner) openRequiredMove(g *group, source, target *node, reason metadata.MoveReason) Cause {
	if g.endangersQuorum(source, target != nil, 0) {
		downVoter := p.findReplaceableVoter(g)
		if downVoter == nil || target == nil && g.isInternal && g.countAvailableVoters(source) < minTolerantVoterCount {
			return CauseVoterDown
		}
		if source, reason = downVoter, metadata.ReasonRepair; target != nil {
			target = p.chooseRequiredTarget(g, source)
		}
	}
	if !p.canSend(source) || target != nil && !p.canReceive(target) {
		return CauseMoveLimit
	}
	p.openMove(g, source, target, reason)
	return ""
}
