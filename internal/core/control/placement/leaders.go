package placement

import (
	"math"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// leaderPlanner has the passes that change preferred leaders.
type leaderPlanner struct{ *clusterModel }

// chooseLeader returns the member of g that leads the least, or nil if none can lead.
func (p leaderPlanner) chooseLeader(g *group) *node {
	var choice selection[*node]
	for _, n := range g.members {
		if g.canBeLedBy(n) {
			choice.offerCandidate(n, rank{
				penalizeIf(n.lacksStoreOf(g)), penalizeIf(!n.canLeadWell(g)), penalizeIf(n.isBusy()), penalizeIf(g.isOutsideLeaderZone(n)),
				penalizeIf(!p.traffic.acceptsLeadership(n, g)), penalizeIf(g.isWarm) * int64(n.warmLeaderCount),
				int64(g.topic.countLeaders(n)), int64(n.leaderCount), int64(n.leaderLoad),
			})
		}
	}
	return choice.best
}

// evacuateLeaders takes leadership off the replicas that are going away, whether or
// not their moves have started, off nodes in maintenance, off those that lack a store, and into the topics' leader zones.
// A node that is only restarting stays preferred.
func (p leaderPlanner) evacuateLeaders() {
	for _, g := range p.groups {
		isVacant := g.isTransferable && (g.leader.isLeaving || g.leader.isInMaintenance || !g.hasMember(g.leader))
		// The controller group keeps its present leader, because a new one measures every downtime and stall again.
		if present := p.nodesByID[p.controllerLeaderID]; g.row.ID == identity.ControllerGroupID && g.hasMember(present) && g.canBeLedBy(present) &&
			(isVacant || p.builder.hasOpenMoves && !g.leader.IsLive && !g.row.IsLeaderPinned) {
			g.setLeader(present)
		} else if isVacant {
			if leader := p.chooseLeader(g); leader != nil {
				g.setLeader(leader)
			}
		} else if g.isTransferable && g.leader.lacksStoreOf(g) && !g.row.IsLeaderPinned {
			if leader := p.chooseLeader(g); leader != nil && !leader.lacksStoreOf(g) {
				g.setLeader(leader)
			}
		}
	}
	p.moveLeadersIntoZones()
}

// moveLeadersIntoZones applies the topics' leader zones. No optional change takes a leadership out of its zone again.
func (p leaderPlanner) moveLeadersIntoZones() {
	for _, g := range p.groups {
		if g.leaderZone != "" && canRebalanceLeader(g) && g.isOutsideLeaderZone(g.leader) {
			if leader := p.chooseLeader(g); leader != nil && !g.isOutsideLeaderZone(leader) && g.canRebalanceTo(leader) && !leader.isBusy() {
				g.setLeader(leader)
			}
		}
	}
}

// canRebalanceLeader excludes internal groups, whose leaders rebuild soft state.
func canRebalanceLeader(g *group) bool {
	return g.isTransferable && !g.isInternal && !g.row.IsLeaderPinned && g.assignedNodes == nil && g.quorumMargin >= 0 && g.leader.isInService()
}

// balanceLeaderCounts transfers leadership until no leader's node leads two more
// groups than another voter's, of a topic or in total. Transfers across the mean come first, so that few
// nodes both lose and gain a group.
func (p leaderPlanner) balanceLeaderCounts() {
	totalCount := 0
	for _, n := range p.nodes {
		totalCount += n.leaderCount
	}
	meanCount := totalCount / max(1, p.stayingNodeCount)
	p.transferExcessLeaders(meanCount+1, meanCount)
	p.transferExcessLeaders(meanCount, meanCount+1)
	// While moves are open, their targets will soon offer better choices.
	if !p.builder.hasOpenMoves {
		p.transferExcessLeaders(0, math.MaxInt)
		for p.isSmall() && p.pullInTurns(p.pullLeadershipIndirectly) {
			p.transferExcessLeaders(0, math.MaxInt)
		}
	}
}

// transferExcessLeaders lets the nodes take turns at pulling a leadership, until none can. It
// takes no node below minCount leaders, and none above maxCount.
func (p leaderPlanner) transferExcessLeaders(minCount, maxCount int) {
	for hasChanged := true; hasChanged; {
		hasChanged = p.pullInTurns(func(n *node) bool { return n.leaderCount < maxCount && p.pullLeadership(n, minCount) })
	}
}

// pullInTurns calls pull with each node in turn until it has failed once for each, and reports whether any call succeeded.
func (p leaderPlanner) pullInTurns(pull func(receiver *node) bool) (hasChanged bool) {
	for receivers := slices.Clone(p.nodes); len(receivers) > 0; {
		receivers = slices.DeleteFunc(receivers, func(n *node) bool { return !pull(n) })
		hasChanged = hasChanged || len(receivers) > 0
	}
	return hasChanged
}

// pullLeadership makes receiver the leader of one more group, whose leader has over minCount, and reports whether it found one.
func (p leaderPlanner) pullLeadership(receiver *node, minCount int) bool {
	var choice selection[*group]
	sampleGroups(receiver.groups, receiver.leaderCount, func(g *group) bool {
		if g.leader == receiver || g.leader.leaderCount <= minCount || !g.topic.improvesLeaderBalance(g.leader, receiver) || !p.canTransfer(g, receiver) {
			return false
		}
		choice.offerCandidate(g, rank{
			-int64(g.topic.getLeaderSurplus(g.leader, receiver)), receiver.countNewFollowers(g), g.countWithRarestFollower(), -int64(g.leader.leaderCount),
		})
		return true
	})
	if choice.isFound {
		choice.best.setLeader(receiver)
	}
	return choice.isFound
}

// pullLeadershipIndirectly is pullLeadership from a node that leads no group of receiver. A
// third node gives one group to receiver and takes another of the same topic.
func (p leaderPlanner) pullLeadershipIndirectly(receiver *node) bool {
	var choice selection[[2]*group]
	sampleGroups(receiver.groups, receiver.leaderCount, func(given *group) bool {
		isDonor := func(n *node) bool { return given.topic.improvesLeaderBalance(n, receiver) }
		if given.leader == receiver || !p.canTransfer(given, receiver) || !slices.ContainsFunc(p.nodesByCount, isDonor) {
			return false
		}
		return sampleGroups(given.topic.groups, 0, func(taken *group) bool {
			if !taken.hasMember(given.leader) || !isDonor(taken.leader) || !p.canTransfer(taken, given.leader) {
				return false
			}
			choice.offerCandidate([2]*group{given, taken}, rank{receiver.countNewFollowers(given) + given.leader.countNewFollowers(taken)})
			return true
		})
	})
	if given, taken := choice.best[0], choice.best[1]; choice.isFound {
		taken.setLeader(given.leader)
		given.setLeader(receiver)
	}
	return choice.isFound
}

func (p leaderPlanner) canTransfer(g *group, receiver *node) bool {
	return canRebalanceLeader(g) && g.canRebalanceTo(receiver) && p.traffic.acceptsLeadership(receiver, g)
}

// emitLeaders emits the net effect of the leader passes.
func (p leaderPlanner) emitLeaders() {
	for _, g := range p.groups {
		if g.isTransferable && g.leader.id != g.row.PreferredLeader {
			p.builder.emitOperation(metadata.Operation{
				SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: g.row.ID, NodeID: g.leader.id},
			})
		}
	}
}
