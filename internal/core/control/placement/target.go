package placement

import "math"

const (
	// targetSampleSize is the number of least-loaded nodes that compete for a replica,
	// in addition to the peers of the group's members.
	targetSampleSize = 4
	// drainTargetCount is the number of nodes over which a drain spreads its bytes. More would add peers.
	drainTargetCount = 10
	// A drain uses more nodes, and accepts their new peers, rather than give one over minSpreadBytes.
	minSpreadBytes = 2 << 30
)

// targetChooser ranks the nodes that could receive a replica. It changes nothing.
type targetChooser struct{ *clusterModel }

// chooseTarget returns the best node for a replica of g that replaces the one on
// source, or that is added if source is nil. It returns nil if no node is eligible.
//
// The result may be at its move limit. The caller then waits, because a replica that
// goes to a worse node would have to move again.
func (p targetChooser) chooseTarget(g *group, source *node) *node {
	best := p.chooseTargetAmong(g, source, p.disks.hasSpace)
	if best == nil || p.disks.acceptsOptionalMove(best, g) {
		return best
	}
	if other := p.chooseTargetAmong(g, source, p.disks.acceptsOptionalMove); other != nil && g.countInZone(other.zone, source) <= g.countInZone(best.zone, source) {
		return other
	}
	return best
}

func (p targetChooser) chooseTargetAmong(g *group, source *node, isEligible func(*node, *group) bool) *node {
	first := p.findLeastLoadedTarget(g, source, isEligible)
	if first == nil {
		return nil
	}
	zoneCount, maxReplicaCount := g.countInZone(first.zone, source), first.countReplicas()+p.slack
	if p.isSmall() {
		// The order in which nodes reach their share does not affect the final balance.
		maxReplicaCount = max(maxReplicaCount, first.zone.share-2)
	}
	var choice selection[*node]
	offerIfEligible := func(n *node) bool {
		if n.countReplicas() > maxReplicaCount || g.hasMember(n) || g.countInZone(n.zone, source) > zoneCount || !isEligible(n, g) {
			return false
		}
		excessPeerCount, sharedCount := p.peers.measureAffinity(g, source, n)
		choice.offerCandidate(n, rank{
			penalizeIf(!p.builder.canReceive(n)), penalizeIf(n.isDisturbedByCopy(g)), p.getTopicExcess(g.topic, n), penalizeIf(prolongsDrain(g, source, n)), excessPeerCount,
			getExcessIncomingBytes(g, source, n), penalizeIf(p.peers.hasFullLink(g, source, n)), penalizeIf(g.leader.countFollowedPartitions(n) == 0), int64(n.countReplicas()), -sharedCount, n.sizeBytes,
		})
		return true
	}
	sampleCount := 0
	for _, n := range p.nodesByCount[first.countIndex:p.nodesByCount.countNodesBelow(maxReplicaCount+1)] {
		if offerIfEligible(n) {
			if sampleCount++; sampleCount == targetSampleSize {
				break
			}
		}
	}
	p.peers.visitPeers(g, source, func(peer *node) { offerIfEligible(peer) })
	return choice.best
}

// chooseRequiredTarget is chooseTarget, but an internal group, which has no files, also takes a disk that is too full for a partition.
func (p targetChooser) chooseRequiredTarget(g *group, source *node) *node {
	if target := p.chooseTarget(g, source); target != nil || !g.isInternal {
		return target
	}
	var choice selection[*node]
	for _, n := range p.nodesByCount {
		if !g.hasMember(n) && n.acceptsMoves() && !n.IsDiskExhausted {
			choice.offerCandidate(n, rank{int64(g.countInZone(n.zone, source))})
		}
	}
	return choice.best
}

// getExcessIncomingBytes returns by how much n would exceed its part of the bytes that have yet
// to leave source, if it received g. The node that receives the most determines when a drain ends.
func getExcessIncomingBytes(g *group, source, n *node) int64 {
	if source == nil {
		return 0
	}
	return max(0, n.incomingBytes+g.SizeBytes-(source.sizeBytes+source.outgoingBytes)/drainTargetCount)
}

// prolongsDrain reports whether n would copy much longer than if source spread its bytes over its whole zone.
func prolongsDrain(g *group, source, n *node) bool {
	return source != nil && n.incomingBytes > 0 &&
		n.incomingBytes+g.SizeBytes > max(minSpreadBytes, 3*(source.sizeBytes+source.outgoingBytes)/int64(2*max(1, n.zone.targetCount)))
}

// findLeastLoadedTarget returns, of the eligible nodes that give g the best zone
// spread, the first in p.nodesByCount.
func (p targetChooser) findLeastLoadedTarget(g *group, source *node, isEligible func(*node, *group) bool) *node {
	var best *node
	bestZoneCount, lowerBound := math.MaxInt, p.findMinZoneCount(g, source)
	for _, n := range p.nodesByCount {
		if bestZoneCount == lowerBound {
			break
		}
		if zoneCount := g.countInZone(n.zone, source); zoneCount < bestZoneCount && !g.hasMember(n) && isEligible(n, g) {
			best, bestZoneCount = n, zoneCount
		}
	}
	return best
}

// findMinZoneCount returns the lowest number of members other than source in any
// zone that has a target outside g, or math.MaxInt if no zone has one.
func (p targetChooser) findMinZoneCount(g *group, source *node) int {
	minCount := math.MaxInt
	for _, z := range p.zones {
		freeCount := z.targetCount
		for _, member := range g.members {
			if member.zone == z && member.isTarget {
				freeCount--
			}
		}
		if freeCount > 0 {
			minCount = min(minCount, g.countInZone(z, source))
		}
		if minCount == 0 {
			break
		}
	}
	return minCount
}
