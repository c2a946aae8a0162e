package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// A drain spreads the replicas of a node over its zone, and a refill collects as many from
// there. When both happen at once, the refilling node becomes the successor of the leaving one
// and receives its replicas directly. That copies each byte once, and keeps the copysets.

// minFilledFraction of the mean replica count of its zone separates a node that refills from one that is balanced.
const minFilledFraction = 0.8

// markRefillingNodes sets node.isRefilling, before the open moves are modeled. Those store
// the result, so it outlasts the condition that caused it.
func (p *clusterModel) markRefillingNodes() {
	for _, z := range p.zones {
		hostCount, replicaCount := 0, 0
		for _, n := range z.nodes {
			hostCount, replicaCount = hostCount+min(1, n.countReplicas()), replicaCount+n.countReplicas()
		}
		for _, n := range z.nodes {
			// In a balanced zone, a node may lack one replica.
			n.isRefilling = n.countReplicas() == 0 || float64((n.countReplicas()+1)*hostCount) <= minFilledFraction*float64(replicaCount)
		}
	}
	for _, g := range p.groups {
		if g.row.IsRefill {
			p.nodesByID[g.row.Move.Add.NodeID].isRefilling = true
		}
	}
}

// listUnfilledNodes returns Plan.UnfilledNodeIDs, after all moves are planned.
func (p *clusterModel) listUnfilledNodes() (nodeIDs []identity.NodeID) {
	isPending := p.builder.hasOpenMoves || slices.ContainsFunc(p.groups, func(g *group) bool { return g.IsUnknown && len(g.downVoters) == 0 })
	for _, n := range p.nodes {
		if n.isRefilling && n.isTarget && !n.WasLagging && (!n.acceptsMoves() || (isPending || n.awaitsDrain()) && n.countReplicas() < int(minFilledFraction*float64(n.zone.share))) {
			nodeIDs = append(nodeIDs, n.id)
		}
	}
	return nodeIDs
}

// getDensityClass rises by 1 with each factor of 4 in the traffic of g per byte of a copy. It is 0 without traffic.
func (g *group) getDensityClass() int64 {
	const maxRetentionSeconds = 1 << 24
	return int64(math.Log2(1+maxRetentionSeconds*g.BytesPerSecond/float64(max(g.SizeBytes, minBusyIncomingBytes))) / 2)
}

// rankRefill puts first the groups by which receiver relieves the other nodes soonest, until it has its share of their topic or of the traffic.
func (p balancer) rankRefill(g *group, receiver *node) int64 {
	if !receiver.isRefilling || receiver.writeLoad+g.BytesPerSecond > p.traffic.meanWriteLoad || p.getTopicExcess(g.topic, receiver) > 0 {
		return 0
	}
	return -g.getDensityClass()
}

// awaitsDrain reports whether n takes no replica from a staying node only for balance.
func (n *node) awaitsDrain() bool { return n.isRefilling && n.IsRefillDelayed }

func (n *node) canSucceed(leaving *node) bool {
	return leaving.isLeaving && n.isRefilling && n.isTarget && n.acceptsMoves() && !n.WasLagging && n.zone == leaving.zone
}

func (n *node) setSuccessor(successor *node) {
	n.successor, successor.successionVersion = successor, max(successor.successionVersion, successor.version, n.version)
}

func (n *node) isSuccessor() bool { return n.successionVersion != 0 }

// successionPlanner passes the replicas of leaving nodes to refilling ones.
type successionPlanner struct{ *clusterModel }

// assignSuccessors pairs the leaving nodes that open moves have not paired yet.
func (p successionPlanner) assignSuccessors() {
	for _, leaving := range p.nodes {
		if !leaving.isLeaving || leaving.successor != nil || p.view.CountReplicas(leaving.id) == 0 || p.isRepairDeferred(leaving) {
			continue
		}
		var choice selection[*node]
		for _, n := range leaving.zone.nodes {
			if n.canSucceed(leaving) {
				completeCount := n.countReplicas() - n.incomingMoveCount
				choice.offerCandidate(n, rank{penalizeIf(n.name != leaving.name), penalizeIf(n.isSuccessor()), int64(completeCount)})
			}
		}
		if choice.isFound {
			leaving.setSuccessor(choice.best)
		}
	}
}

// listSpareSuccessors returns all refilling nodes, and lets the moves that fill them give way to those off any leaving node.
func (p successionPlanner) listSpareSuccessors() (spares []*node) {
	var drainVersion uint64
	for _, n := range p.nodes {
		if n.isLeaving && p.view.CountReplicas(n.id) > 0 && !p.isRepairDeferred(n) {
			drainVersion = max(drainVersion, n.version)
		}
	}
	for _, n := range p.nodes {
		if drainVersion != 0 && n.isRefilling && n.isTarget && n.acceptsMoves() && !n.WasLagging {
			spares, n.successionVersion = append(spares, n), max(n.successionVersion, n.version, drainVersion)
		}
	}
	return spares
}

