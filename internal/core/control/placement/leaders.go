package placement

import (
	"math"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// chooseLeader returns the member of g that leads the least, or nil if none can lead.
func (p *planner) chooseLeader(g *group) *node {
	leadsLess := func(a, b *node) bool {
		if a.isBusy() != b.isBusy() {
			return b.isBusy()
		}
		if g.isShard() {
			return a.shardLeaderCount < b.shardLeaderCount
		}
		if accepts := p.acceptsLeadership(a, g); accepts != p.acceptsLeadership(b, g) {
			return accepts
		}
		if g.isWarm && a.warmLeaderCount != b.warmLeaderCount {
			return a.warmLeaderCount < b.warmLeaderCount
		}
		return a.leaderCount < b.leaderCount || a.leaderCount == b.leaderCount && a.leaderLoad < b.leaderLoad
	}
	var best *node
	for _, n := range g.members {
		if g.canBeLedBy(n) && (best == nil || leadsLess(n, best)) {
			best = n
		}
	}
	return best
}

// evacuateLeaders takes leadership off the replicas that are going away, whether or
// not their moves have started, and off nodes in maintenance. A node that is only restarting stays preferred.
func (p *planner) evacuateLeaders() {
	for _, g := range p.groups {
		if g.isTransferable && (g.leader.isLeaving || g.leader.isInMaintenance || !g.hasMember(g.leader)) {
			if leader := p.chooseLeader(g); leader != nil {
				g.setLeader(leader)
			}
		}
	}
}

// canRebalanceLeader excludes internal groups, whose leaders rebuild soft state.
func canRebalanceLeader(g *group) bool {
	return g.isTransferable && !g.isInternal && !g.row.IsLeaderPinned && g.quorumMargin >= 0 && g.leader.isInService()
}

// balanceLeaderCounts transfers leadership until no leader's node leads two more
// groups than another voter's. Transfers across the mean come first, so that few
// nodes both lose and gain a group.
func (p *planner) balanceLeaderCounts() {
	totalCount := 0
	for _, n := range p.nodes {
		totalCount += n.leaderCount
	}
	meanCount := totalCount / max(1, p.stayingNodeCount)
	p.transferExcessLeaders(meanCount+1, meanCount)
	p.transferExcessLeaders(meanCount, meanCount+1)
	// While moves are open, their targets will soon offer better choices.
	for hasChanged := !p.hasOpenMoves; hasChanged; {
		hasChanged = p.transferExcessLeaders(0, math.MaxInt)
	}
}

// transferExcessLeaders makes one pass over the groups and reports whether it changed
// any. It takes no node below minCount leaders, and none above maxCount.
func (p *planner) transferExcessLeaders(minCount, maxCount int) (hasChanged bool) {
	for _, g := range p.groups {
		if !canRebalanceLeader(g) || g.leader.leaderCount <= minCount {
			continue
		}
		leader := p.chooseLeader(g)
		if leader != nil && g.canRebalanceTo(leader) && p.acceptsLeadership(leader, g) && leader.leaderCount < min(maxCount, g.leader.leaderCount-1) {
			g.setLeader(leader)
			hasChanged = true
		}
	}
	return hasChanged
}

// emitLeaders emits the net effect of the leader passes.
func (p *planner) emitLeaders() {
	for _, g := range p.groups {
		if g.isTransferable && g.leader.id != g.row.PreferredLeader {
			p.emitOperation(metadata.Operation{
				SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: g.row.ID, NodeID: g.leader.id},
			})
		}
	}
}
