package placement

import "slices"

// isNeededForMaintenance reports whether g has a member in maintenance, and would have no
// quorum without such members if it shrank by the replica on source. No other move can
// have that effect, because a target is live and not in maintenance.
func (g *group) isNeededForMaintenance(source *node) bool {
	return slices.ContainsFunc(g.members, func(n *node) bool { return n.isInMaintenance }) && 2*g.countAvailableVoters(source) <= len(g.members)-1
}
