package placement

import (
	"time"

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
func (p *clusterModel) canSurviveZoneLoss(voterCount int) bool {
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
