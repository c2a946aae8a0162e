package placement

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/load"
)

// A quorum hides a slow follower, but not a slow leader. So a node without spare capacity
// keeps its replicas and gives up leaders. It accepts none until its strain has ended.

const (
	// overworkedLoadRatio is the multiple of the mean leader load that an overworked node keeps.
	overworkedLoadRatio = 0.5
	// MinDedicatedNodeCount and minDedicatedLoad are the node count and mean leader load from which the controller
	// leader counts as contended. Its other work then exceeds the share of leaders that it gives up.
	MinDedicatedNodeCount = 32
	minDedicatedLoad      = 32 << 10
	// minDisturbingBytes is the size of the open moves to a node from which they are worth the transfer of a hot partition.
	minDisturbingBytes = 1 << 30
)

// markControllerLeader uses the preferred leader, so that a restart changes nothing.
func (p *clusterModel) markControllerLeader() {
	row, _ := p.view.GetGroup(identity.ControllerGroupID)
	n := p.nodesByID[row.PreferredLeader]
	warmCount := 0
	for _, other := range p.nodes {
		warmCount += other.warmLeaderCount
	}
	n.leadsController = warmCount < p.stayingNodeCount // otherwise another node would lead two
	if p.stayingNodeCount >= MinDedicatedNodeCount {
		if n.leadsUnknownLoad = n.leadsUnknownLoad || p.hasUnknownLoad; p.traffic.meanLeaderLoad >= minDedicatedLoad {
			n.Strain = load.Contended
		}
	}
}

// canLeadWell reports whether n has the capacity to become the leader of g. A node that receives copies must
// have shown that they do not disturb it, and that its leaders would not slow them down.
func (n *node) canLeadWell(g *group) bool {
	if g.isWarm {
		return n.Strain == load.Unstrained && !n.isBusy() && !n.leadsController
	}
	return n.Strain == load.Unstrained && (!n.isBusy() || n.HasHeadroom && !n.LacksLoopTime)
}

// relieveStrainedLeaders moves the leaderships that suffer from the other work of their node.
func (p leaderPlanner) relieveStrainedLeaders() {
	for _, n := range p.nodes {
		avoidsHotPartitions := n.warmLeaderCount > 0 && (n.leadsController || n.incomingBytes >= minDisturbingBytes)
		// Only a contended node sheds without regard to the mean load.
		if n.Strain != load.Contended && (p.hasUnknownLoad || n.Strain == load.Unstrained && !avoidsHotPartitions) {
			continue
		}
		for index, g := range n.listLedPartitions() {
			// The busiest partition may be the cause, and would then be passed from node to node.
			isExcess := n.Strain == load.Overworked && index > 0 && n.leaderLoad > overworkedLoadRatio*p.traffic.meanLeaderLoad
			if g.BytesPerSecond > 0 && (n.Strain == load.Contended || isExcess || avoidsHotPartitions && g.BytesPerSecond >= p.traffic.hotBytesPerSecond) {
				p.transferToUnstrainedNode(g)
			}
		}
	}
}

// listLedPartitions returns those that may change their leader, busiest first.
func (n *node) listLedPartitions() []*group {
	led := slices.DeleteFunc(slices.Clone(n.groups), func(g *group) bool { return g.leader != n || !canRebalanceLeader(g) })
	slices.SortStableFunc(led, func(a, b *group) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	return led
}

func (p leaderPlanner) transferToUnstrainedNode(g *group) {
	var choice selection[*node]
	for _, n := range g.members {
		isEligible := g.isWarm && n.warmLeaderCount == 0 || p.traffic.acceptsLeadership(n, g)
		if n != g.leader && isEligible && g.canRebalanceTo(n) {
			choice.offerCandidate(n, rank{penalizeIf(!n.HasHeadroom), int64(g.topic.countLeaders(n)) * penalizeIf(!g.isWarm), int64(n.leaderLoad)})
		}
	}
	if choice.isFound {
		g.setLeader(choice.best)
	}
}

// isDisturbedByCopy reports whether a copy of g would delay the appends that n leads, or that n is slow to follow.
func (n *node) isDisturbedByCopy(g *group) bool {
	return (g.isWarm || g.SizeBytes >= minBusyIncomingBytes) && (n.warmLeaderCount > 0 || n.Strain != load.Unstrained)
}
