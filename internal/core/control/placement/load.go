package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// Bytes, write load and leader load are measurements, so they are noisy and skewed. They are
// balanced by exchanging a heavy group for a light one, which keeps the counts.

const (
	// settledRatio is the multiple of the mean down to which an overloaded node is relieved.
	settledRatio = 1.1
	// maxGapFraction bounds an exchange relative to the difference between its nodes.
	// At 1 the nodes would swap totals, and noise could reverse the exchange.
	maxGapFraction = 0.75
	// partnerSampleSize is the number of emptiest nodes that may exchange replicas with
	// an overloaded node, in addition to its peers.
	partnerSampleSize = 16
	// A rate justifies a copy once it has lasted minSteadyTime, and as long as the copy takes at copyCostBytesPerSecond.
	// A burst would otherwise have ended before its replica had moved.
	minSteadyTime          = 10 * time.Second
	copyCostBytesPerSecond = 20 << 20
)

// measure is a quantity that groups add to nodes.
type measure struct {
	// A node is overloaded above both triggerRatio times the mean and the mean plus minExcess.
	triggerRatio, minExcess float64
	getTotal                func(*node) float64
	// getWeight returns what a group adds to one of its members.
	getWeight func(*group, *node) float64
	// isWorthCopying is nil for a measure that moves no replica.
	isWorthCopying func(p *clusterModel, e exchange, overloaded *node) bool
}

var (
	bytesMeasure = measure{
		triggerRatio: 1.25,
		minExcess:    4 << 30,
		getTotal:     func(n *node) float64 { return float64(n.sizeBytes) },
		getWeight:    func(g *group, _ *node) float64 { return float64(g.SizeBytes) },
		isWorthCopying: func(p *clusterModel, e exchange, overloaded *node) bool {
			// A larger disk may hold more bytes.
			return p.disks.convertToFill(e.partner, float64(e.partner.sizeBytes+e.heavy.SizeBytes-e.light.SizeBytes)) <= p.disks.convertToFill(overloaded, float64(overloaded.sizeBytes))
		},
	}
	writeLoadMeasure = measure{
		triggerRatio: 1.25,
		minExcess:    4 << 20,
		getTotal:     func(n *node) float64 { return n.writeLoad },
		getWeight:    func(g *group, _ *node) float64 { return g.BytesPerSecond },
		isWorthCopying: func(_ *clusterModel, e exchange, _ *node) bool {
			return e.heavy.SteadyTime >= minSteadyTime && float64(e.heavy.SizeBytes+e.light.SizeBytes) <= copyCostBytesPerSecond*e.heavy.SteadyTime.Seconds()
		},
	}
	leaderLoadMeasure = measure{
		triggerRatio: 1.5,
		minExcess:    4 << 20,
		getTotal:     func(n *node) float64 { return n.leaderLoad },
		getWeight: func(g *group, n *node) float64 {
			if g.leader != n || g.isInternal {
				return 0
			}
			return g.BytesPerSecond
		},
	}
)

// exceedsLimit disregards the heaviest group of n, which would overload any node.
func (m measure) exceedsLimit(n *node, limit float64) bool {
	if m.getTotal(n) <= limit {
		return false
	}
	maxWeight := 0.0
	for _, g := range n.groups {
		maxWeight = max(maxWeight, m.getWeight(g, n))
	}
	return m.getTotal(n)-maxWeight > limit
}

func (m measure) getTrigger(mean float64) float64 { return max(m.triggerRatio*mean, mean+m.minExcess) }

func (p *clusterModel) getMean(m measure) float64 {
	total := 0.0
	for _, n := range p.nodes {
		total += m.getTotal(n)
	}
	return total / float64(max(1, p.stayingNodeCount))
}

// relieveNodes calls exchange for each overloaded node until the node is well below
// the trigger or exchange fails.
func (p *clusterModel) relieveNodes(m measure, exchange func(overloaded *node, mean float64) bool) {
	mean := p.getMean(m)
	for _, n := range p.nodes {
		isOverloaded := n.isInService() && m.exceedsLimit(n, m.getTrigger(mean))
		for isOverloaded {
			isOverloaded = exchange(n, mean) && m.exceedsLimit(n, settledRatio*mean)
		}
	}
}

