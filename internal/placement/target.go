package placement

import "math"

// chooseTarget returns the best node for a replica of g that replaces the one on
// source, or that is added if source is nil. It returns nil if no node is eligible.
//
// The result may be at its move limit. The caller then waits, because a replica that
// goes to a worse node would have to move again.
func (p *planner) chooseTarget(g *group, source *node) *node {
	first := p.findLeastLoadedTarget(g, source)
	if first == nil {
		return nil
	}
	zoneCount := g.countInZone(first.zone, source)
	var choice selection[*node]
	for _, n := range p.nodesByCount[first.countIndex:p.countNodesBelow(len(first.groups)+1)] {
		if !g.hasMember(n) && g.countInZone(n.zone, source) <= zoneCount && p.hasSpace(n, g) {
			choice.offerCandidate(n, rank{penalizeIf(!p.canReceive(n)), p.random.Int64()})
		}
	}
	return choice.best
}

// findLeastLoadedTarget returns, of the eligible nodes that give g the best zone
// spread, the first in p.nodesByCount.
func (p *planner) findLeastLoadedTarget(g *group, source *node) *node {
	var best *node
	bestZoneCount, lowerBound := math.MaxInt, p.findMinZoneCount(g, source)
	for _, n := range p.nodesByCount {
		if bestZoneCount == lowerBound {
			break
		}
		if zoneCount := g.countInZone(n.zone, source); zoneCount < bestZoneCount && !g.hasMember(n) && p.hasSpace(n, g) {
			best, bestZoneCount = n, zoneCount
		}
	}
	return best
}

// findMinZoneCount returns the lowest number of members other than source in any
// zone that has a target outside g, or math.MaxInt if no zone has one.
func (p *planner) findMinZoneCount(g *group, source *node) int {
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
