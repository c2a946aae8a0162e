package metadata

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// A smaller table stays in the CPU's cache.
	minIndexedTopicCount = 64
	slotsPerTopic        = 4
)

var topicHashSeed = maphash.MakeSeed()

// topicIndex finds the topics that requests name with one cache miss, where the trees take about eight. Views with the
// same topics share it. It is safe for concurrent use.
type topicIndex struct {
	byName rowIndex[string]
	byID   rowIndex[identity.Token]
}

// rowIndex is a hash table that holds the rows which were looked up.
type rowIndex[Key comparable] struct {
	// slots is nil until there were as many lookups as rows, so a change of the topics costs constant time.
	slots       atomic.Pointer[[]atomic.Pointer[Topic]]
	lookupCount atomic.Int64
}

// findRow is rows.get. All calls have equal rows.
func (x *rowIndex[Key]) findRow(rows table[Key, *Topic], key Key, hasKey func(*Topic) bool) (*Topic, bool) {
	allocated := x.slots.Load()
	if allocated == nil {
		if rowCount := rows.tree.Len(); rowCount >= minIndexedTopicCount && x.lookupCount.Add(1) == int64(rowCount) {
			x.slots.Store(new(make([]atomic.Pointer[Topic], 1<<bits.Len(uint(slotsPerTopic*rowCount-1)))))
		}
		return rows.get(key)
	}
	// A row enters only the first free slot after its hash, so it has at most one, and most slots stay free.
	for slots, index := *allocated, maphash.Comparable(topicHashSeed, key); ; index++ {
		slot := &slots[index&uint64(len(slots)-1)]
		if row := slot.Load(); row == nil {
			row, exists := rows.get(key)
			slot.CompareAndSwap(nil, row)
			return row, exists
		} else if hasKey(row) {
			return row, true
		}
	}
}

func copyTopic(row *Topic, exists bool) (Topic, bool) {
	if !exists {
		return Topic{}, false
	}
	return *row, true
}