// exchange gives heavy to partner and takes light, which may be nil, in return.
type exchange struct {
	heavy, light *group
	partner      *node
}

// offerExchange offers an exchange that shifts weight across gap, the difference
// between the two totals. The best one closes the gap. One that shifts less than half
// of meanWeight, the mean of the overloaded node's groups, is not worth its cost.
func offerExchange(choice *selection[exchange], candidate exchange, weight, gap, meanWeight float64) {
	if weight >= meanWeight/2 && weight <= maxGapFraction*gap {
		choice.offerCandidate(candidate, rank{int64(math.Abs(gap - 2*weight))})
	}
}

// lightGroups holds the lightest groups that a partner can give in return for a heavy one
// without making a topic less even.
type lightGroups struct {
	// getSurplus returns the partner's surplus in a topic over the overloaded node.
	getSurplus func(*topic) int
	byTopic    map[*topic]selection[*group]
	ofSurplus  selection[*group]
}

func newLightGroups(getSurplus func(t *topic, a, b *node) int, partner, overloaded *node) *lightGroups {
	return &lightGroups{getSurplus: func(t *topic) int { return getSurplus(t, partner, overloaded) }, byTopic: map[*topic]selection[*group]{}}
}

func (l *lightGroups) addGroup(g *group, weight int64) {
	choice := l.byTopic[g.topic]
	choice.offerCandidate(g, rank{weight})
	if l.byTopic[g.topic] = choice; l.getSurplus(g.topic) > 0 {
		l.ofSurplus.offerCandidate(g, rank{weight})
	}
}

// findLightest returns the group to exchange for heavy, or nil. A nil l has no group.
func (l *lightGroups) findLightest(heavy *group) *group {
	if l == nil {
		return nil
	}
	choice := l.byTopic[heavy.topic]
	if l.ofSurplus.isFound && l.getSurplus(heavy.topic) < 0 {
		choice.offerCandidate(l.ofSurplus.best, l.ofSurplus.rank)
	}
	return choice.best
}

// balanceReplicaWeights balances the bytes of the nodes, and then the appends that they write as leaders or followers.
func (p balancer) balanceReplicaWeights() {
	p.balanceReplicas(bytesMeasure, writeLoadMeasure)
	if !p.builder.hasOpenMoves {
		p.balanceReplicas(writeLoadMeasure, bytesMeasure)
	}
}

// balanceReplicas overloads no node by the measure kept, so that the two do not undo each other.
func (p balancer) balanceReplicas(m, kept measure) {
	var partners []*node
	exchanger := replicaExchanger{model: p.clusterModel, measure: m, kept: kept, keptLimit: kept.getTrigger(p.getMean(kept))}
	p.relieveNodes(m, func(overloaded *node, mean float64) bool {
		if !p.builder.canSend(overloaded) || !p.builder.canReceive(overloaded) {
			return false
		}
		if partners == nil {
			partners = slices.Clone(p.nodesByCount)
		}
		p.peers.loadPeers(overloaded)
		if exchanger.exchangeReplicas(overloaded, overloaded.peers, mean) {
			return true
		}
		slices.SortStableFunc(partners, func(a, b *node) int { return cmp.Compare(m.getTotal(a), m.getTotal(b)) })
		return exchanger.exchangeReplicas(overloaded, partners[:min(len(partners), partnerSampleSize)], mean)
	})
}

type replicaExchanger struct {
	model         *clusterModel
	measure, kept measure
	keptLimit     float64
}