// planSuccessions moves the replicas of leaving nodes to their successors, and aborts the
// open moves that this makes unnecessary.
func (p successionPlanner) planSuccessions() {
	p.assignSuccessors()
	spares := p.listSpareSuccessors()
	var suspended, candidates, spreading []*group
	for _, g := range p.groups {
		switch {
		case !g.isCancelable():
		case g.donor.successor != nil && !g.learner.isRefilling && g.isMoveOlderThanSuccession(g.donor.successor):
			spreading = append(spreading, g)
		case g.row.MoveReason == metadata.ReasonRebalance && g.donor.successor != g.learner && g.isMoveOlderThanSuccession(g.learner):
			suspended = append(suspended, g)
			p.revertOpenMove(g)
		}
		if slices.ContainsFunc(g.members, func(n *node) bool { return n.isLeaving && len(spares) > 0 }) {
			candidates = append(candidates, g)
		}
	}
	// A successor copies all of its groups in any order, and takes over traffic soonest in this one.
	slices.SortFunc(candidates, func(a, b *group) int {
		return cmp.Or(a.quorumMargin-b.quorumMargin, cmp.Compare(b.getDensityClass(), a.getDensityClass()), compareUrgency(a, b))
	})
	for _, g := range candidates {
		for source := p.chooseSource(g); source != nil && p.canMoveToSuccessor(g, source, source.successor); source = p.chooseSource(g) {
			p.moveToSuccessor(g, source, source.successor)
		}
	}
	for _, g := range candidates {
		var choice selection[*node]
		source := p.chooseSource(g)
		for _, n := range spares {
			if source != nil && p.canMoveToSuccessor(g, source, n) && g.keepsSpread(source, n.zone) {
				choice.offerCandidate(n, rank{penalizeIf(n.zone != source.zone), -int64(n.countReplicas())})
			}
		}
		if choice.isFound {
			p.moveToSuccessor(g, source, choice.best)
		}
	}
	for _, g := range spreading {
		if source := g.donor; g.learner.countReplicas() >= g.learner.zone.share-p.slack && p.canMoveToSuccessor(g, source, source.successor) {
			p.revertOpenMove(g)
			p.builder.abortMove(g)
			p.moveToSuccessor(g, source, source.successor)
		}
	}
	p.resumeBalancingMoves(suspended)
}

// resumeBalancingMoves models each suspended move to a successor again, or aborts it if the succession has replaced it.
func (p successionPlanner) resumeBalancingMoves(suspended []*group) {
	for _, g := range suspended {
		source, target := p.getMoveNodes(g)
		improvesSpread := g.countInZone(target.zone, source) < g.countInZone(source.zone, source)
		if len(g.laterLearners) == 0 && (source.isLeaving || improvesSpread || source.countReplicas()-target.countReplicas() >= 2+p.slack) {
			p.modelOpenMove(g)
		} else {
			p.builder.abortMove(g)
		}
	}
}

// isCancelable reports whether g has an open move off a live node that has copied at most half of it.
func (g *group) isCancelable() bool {
	return g.learner != nil && g.donor != nil && g.donor.IsLive && 2*g.CopiedBytes <= g.SizeBytes
}

// isMoveOlderThanSuccession reports whether the open move of g is older than the drain or join that made successor
// one. No newer move is aborted for a succession, so plans cannot undo each other forever.
func (g *group) isMoveOlderThanSuccession(successor *node) bool {
	return g.row.Move.Version < successor.successionVersion
}

// canMoveToSuccessor accepts a nil target.
func (p successionPlanner) canMoveToSuccessor(g *group, source, target *node) bool {
	if target == nil || g.row.IsCreating || !g.mayHaveQuorum() || len(g.members) != g.targetVoterCount {
		return false
	}
	if !g.isChanging() && g.endangersQuorum(source, true, 0) {
		return false
	}
	return !p.isRepairDeferred(source) && !g.hasMember(target) && p.disks.acceptsOptionalMove(target, g) &&
		target.countReplicas() < target.zone.share+p.slack && p.getTopicExcess(g.topic, target) <= 2
}

func (p successionPlanner) moveToSuccessor(g *group, source, successor *node) {
	successor.isInheriting = true
	if !g.isChanging() && p.builder.canSend(source) && p.builder.canReceive(successor) {
		p.openMove(g, source, successor, getRequiredReason(source))
		return
	}
	if !g.isChanging() {
		p.builder.addBlocker(CauseMoveLimit, source, g)
	}
	// A later plan opens the move. Modeling it now keeps other moves from filling the successor.
	p.nodesByCount.removeMember(g, source)
	p.nodesByCount.addMember(g, successor)
	g.isMovable, g.laterLearners = false, append(g.laterLearners, successor)
}
