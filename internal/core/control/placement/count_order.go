package placement

import (
	"cmp"
	"slices"
	"sort"
)

// countOrder holds the nodes in service, by ascending replica count.
type countOrder []*node

func newCountOrder(nodes []*node) (o countOrder) {
	o = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.isInService() })
	slices.SortFunc(o, func(a, b *node) int { return cmp.Or(a.countReplicas()-b.countReplicas(), a.index-b.index) })
	for index, n := range o {
		n.countIndex = index
	}
	return o
}

func (o countOrder) addMember(g *group, n *node) {
	// Swapping n with the last node of the same count keeps o sorted.
	if n.isInService() {
		o.swapNodes(n.countIndex, o.countNodesBelow(n.countReplicas()+1)-1)
	}
	g.addMember(n)
	accountMember(g, n, 1)
}

func (o countOrder) removeMember(g *group, n *node) {
	if n.isInService() {
		o.swapNodes(n.countIndex, o.countNodesBelow(n.countReplicas()))
	}
	g.removeMember(n)
	accountMember(g, n, -1)
}

func (o countOrder) countNodesBelow(replicaCount int) int {
	return sort.Search(len(o), func(i int) bool { return o[i].countReplicas() >= replicaCount })
}

func (o countOrder) swapNodes(i, j int) {
	o[i], o[j] = o[j], o[i]
	o[i].countIndex, o[j].countIndex = i, j
}

func accountMember(g *group, n *node, sign int32) {
	n.sizeBytes += int64(sign) * g.SizeBytes
	n.writeLoad += float64(sign) * g.BytesPerSecond
	for _, member := range g.members {
		member.addSharedCount(n, sign)
		n.addSharedCount(member, sign)
	}
}
