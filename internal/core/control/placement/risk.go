package placement

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// A node that is down passes through two stages. Once it is lost, only the groups that the next failure
// would stop replace their replica on it. Once it is dead, all groups do.

const (
	// More than minUnhealthyLimit unhealthy nodes, and more than one in nodesPerUnhealthyNode, are an outage.
	minUnhealthyLimit     = 2
	nodesPerUnhealthyNode = 10
	// More than one in nodesPerDownNode nodes that are down are an outage.
	nodesPerDownNode = 3
	// Several lost nodes are dead if they are more than one in nodesPerLostNode. Groups of five tolerate
	// lost nodes, which would otherwise accumulate until they count as an outage.
	nodesPerLostNode = 2 * nodesPerDownNode
	// If several nodes lag, and more than one in nodesPerLaggingNode, the load is too high for any machine, and no move helps.
	nodesPerLaggingNode = 8
	// moveOverhead is the time per replica that a repair needs without any bytes. The only node that is down is lost once it has been
	// down for as long as its repair would take, which at most doubles the time at risk. See journal/repair-by-risk.md.
	moveOverhead = 2 * time.Millisecond
)

// failureModel tells outages from the failures of single nodes.
type failureModel struct {
	view      *metadata.View
	limits    Limits
	nodes     []*node
	nodesByID map[identity.NodeID]*node
	zones     []*zone

	isOutage, replacesLaggingVoters bool
	outageNodeIDs                   []identity.NodeID
}

// classifyDownNodes sets f.isOutage, f.outageNodeIDs, and isLost and isLeaving of each node.
func (f *failureModel) classifyDownNodes() {
	f.isOutage = f.detectOutage(0)
	// A new controller leader finds every node down at first.
	if f.isOutage && f.detectOutage(f.limits.CreationTimeout) {
		for _, n := range f.nodes {
			if !n.IsLive {
				f.outageNodeIDs = append(f.outageNodeIDs, n.id)
			}
		}
	}
	hostCount, downCount, lostCount, laggingCount := 0, 0, 0, 0
	for _, n := range f.nodes {
		hostCount += int(penalizeIf(f.countsAsHost(n)))
		downCount += int(penalizeIf(!n.IsLive && f.view.CountReplicas(n.id) > 0))
		laggingCount += int(penalizeIf(n.WasLagging))
	}
	for _, n := range f.nodes {
		if n.isLost = f.detectLoss(n, downCount); n.isLost && f.view.CountReplicas(n.id) > 0 {
			lostCount++
		}
	}
	f.replacesLaggingVoters = laggingCount > 0 && laggingCount <= max(1, hostCount/nodesPerLaggingNode)
	areLostNodesDead := lostCount > max(1, hostCount/nodesPerLostNode)
	for _, n := range f.nodes {
		isDead := n.isDownFor(f.limits.DeadNodeTimeout) && !n.isInMaintenance || f.isSuperseded(n) || n.isLost && areLostNodesDead
		n.isLeaving = n.state != metadata.NodeActive || isDead
	}
}

// countsAsHost excludes the nodes that are gone, which stay members for up to a day.
func (f *failureModel) countsAsHost(n *node) bool {
	return n.state != metadata.NodeRemoving && !f.isSuperseded(n) && (n.IsLive || f.view.CountReplicas(n.id) > 0)
}

func (f *failureModel) detectLoss(n *node, downCount int) bool {
	if n.IsLive || n.Health.MayBeDelayed() || n.isInMaintenance || f.isOutage {
		return false
	}
	timeout := f.limits.RiskTimeout
	if downCount == 1 {
		timeout = max(timeout, time.Duration(f.view.CountReplicas(n.id))*moveOverhead)
	}
	if n.Downtime >= timeout && !n.IsExpectedBack {
		return true
	}
	// An earlier controller leader may have known more, and has started the repair. One that only makes way for a drain is no such evidence.
	isDraining := func(voter identity.Member) bool { return f.nodesByID[voter.NodeID].state != metadata.NodeActive }
	if n.Downtime >= f.limits.CreationTimeout {
		for row := range f.view.MovesOnNode(n.id) {
			if row.MoveReason == metadata.ReasonRepair && row.Move.Remove.NodeID == n.id && !row.Move.IsAborting && !slices.ContainsFunc(row.Voters, isDraining) {
				return true
			}
		}
	}
	return false
}

