package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// A move needs a link from the group's leader to its target. A group without a live voter,
// such as a sole replica, is led by a node that may have few links.

func (g *group) markDisconnectedVoters() {
	if len(g.downVoters) == len(g.row.Voters) {
		g.disconnectedVoters = slices.DeleteFunc(slices.Clone(g.downVoters), func(n *node) bool { return n.Health != health.Disconnected })
	}
}

// preferWorkingLinks sets g.needsWorkingLink. Only a move tests an unknown link, so that is the last resort.
func (p *clusterModel) preferWorkingLinks(g *group) {
	g.needsWorkingLink = len(g.disconnectedVoters) > 0 &&
		slices.ContainsFunc(p.nodesByCount, func(n *node) bool { return g.hasWorkingLinkTo(n) && p.disks.hasSpace(n, g) })
}

func (g *group) hasWorkingLinkTo(target *node) bool {
	return !slices.ContainsFunc(g.disconnectedVoters, func(n *node) bool { return !slices.Contains(n.Reachability.WorkingIDs, target.id) })
}

// isCutOffFrom reports whether a possible leader of g is known not to reach target.
func (g *group) isCutOffFrom(target *node) bool {
	return slices.ContainsFunc(g.disconnectedVoters, func(n *node) bool { return slices.Contains(n.Reachability.DownIDs, target.id) })
}

// canReach reports whether the links of g permit a new move to target.
func (g *group) canReach(target *node) bool {
	return !g.isCutOffFrom(target) && (!g.needsWorkingLink || g.hasWorkingLinkTo(target))
}
