// Package radix has an ordered, copy-on-write map with integer keys. For keys from a counter,
// a lookup takes a fraction of the cache misses of a B-tree or a hash map.
package radix

import "iter"

const (
	levelBits = 4
	width     = 1 << levelBits
)

// Table maps keys to pointers that are not nil. The zero value is empty.
type Table[K ~uint64, V any] struct {
	root *node[V]
	// rootShift is the position of the bits of a key that select a child of root.
	rootShift uint
	count     int
	// owner marks the nodes that no other table shares.
	owner *owner
}

type owner struct{ _ byte }

// node has values at shift 0, and children above. No node is empty.
type node[V any] struct {
	owner    *owner
	values   *[width]*V
	children [width]*node[V]
}

// Clone returns a writable table that shares its nodes with t, which must not be written again.
func (t Table[K, V]) Clone() Table[K, V] {
	t.owner = new(owner)
	return t
}

// Len returns the number of keys.
func (t *Table[K, V]) Len() int { return t.count }

func (t *Table[K, V]) covers(key K) bool { return key>>t.rootShift < width }

// Get returns nil and false for an absent key.
func (t *Table[K, V]) Get(key K) (value *V, exists bool) {
	if !t.covers(key) {
		return nil, false
	}
	n := t.root
	for shift := t.rootShift; shift > 0 && n != nil; shift -= levelBits {
		n = n.children[key>>shift%width]
	}
	if n != nil {
		value = n.values[key%width]
	}
	return value, value != nil
}

// Put deletes key if value is nil.
func (t *Table[K, V]) Put(key K, value *V) {
	for ; !t.covers(key); t.rootShift += levelBits {
		if t.root != nil {
			t.root = &node[V]{owner: t.owner, children: [width]*node[V]{t.root}}
		}
	}
	if _, existed := t.Get(key); existed {
		t.count--
	}
	if value != nil {
		t.count++
	}
	t.root = t.putBelow(t.root, t.rootShift, key, value)
}

// putBelow returns the replacement of n, which may be nil.
func (t *Table[K, V]) putBelow(n *node[V], shift uint, key K, value *V) *node[V] {
	switch {
	case n == nil && shift == 0:
		n = &node[V]{owner: t.owner, values: new([width]*V)}
	case n == nil:
		n = &node[V]{owner: t.owner}
	case n.owner != t.owner && shift == 0:
		n = &node[V]{owner: t.owner, values: new(*n.values)}
	case n.owner != t.owner:
		n = &node[V]{owner: t.owner, children: n.children}
	}
	if shift == 0 {
		if n.values[key%width] = value; *n.values == ([width]*V{}) {
			return nil
		}
		return n
	}
	child := &n.children[key>>shift%width]
	if *child = t.putBelow(*child, shift-levelBits, key, value); n.children == ([width]*node[V]{}) {
		return nil
	}
	return n
}

// All yields the entries by ascending key.
func (t *Table[K, V]) All() iter.Seq2[K, *V] { return t.From(0) }

// From yields, by ascending key, the entries whose key is at least first. The loop may delete the current one.
func (t *Table[K, V]) From(first K) iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) { visitNode(t.root, t.rootShift, 0, first, yield) }
}

// Values yields the values by ascending key.
func (t *Table[K, V]) Values() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		visitNode(t.root, t.rootShift, 0, 0, func(_ K, value *V) bool { return yield(value) })
	}
}

// visitNode takes the lowest key that n covers as base, and reports whether yield has accepted all entries.
func visitNode[K ~uint64, V any](n *node[V], shift uint, base, first K, yield func(K, *V) bool) bool {
	if n == nil {
		return true
	}
	for index := (max(first, base) - base) >> shift; index < width; index++ {
		if key := base + index<<shift; shift > 0 {
			if !visitNode(n.children[index], shift-levelBits, key, first, yield) {
				return false
			}
		} else if value := n.values[index]; value != nil && !yield(key, value) {
			return false
		}
	}
	return true
}