// isSuperseded reports whether n is dead because another node has joined in its place.
func (f *failureModel) isSuperseded(n *node) bool {
	return n.HasReplacement && n.isDownFor(f.limits.CreationTimeout) && !n.isInMaintenance
}

// detectOutage reports whether more than a third of the nodes, or all nodes of a zone that has several,
// have been down for minDowntime, or many are unhealthy. Such failures are usually a partition or
// a power loss that ends with the data intact, and rebuilding it would overload the survivors.
func (f *failureModel) detectOutage(minDowntime time.Duration) bool {
	type tally struct{ nodeCount, downCount int }
	var total tally
	unhealthyCount := 0
	tallies := map[*zone]tally{}
	for _, n := range f.nodes {
		if !f.countsAsHost(n) {
			continue
		}
		zoneTally := tallies[n.zone]
		zoneTally.nodeCount++
		total.nodeCount++
		if n.isDownFor(minDowntime) {
			zoneTally.downCount++
			total.downCount++
		}
		if n.isUnhealthy() {
			unhealthyCount++
		}
		tallies[n.zone] = zoneTally
	}
	if unhealthyCount > max(minUnhealthyLimit, total.nodeCount/nodesPerUnhealthyNode) {
		return true
	}
	return nodesPerDownNode*total.downCount > total.nodeCount || slices.ContainsFunc(f.zones, func(z *zone) bool {
		return tallies[z].nodeCount > 1 && tallies[z].downCount == tallies[z].nodeCount
	})
}

// isRepairDeferred reports whether an outage postpones moves off n. It never postpones
// a drain, a removal or a replacement.
func (p *clusterModel) isRepairDeferred(n *node) bool {
	return p.failures.isOutage && n.isLeaving && n.state == metadata.NodeActive && !p.failures.isSuperseded(n) &&
		(n.Downtime-p.limits.DeadNodeTimeout < p.limits.OutageDelay || p.builder.openRepairCount >= p.limits.MaxOutageRepairs)
}

// findLostVoter returns a lost voter if the next failure would stop g, and otherwise nil.
func (g *group) findLostVoter() *node {
	if index := slices.IndexFunc(g.downVoters, func(n *node) bool { return n.isLost }); index >= 0 && g.quorumMargin == 0 {
		return g.downVoters[index]
	}
	return nil
}

// findWeakVoter returns the voter that g replaces although its node stays: one that is lost, or one that lags. Otherwise it returns nil.
func (f *failureModel) findWeakVoter(g *group) *node {
	if len(g.downVoters) > 0 || !f.replacesLaggingVoters {
		return g.findLostVoter()
	}
	for _, n := range g.members {
		if _, isLagging := slices.BinarySearch(n.LaggingGroupIDs, g.row.ID); isLagging && !n.isInMaintenance {
			return n
		}
	}
	return nil
}

// delaysRiskRepair reports whether the open move of g cannot end its risk, and so must give way to one that can.
// Either node may be nil.
func (g *group) delaysRiskRepair(source, target *node) bool {
	return g.findLostVoter() != nil && g.row.MoveReason != metadata.ReasonRecover &&
		(target != nil && target.isLost || g.endangersQuorum(source, target != nil, 0))
}

// findReplaceableVoter returns a voter that is neither restarting nor in maintenance, but down, or nil.
func (f *failureModel) findReplaceableVoter(g *group) *node {
	for _, n := range g.downVoters {
		if n.isDownFor(f.limits.UnhealthyTargetTimeout) && !n.isInMaintenance {
			return n
		}
	}
	return nil
}
