package placement

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// relieveDisks moves replicas off the nodes that are full, or much fuller than the others.
func (p balancer) relieveDisks() {
	for _, n := range p.nodes {
		// The node's last report may still include the replicas that it has lost.
		getFill := func() float64 { return p.disks.getFill(n) - p.disks.convertToFill(n, float64(n.RecentlyReleasedBytes)) }
		switch {
		case !n.isInService():
		case getFill() > p.limits.MaxDiskFraction:
			// Even an empty partition leaves, because the node is about to refuse its appends.
			p.shedReplicas(n, 0, func() bool { return getFill() > relievedFill })
		case p.disks.exceedsFill(getFill(), shedFill) && p.disks.exceedsShare(n, 0):
			p.shedReplicas(n, n.sizeBytes/int64(2*n.countReplicas()), func() bool { return p.disks.exceedsFill(getFill(), settledFill) && p.disks.exceedsShare(n, 0) })
		}
	}
}

// shedReplicas moves the partitions of at least minSizeBytes off source, largest first, while isTooFull holds.
func (p balancer) shedReplicas(source *node, minSizeBytes int64, isTooFull func() bool) {
	targets := slices.DeleteFunc(slices.Clone(p.nodesByCount), func(n *node) bool {
		return !n.isTarget || n.DiskCapacityBytes == 0 || p.disks.getFill(n) > min(maxAcceptedFill, p.disks.getFill(source)-acceptFill.excess)
	})
	if len(targets) == 0 {
		return
	}
	slices.SortStableFunc(targets, func(a, b *node) int { return cmp.Compare(p.disks.getFill(a), p.disks.getFill(b)) })
	groups := slices.DeleteFunc(slices.Clone(source.groups), func(g *group) bool { return !g.isMovable || g.isInternal || g.SizeBytes < minSizeBytes })
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) })
	for _, g := range groups {
		if !isTooFull() || !p.builder.canSend(source) {
			return
		}
		if target := p.chooseEmptierTarget(g, source, targets); target != nil {
			p.openMove(g, source, target, metadata.ReasonRebalance)
		}
	}
}

// chooseEmptierTarget returns nil rather than a node that would end closer to the fill of source than to its own.
// A partition that fills any disk thus stays, and the others leave it.
func (p balancer) chooseEmptierTarget(g *group, source *node, emptiestFirst []*node) *node {
	var choice selection[*node]
	sampleCount := 0
	for _, n := range emptiestFirst {
		if !g.canMove(source, n) {
			continue
		}
		if added := p.disks.getAddedFill(n, g); 2*added <= p.disks.getFill(source)-p.disks.getFill(n) && p.builder.canReceive(n) && p.disks.acceptsOptionalMove(n, g) {
			choice.offerCandidate(n, rank{int64(100 * (p.disks.getFill(n) + added)), int64(n.countReplicas())})
		}
		if sampleCount++; sampleCount == fillTargetSampleSize {
			break
		}
	}
	return choice.best
}
