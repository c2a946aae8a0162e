package placement

import "slices"

// A node's leaders can only pass to its peers. With one copyset of three, a slow or failed node adds half to the load of
// the other two. So a node that has enough groups to fill the frames of several links shares them with minDensePeerCount peers.
const (
	minDensePeerCount = 6
	// minFullLinkCount is the number of groups that two nodes may share in any case.
	minFullLinkCount = 512
)

// peerIndex finds the nodes that share groups. It fills node.peers on demand.
type peerIndex struct {
	nodeCount int
	// softLimit is Limits.SoftPeerLimit.
	softLimit int
	// visitCount is the number of calls of visitPeers.
	visitCount int
}

func (x *peerIndex) loadPeers(n *node) {
	if n.sharedCounts != nil {
		return
	}
	n.sharedCounts = make([]int32, x.nodeCount)
	for _, g := range slices.Concat(n.fixedGroups, n.groups) {
		for _, member := range g.members {
			n.addSharedCount(member, 1)
		}
	}
}

// visitPeers calls visit once for each peer of the members of g other than source.
func (x *peerIndex) visitPeers(g *group, source *node, visit func(*node)) {
	x.visitCount++
	for _, member := range g.members {
		if member == source {
			continue
		}
		x.loadPeers(member)
		for _, peer := range member.peers {
			if peer.lastVisit != x.visitCount {
				peer.lastVisit = x.visitCount
				visit(peer)
			}
		}
	}
}

// measureAffinity relates n to the members of g other than source. It returns the
// number of peers beyond the soft limit that they and n would gain if n joined, and
// the number of groups that they share with n, summed over the members.
func (x *peerIndex) measureAffinity(g *group, source, n *node) (excessPeerCount, sharedCount int64) {
	x.loadPeers(n)
	peerCount := len(n.peers)
	for _, member := range g.members {
		if member == source {
			continue
		}
		if count := n.sharedCounts[member.index]; count > 0 {
			sharedCount += int64(count)
			continue
		}
		x.loadPeers(member)
		excessPeerCount += penalizeIf(peerCount >= x.softLimit) + penalizeIf(len(member.peers) >= x.softLimit)
		peerCount++
	}
	return excessPeerCount, sharedCount
}

// hasFullLink reports whether n already shares enough groups with a member of g other than source.
func (x *peerIndex) hasFullLink(g *group, source, n *node) bool {
	x.loadPeers(n)
	limit := max(minFullLinkCount, n.countReplicas()*(g.targetVoterCount-1)/minDensePeerCount)
	return slices.ContainsFunc(g.members, func(member *node) bool { return member != source && int(n.sharedCounts[member.index]) >= limit })
}
