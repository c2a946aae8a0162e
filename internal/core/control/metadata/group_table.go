package metadata

import "github.com/churnlog/churnlog/internal/base/identity"

const (
	trieLevelBits = 4
	trieWidth     = 1 << trieLevelBits
)

// groupTable is an ordered, copy-on-write map like table. It is a radix tree, because every
// request looks up its groups, and a B-tree takes several times as many cache misses.
type groupTable struct {
	root *trieNode
	// rootShift is the position of the bits of an ID that select a child of root.
	rootShift uint
	count     int
	// owner marks the nodes that no other table shares.
	owner *trieOwner
}

type trieOwner struct{ _ byte }

// trieNode has groups at shift 0, and children above. No node is empty.
type trieNode struct {
	owner    *trieOwner
	groups   *[trieWidth]*Group
	children [trieWidth]*trieNode
}

// clone returns a writable table that shares its nodes with t, which must not be written again.
func (t groupTable) clone() groupTable {
	t.owner = new(trieOwner)
	return t
}

func (t *groupTable) covers(id identity.GroupID) bool { return id>>t.rootShift < trieWidth }

func (t *groupTable) get(id identity.GroupID) (group *Group, exists bool) {
	if !t.covers(id) {
		return nil, false
	}
	node := t.root
	for shift := t.rootShift; shift > 0 && node != nil; shift -= trieLevelBits {
		node = node.children[id>>shift%trieWidth]
	}
	if node != nil {
		group = node.groups[id%trieWidth]
	}
	return group, group != nil
}

// put deletes the row if group is nil.
func (t *groupTable) put(id identity.GroupID, group *Group) {
	for ; !t.covers(id); t.rootShift += trieLevelBits {
		if t.root != nil {
			t.root = &trieNode{owner: t.owner, children: [trieWidth]*trieNode{t.root}}
		}
	}
	if _, existed := t.get(id); existed {
		t.count--
	}
	if group != nil {
		t.count++
	}
	t.root = t.putBelow(t.root, t.rootShift, id, group)
}

// putBelow returns the replacement of node, which may be nil.
func (t *groupTable) putBelow(node *trieNode, shift uint, id identity.GroupID, group *Group) *trieNode {
	if node == nil || node.owner != t.owner {
		owned := dereferenceOr(node, trieNode{})
		if node, owned.owner = &owned, t.owner; shift == 0 {
			owned.groups = new(dereferenceOr(owned.groups, [trieWidth]*Group{}))
		}
	}
	if shift == 0 {
		if node.groups[id%trieWidth] = group; *node.groups == ([trieWidth]*Group{}) {
			return nil
		}
		return node
	}
	child := &node.children[id>>shift%trieWidth]
	if *child = t.putBelow(*child, shift-trieLevelBits, id, group); node.children == ([trieWidth]*trieNode{}) {
		return nil
	}
	return node
}

// visitGroups follows the order of IDs, and reports whether yield has accepted all.
func (n *trieNode) visitGroups(yield func(Group) bool) bool {
	switch {
	case n == nil:
	case n.groups != nil:
		for _, group := range n.groups {
			if group != nil && !yield(*group) {
				return false
			}
		}
	default:
		for _, child := range n.children {
			if !child.visitGroups(yield) {
				return false
			}
		}
	}
	return true
}
