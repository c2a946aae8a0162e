package placement

// isNeededForMaintenance reports whether g has a member in maintenance, and would have no
// quorum without such members if it shrank by the replica on source. No other move can
// have that effect, because a target is live and not in maintenance.
func (g *group) isNeededForMaintenance(source *node) bool {
	hasMaintenance, availableCount := false, 0
	for _, n := range g.members {
		hasMaintenance = hasMaintenance || n.isInMaintenance
		if n != source && n.IsLive && !n.isInMaintenance {
			availableCount++
		}
	}
	return hasMaintenance && 2*availableCount <= len(g.members)-1
}
