package metadata

import (
	"cmp"
	"iter"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// nodeTable is the part of a View that has the nodes.
type nodeTable struct {
	nodes           table[identity.NodeID, *Node]
	nodesByName     table[nodeNameKey, *Node]
	activeNodeCount int // at least 1
}

type nodeNameKey struct {
	name   string
	nodeID identity.NodeID
}

func (k nodeNameKey) isLess(other nodeNameKey) bool {
	return k.name < other.name || k.name == other.name && k.nodeID < other.nodeID
}

func newNodeTable() nodeTable {
	return nodeTable{nodes: newTable[identity.NodeID, *Node](cmp.Less), nodesByName: newTable[nodeNameKey, *Node](nodeNameKey.isLess)}
}

func (t *nodeTable) cloneNodes() nodeTable {
	next := *t
	next.nodes, next.nodesByName = t.nodes.clone(), t.nodesByName.clone()
	return next
}

// GetNode returns the node with the given ID.
func (t *nodeTable) GetNode(id identity.NodeID) (Node, bool) { return getRow(t.nodes, id) }

// Nodes yields all nodes by ascending ID.
func (t *nodeTable) Nodes() iter.Seq[Node] { return iterateRows(t.nodes) }

// ListNodeIDs returns the IDs of all nodes in ascending order.
func (t *nodeTable) ListNodeIDs() []identity.NodeID {
	nodeIDs := make([]identity.NodeID, 0, t.CountNodes())
	for node := range t.Nodes() {
		nodeIDs = append(nodeIDs, node.ID)
	}
	return nodeIDs
}

// FindNodes returns the incarnations that have the given name, newest first.
func (t *nodeTable) FindNodes(name string) []Node {
	var nodes []Node
	for key, node := range t.nodesByName.ascendFrom(nodeNameKey{name: name}) {
		if key.name != name {
			break
		}
		nodes = append(nodes, *node)
	}
	slices.Reverse(nodes)
	return nodes
}

// FindJoinedNode returns the node that a Join with this name and token created.
func (t *nodeTable) FindJoinedNode(name string, token identity.Token) (Node, bool) {
	for _, node := range t.FindNodes(name) {
		if node.JoinToken == token {
			return node, true
		}
	}
	return Node{}, false
}

// CountNodes returns the number of nodes in any state.
func (t *nodeTable) CountNodes() int { return t.nodes.tree.Len() }

// CountActiveNodes returns the number of nodes in state NodeActive.
func (t *nodeTable) CountActiveNodes() int { return t.activeNodeCount }

func (t *nodeTable) putNode(node Node) {
	t.dropNode(node.ID)
	t.nodes.put(node.ID, &node)
	t.nodesByName.put(nodeNameKey{node.Name, node.ID}, &node)
	if node.State == NodeActive {
		t.activeNodeCount++
	}
}

func (t *nodeTable) dropNode(id identity.NodeID) {
	node, exists := t.nodes.get(id)
	if !exists {
		return
	}
	t.nodes.delete(id)
	t.nodesByName.delete(nodeNameKey{node.Name, id})
	if node.State == NodeActive {
		t.activeNodeCount--
	}
}
