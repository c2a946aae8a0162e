package metadata

import (
	"iter"

	"github.com/google/btree"
)

// tableDegree is small because a write copies every B-tree node on its path.
const tableDegree = 8

// table is an ordered, copy-on-write map.
type table[K, V any] struct {
	tree *btree.BTreeG[tableEntry[K, V]]
}

type tableEntry[K, V any] struct {
	key   K
	value V
}

func newTable[K, V any](isLess func(a, b K) bool) table[K, V] {
	return table[K, V]{btree.NewG(tableDegree, func(a, b tableEntry[K, V]) bool { return isLess(a.key, b.key) })}
}

// clone returns a writable table that shares its nodes with t, which must not be
// written again.
func (t table[K, V]) clone() table[K, V] {
	// Clone writes to its receiver, which other goroutines may be using.
	header := *t.tree
	return table[K, V]{header.Clone()}
}

func (t table[K, V]) get(key K) (V, bool) {
	entry, exists := t.tree.Get(tableEntry[K, V]{key: key})
	return entry.value, exists
}

func (t table[K, V]) put(key K, value V) { t.tree.ReplaceOrInsert(tableEntry[K, V]{key, value}) }

func (t table[K, V]) delete(key K) { t.tree.Delete(tableEntry[K, V]{key: key}) }

// ascendFrom yields the entries whose key is at least first.
func (t table[K, V]) ascendFrom(first K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		t.tree.AscendGreaterOrEqual(tableEntry[K, V]{key: first}, func(entry tableEntry[K, V]) bool {
			return yield(entry.key, entry.value)
		})
	}
}

func getRow[K, Row any](rows table[K, *Row], key K) (row Row, exists bool) {
	pointer, exists := rows.get(key)
	if exists {
		row = *pointer
	}
	return row, exists
}

func iterateRows[K, Row any](rows table[K, *Row]) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		rows.tree.Ascend(func(entry tableEntry[K, *Row]) bool { return yield(*entry.value) })
	}
}

// addCount adds increment to the count of key. A count of zero is not stored.
func addCount[K any](counts table[K, int], key K, increment int) {
	if count, _ := counts.get(key); count+increment == 0 {
		counts.delete(key)
	} else {
		counts.put(key, count+increment)
	}
}
