package placement

import "github.com/churnlog/churnlog/internal/core/control/metadata"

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

// diskModel decides which replicas the disks of the nodes can take.
type diskModel struct {
	// scale is the ratio of the cluster's disk limit to the default. It multiplies each threshold, and so is part of maxFraction.
	scale, maxFraction float64
	// meanReplicaFill is the part of meanFill that is due to replicas.
	meanFill, meanReplicaFill float64
}

func newDiskModel(settings metadata.Settings, limits Limits) diskModel {
	scale := float64(settings.DiskLimitPercent) / float64(metadata.DefaultSettings().DiskLimitPercent)
	return diskModel{scale: scale, maxFraction: scale * limits.MaxDiskFraction}
}

func (d *diskModel) exceedsFill(fill float64, limit fillLimit) bool {
	return fill > max(limit.floor, d.meanFill+limit.excess)
}

// convertToFill returns 0 for a node of unknown capacity.
func (d *diskModel) convertToFill(n *node, bytes float64) float64 {
	if n.DiskCapacityBytes == 0 {
		return 0
	}
	return bytes / float64(n.DiskCapacityBytes) / d.scale
}

func (n *node) projectUsedBytes() float64 {
	return float64(n.DiskUsedBytes+n.incomingBytes-n.releasedBytes) + fillHorizonSeconds*n.writeLoad
}

func (d *diskModel) getFill(n *node) float64 { return d.convertToFill(n, n.projectUsedBytes()) }

// getAddedFill returns what a replica of g adds to the fill of n.
func (d *diskModel) getAddedFill(n *node, g *group) float64 {
	return d.convertToFill(n, float64(g.SizeBytes)+fillHorizonSeconds*g.BytesPerSecond)
}

// measureFill sets the means over the disks of the nodes that stay.
func (d *diskModel) measureFill(nodes []*node) {
	var usedBytes, replicaBytes, capacityBytes float64
	for _, n := range nodes {
		if !n.isLeaving && n.DiskCapacityBytes > 0 {
			usedBytes, replicaBytes, capacityBytes = usedBytes+n.projectUsedBytes(), replicaBytes+float64(n.sizeBytes), capacityBytes+float64(n.DiskCapacityBytes)
		}
	}
	if capacityBytes > 0 {
		d.meanFill, d.meanReplicaFill = usedBytes/capacityBytes/d.scale, replicaBytes/capacityBytes/d.scale
	}
}

// exceedsShare reports whether the replicas of n, with addedBytes more, fill a larger part of its disk than
// is the mean. Otherwise other files are the cause of a high fill.
func (d *diskModel) exceedsShare(n *node, addedBytes int64) bool {
	return d.convertToFill(n, float64(n.sizeBytes+addedBytes)) > d.meanReplicaFill
}

// hasRoom reports whether n can gain g without having to shed replicas soon.
func (d *diskModel) hasRoom(n *node, g *group) bool {
	fill := d.getFill(n) + d.getAddedFill(n, g)
	return fill <= max(maxAcceptedFill, d.meanFill+0.01) && (!d.exceedsFill(fill, acceptFill) || !d.exceedsShare(n, g.SizeBytes))
}

func (d *diskModel) isTarget(n *node) bool {
	return n.isInService() && n.isDiskWithin(d.maxFraction, 0)
}

// hasSpace reports whether n is a target that g can reach, and whose disk can also hold a replica of g. A new group needs no copy.
func (d *diskModel) hasSpace(n *node, g *group) bool {
	return n.isTarget && n.hasMemory(g, !g.isNew) && !g.isBlockedOn(n) && (g.isNew || n.acceptsMoves() && g.canReach(n)) &&
		n.isDiskWithin(d.maxFraction, n.incomingBytes+g.SizeBytes)
}

// acceptsOptionalMove is hasSpace for a move that could be omitted, or could go to another node.
func (d *diskModel) acceptsOptionalMove(n *node, g *group) bool {
	return d.hasSpace(n, g) && (g.isNew || n.hasMemory(g, false) && !n.WasLagging && d.hasRoom(n, g))
}
