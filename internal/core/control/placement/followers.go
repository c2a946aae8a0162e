package placement

import (
	"cmp"
	"slices"
)

// A node sends each batch of appends as one frame to every node that follows one of its
// partitions, and each of those syncs its log and responds. That costs more CPU time than the
// bytes do, so the partitions that a node leads should have the same followers.

// countFollowers adds g to the followerCounts of its leader, or subtracts it if sign is -1.
func (g *group) countFollowers(sign int) {
	if g.leader == nil || g.leader.followerCounts == nil || g.isInternal || !g.hasMember(g.leader) {
		return
	}
	for _, member := range g.members {
		g.leader.followerCounts[member] += sign
	}
}

// countFollowedPartitions returns how many of the partitions that n leads have a replica on follower. n may be nil.
func (n *node) countFollowedPartitions(follower *node) int64 {
	if n == nil {
		return 0
	}
	if n.followerCounts == nil {
		n.followerCounts = map[*node]int{}
		for _, g := range slices.Concat(n.fixedGroups, n.groups) {
			if g.leader == n {
				g.countFollowers(1)
			}
		}
	}
	return int64(n.followerCounts[follower])
}

// countNewFollowers returns how many followers n would gain by leading g.
func (n *node) countNewFollowers(g *group) (count int64) {
	for _, member := range g.members {
		count += penalizeIf(n.countFollowedPartitions(member) == 0)
	}
	return count
}

// countWithRarestFollower returns how many partitions the leader of g must give up, g among them, to lose a follower.
func (g *group) countWithRarestFollower() int64 {
	count := g.leader.countFollowedPartitions(g.leader)
	for _, member := range g.members {
		count = min(count, g.leader.countFollowedPartitions(member))
	}
	return count
}

// ring is a cyclic order of the targets in which zones alternate. New groups take consecutive
// nodes from it in turn. That is even, and gives all groups of one leader the same followers.
type ring struct {
	nodes     []*node
	nextIndex int
}

func (p *creator) newRing(voterCount int) *ring {
	r, positions := &ring{}, map[*node]float64{}
	for _, z := range p.zones {
		targets := slices.DeleteFunc(slices.Clone(z.nodes), func(n *node) bool { return !p.acceptsNewGroups(n, voterCount) })
		for index, n := range targets {
			r.nodes, positions[n] = append(r.nodes, n), (float64(index)+0.5)/float64(len(targets))
		}
	}
	slices.SortStableFunc(r.nodes, func(a, b *node) int { return cmp.Compare(positions[a], positions[b]) })
	r.nextIndex = p.fixedReplicaCount // continues after the previous topic
	return r
}

// takeNodes returns the next count nodes, leader first.
func (r *ring) takeNodes(count int) []*node {
	// Groups start only at multiples of this divisor, so as many members take turns at leading.
	divisor := computeGCD(count, len(r.nodes))
	leaderOffset := (count-divisor)/2 + r.nextIndex*divisor/(count*len(r.nodes))%divisor
	nodes := make([]*node, count)
	for index := range nodes {
		nodes[index] = r.nodes[(r.nextIndex+(leaderOffset+index)%count)%len(r.nodes)]
	}
	r.nextIndex += count
	return nodes
}

func computeGCD(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