func (b replicaExchanger) exchangeReplicas(overloaded *node, partners []*node, mean float64) bool {
	var choice selection[exchange]
	p, m := b.model, b.measure
	meanWeight := m.getTotal(overloaded) / float64(overloaded.countReplicas())
	for _, partner := range partners {
		if !partner.isTarget || partner.awaitsDrain() || m.getTotal(partner) >= mean || !p.builder.canSend(partner) || !p.builder.canReceive(partner) {
			continue
		}
		offered := newLightGroups((*topic).getReplicaSurplus, partner, overloaded)
		for _, g := range partner.groups {
			if !g.isInternal && g.canMove(partner, overloaded) && p.disks.hasSpace(overloaded, g) && !overloaded.WasLagging {
				offered.addGroup(g, int64(m.getWeight(g, partner)))
			}
		}
		for _, g := range overloaded.groups {
			if light := offered.findLightest(g); light != nil && g.canMove(overloaded, partner) && b.permitsExchange(exchange{g, light, partner}, overloaded) {
				weight, gap := m.getWeight(g, overloaded)-m.getWeight(light, partner), m.getTotal(overloaded)-m.getTotal(partner)
				offerExchange(&choice, exchange{g, light, partner}, weight, gap, meanWeight)
			}
		}
	}
	if choice.isFound {
		p.openMove(choice.best.heavy, overloaded, choice.best.partner, metadata.ReasonRebalance)
		p.openMove(choice.best.light, choice.best.partner, overloaded, metadata.ReasonRebalance)
	}
	return choice.isFound
}

func (b replicaExchanger) permitsExchange(e exchange, overloaded *node) bool {
	p, gainer, gain := b.model, e.partner, b.kept.getWeight(e.heavy, overloaded)-b.kept.getWeight(e.light, e.partner)
	if gain < 0 {
		gainer, gain = overloaded, -gain
	}
	return (gain == 0 || b.kept.getTotal(gainer)+gain <= b.keptLimit) && p.disks.acceptsOptionalMove(e.partner, e.heavy) &&
		(e.light.SizeBytes <= e.heavy.SizeBytes || p.disks.hasRoom(overloaded, e.light)) && b.measure.isWorthCopying(p, e, overloaded)
}

func (p leaderPlanner) balanceLeaderLoad() {
	exchangeCount := 0
	p.relieveNodes(leaderLoadMeasure, func(overloaded *node, mean float64) bool {
		// Partners above the mean are the last resort of a node with few followers.
		if exchangeCount >= maxMovesPerPlan || overloaded.Strain != load.Unstrained || !exchangeLeaders(overloaded, mean) && !exchangeLeaders(overloaded, overloaded.leaderLoad) {
			return false
		}
		exchangeCount++
		return true
	})
}

// exchangeLeaders considers the partners whose leader load is below loadLimit.
func exchangeLeaders(overloaded *node, loadLimit float64) bool {
	offered := map[*node]*lightGroups{}
	for _, g := range overloaded.groups {
		if canRebalanceLeader(g) && g.canBeLedBy(overloaded) && g.keepsLeaderZone(overloaded) && (!g.isWarm || !overloaded.leadsController) {
			if offered[g.leader] == nil {
				offered[g.leader] = newLightGroups((*topic).getLeaderSurplus, g.leader, overloaded)
			}
			offered[g.leader].addGroup(g, int64(g.BytesPerSecond))
		}
	}
	var choice selection[exchange]
	meanWeight := overloaded.leaderLoad / float64(overloaded.leaderCount)
	for _, g := range overloaded.groups {
		if g.leader != overloaded || !canRebalanceLeader(g) {
			continue
		}
		for _, partner := range g.members {
			if !g.canRebalanceTo(partner) || partner.leaderLoad >= loadLimit {
				continue
			}
			gap := overloaded.leaderLoad - partner.leaderLoad
			if partner.leaderCount < overloaded.leaderCount && g.topic.getLeaderSurplus(overloaded, partner) > 0 {
				offerExchange(&choice, exchange{g, nil, partner}, g.BytesPerSecond, gap, meanWeight)
			} else if light := offered[partner].findLightest(g); light != nil {
				offerExchange(&choice, exchange{g, light, partner}, g.BytesPerSecond-light.BytesPerSecond, gap, meanWeight)
			}
		}
	}
	if choice.isFound {
		choice.best.heavy.setLeader(choice.best.partner)
	}
	if choice.best.light != nil {
		choice.best.light.setLeader(overloaded)
	}
	return choice.isFound
}
