package placement

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// Disks differ in size, and hold other files too. A node's fill is its projected disk usage as a fraction, at the default
// disk limit. It outranks the replica counts: a node sheds replicas above one fill, and accepts optional moves only below a lower one.

const (
	// fillHorizonSeconds is the time of appends that a fill includes. It covers a report, a plan and the moves of small groups.
	fillHorizonSeconds = 10
	// A node is full above Limits.MaxDiskFraction. It then sheds replicas down to relievedFill.
	relievedFill = 0.75
	// maxAcceptedFill is the fill up to which a node accepts optional moves, unless all are that full.
	maxAcceptedFill = 0.82
	// fillTargetSampleSize is the number of emptiest nodes that compete for a replica of a full one.
	fillTargetSampleSize = 32
)

// fillLimit is the higher of floor, below which nothing runs out, and the mean fill plus excess.
type fillLimit struct{ floor, excess float64 }

// A node whose replicas are above their share sheds them from shedFill down to settledFill, and accepts none beyond acceptFill.
var (
	shedFill    = fillLimit{0.5, 0.15}
	settledFill = fillLimit{0.45, 0.1}
	acceptFill  = fillLimit{0.4, 0.07}
)

func (p *planner) exceedsFill(fill float64, limit fillLimit) bool {
	return fill > max(limit.floor, p.meanFill+limit.excess)
}

// convertToFill returns 0 for a node of unknown capacity.
func (p *planner) convertToFill(n *node, bytes float64) float64 {
	if n.DiskCapacityBytes == 0 {
		return 0
	}
	return bytes / float64(n.DiskCapacityBytes) / p.diskScale
}

func (n *node) projectUsedBytes() float64 {
	return float64(n.DiskUsedBytes+n.incomingBytes-n.releasedBytes) + fillHorizonSeconds*n.writeLoad
}

func (p *planner) getFill(n *node) float64 { return p.convertToFill(n, n.projectUsedBytes()) }

// getAddedFill returns what a replica of g adds to the fill of n.
func (p *planner) getAddedFill(n *node, g *group) float64 {
	return p.convertToFill(n, float64(g.SizeBytes)+fillHorizonSeconds*g.BytesPerSecond)
}

// measureFill sets the means over the disks of the nodes that stay.
func (p *planner) measureFill() {
	var usedBytes, replicaBytes, capacityBytes float64
	for _, n := range p.nodes {
		if !n.isLeaving && n.DiskCapacityBytes > 0 {
			usedBytes, replicaBytes, capacityBytes = usedBytes+n.projectUsedBytes(), replicaBytes+float64(n.sizeBytes), capacityBytes+float64(n.DiskCapacityBytes)
		}
	}
	if capacityBytes > 0 {
		p.meanFill, p.meanReplicaFill = usedBytes/capacityBytes/p.diskScale, replicaBytes/capacityBytes/p.diskScale
	}
}

// exceedsShare reports whether the replicas of n, with addedBytes more, fill a larger part of its disk than
// is the mean. Otherwise other files are the cause of a high fill.
func (p *planner) exceedsShare(n *node, addedBytes int64) bool {
	return p.convertToFill(n, float64(n.sizeBytes+addedBytes)) > p.meanReplicaFill
}

// hasRoom reports whether n can gain g without having to shed replicas soon.
func (p *planner) hasRoom(n *node, g *group) bool {
	fill := p.getFill(n) + p.getAddedFill(n, g)
	return fill <= max(maxAcceptedFill, p.meanFill+0.01) && (!p.exceedsFill(fill, acceptFill) || !p.exceedsShare(n, g.SizeBytes))
}

// relieveDisks moves replicas off the nodes that are full, or much fuller than the others.
func (p *planner) relieveDisks() {
	for _, n := range p.nodes {
		// The node's last report may still include the replicas that it has lost.
		getFill := func() float64 { return p.getFill(n) - p.convertToFill(n, float64(n.RecentlyReleasedBytes)) }
		switch {
		case !n.isInService():
		case getFill() > p.limits.MaxDiskFraction:
			// Even an empty partition leaves, because the node is about to refuse its appends.
			p.shedReplicas(n, 0, func() bool { return getFill() > relievedFill })
		case p.exceedsFill(getFill(), shedFill) && p.exceedsShare(n, 0):
			p.shedReplicas(n, n.sizeBytes/int64(2*n.countReplicas()), func() bool { return p.exceedsFill(getFill(), settledFill) && p.exceedsShare(n, 0) })
		}
	}
}

// shedReplicas moves the partitions of at least minSizeBytes off source, largest first, while isTooFull holds.
func (p *planner) shedReplicas(source *node, minSizeBytes int64, isTooFull func() bool) {
	targets := slices.DeleteFunc(slices.Clone(p.nodesByCount), func(n *node) bool {
		return !n.isTarget || n.DiskCapacityBytes == 0 || p.getFill(n) > min(maxAcceptedFill, p.getFill(source)-acceptFill.excess)
	})
	if len(targets) == 0 {
		return
	}
	slices.SortStableFunc(targets, func(a, b *node) int { return cmp.Compare(p.getFill(a), p.getFill(b)) })
	groups := slices.DeleteFunc(slices.Clone(source.groups), func(g *group) bool { return !g.isMovable || g.isInternal || g.SizeBytes < minSizeBytes })
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) })
	for _, g := range groups {
		if !isTooFull() || !p.canSend(source) {
			return
		}
		if target := p.chooseEmptierTarget(g, source, targets); target != nil {
			p.openMove(g, source, target, metadata.ReasonRebalance)
		}
	}
}

// chooseEmptierTarget returns nil rather than a node that would end closer to the fill of source than to its own.
// A partition that fills any disk thus stays, and the others leave it.
func (p *planner) chooseEmptierTarget(g *group, source *node, emptiestFirst []*node) *node {
	var choice selection[*node]
	sampleCount := 0
	for _, n := range emptiestFirst {
		if !g.canMove(source, n) {
			continue
		}
		if added := p.getAddedFill(n, g); 2*added <= p.getFill(source)-p.getFill(n) && p.canReceive(n) && p.acceptsOptionalMove(n, g) {
			choice.offerCandidate(n, rank{int64(100 * (p.getFill(n) + added)), int64(n.countReplicas())})
		}
		if sampleCount++; sampleCount == fillTargetSampleSize {
			break
		}
	}
	return choice.best
}
