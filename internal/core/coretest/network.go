package coretest

import (
	"slices"
	"time"
)

// CutOffExceptFrom blocks both directions between the node and every node other than reachable.
func (n *Node) CutOffExceptFrom(reachable ...*Node) {
	for _, other := range n.cluster.Nodes {
		if other != n && !slices.Contains(reachable, other) {
			n.cluster.Fabric.Partition([]string{n.HostName}, []string{other.HostName})
		}
	}
}

// SetDelay adds delay to both directions between the node and every other node.
func (n *Node) SetDelay(delay time.Duration) {
	for _, other := range n.cluster.Nodes {
		if other != n {
			n.cluster.Fabric.SetDelay(n.HostName, other.HostName, delay)
			n.cluster.Fabric.SetDelay(other.HostName, n.HostName, delay)
		}
	}
}
