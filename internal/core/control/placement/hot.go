package placement

import "github.com/churnlog/churnlog/internal/core/control/load"

// A hot partition cannot be divided, so its leader's node leads fewer other partitions.
// The node sheds them while the partition is hot, and takes them back only once it is no
// longer warm, so noise moves nothing.

const (
	// A partition is hot from the highest of minHotBytesPerSecond, hotPartitionRatio times
	// the mean rate of partitions, and hotNodeFraction of the mean leader load of nodes.
	minHotBytesPerSecond = 1 << 20
	hotPartitionRatio    = 8
	hotNodeFraction      = 2.0 / 3
	// A partition is warm from warmFraction of that rate.
	warmFraction = 0.5

	// In multiples of the mean leader load, a node above shedRatio sheds leaders down to
	// relievedRatio, and one that leads a warm partition accepts them up to acceptRatio.
	shedRatio     = 1.5
	relievedRatio = 0.85
	acceptRatio   = 0.5
)

// trafficModel has the append rates with which nodes and partitions are compared.
type trafficModel struct{ meanLeaderLoad, meanWriteLoad, hotBytesPerSecond float64 }

func (t *trafficModel) markWarmPartitions(nodes []*node, groups []*group, stayingNodeCount int) {
	totalLoad, totalWriteLoad, leadingCount := 0.0, 0.0, 0
	for _, n := range nodes {
		totalLoad, totalWriteLoad = totalLoad+n.leaderLoad, totalWriteLoad+n.writeLoad
		leadingCount += int(penalizeIf(!n.isLeaving && n.Strain != load.Contended))
	}
	t.meanLeaderLoad, t.meanWriteLoad = totalLoad/float64(max(1, leadingCount)), totalWriteLoad/float64(max(1, stayingNodeCount))
	meanRate := totalLoad / float64(max(1, len(groups)))
	t.hotBytesPerSecond = max(minHotBytesPerSecond, hotPartitionRatio*meanRate, hotNodeFraction*t.meanLeaderLoad)
	for _, g := range groups {
		switch {
		case g.isInternal:
		case g.IsUnknown && canRebalanceLeader(g):
			g.leader.leadsUnknownLoad = true
		case g.BytesPerSecond >= warmFraction*t.hotBytesPerSecond:
			g.isWarm = true
			g.leader.warmLeaderCount++
		}
	}
}

// acceptsLeadership reports whether n can lead g without having to shed it or others. A load
// that a new controller leader does not know yet may be hot, and a node that has not reported may be strained.
func (t *trafficModel) acceptsLeadership(n *node, g *group) bool {
	return !n.leadsUnknownLoad && !n.IsDiskUnknown && (n.warmLeaderCount == 0 && !g.isWarm || n.leaderLoad+g.BytesPerSecond <= acceptRatio*t.meanLeaderLoad)
}

// relieveHotLeaders takes other leaderships off the overloaded nodes that lead a hot partition.
func (p leaderPlanner) relieveHotLeaders() {
	for _, n := range p.nodes {
		if n.warmLeaderCount == 0 || n.leaderLoad <= shedRatio*p.traffic.meanLeaderLoad {
			continue
		}
		if led := n.listLedPartitions(); len(led) > 0 && led[0].BytesPerSecond >= p.traffic.hotBytesPerSecond {
			p.shedLeaders(n, led[1:])
		}
	}
}

func (p leaderPlanner) shedLeaders(n *node, busiestFirst []*group) {
	for _, g := range busiestFirst {
		if g.BytesPerSecond == 0 || n.leaderLoad <= relievedRatio*p.traffic.meanLeaderLoad {
			return
		}
		var choice selection[*node]
		for _, member := range g.members {
			// The leader of another warm partition could otherwise shed g back at the next peak of its rate.
			isEligible := g.isWarm || member.warmLeaderCount == 0 || member.leaderLoad+g.BytesPerSecond <= relievedRatio*p.traffic.meanLeaderLoad
			if isEligible && g.canRebalanceTo(member) && g.BytesPerSecond <= maxGapFraction*(n.leaderLoad-member.leaderLoad) {
				choice.offerCandidate(member, rank{int64(member.leaderLoad) * penalizeIf(member.warmLeaderCount > 0), int64(member.leaderCount)})
			}
		}
		if choice.isFound {
			g.setLeader(choice.best)
		}
	}
}
