package partition

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	// recentBatchCount equals the number of requests that a producer may have in flight.
	recentBatchCount    = 5
	maxProducerCount    = 10_000
	producerIdleTimeout = 24 * time.Hour
	noProducerID        = -1
	// maxVersion1ProducerID is below every ID that cluster version 2 issues.
	maxVersion1ProducerID = 1<<62 - 1
)

type recentBatch struct {
	baseOffset                int64
	baseSequence, endSequence int32
	digest                    recordbatch.Digest
}

// producer has no pointers, so a table of them is copied with one memmove and is
// invisible to the garbage collector.
type producer struct {
	id               int64
	lastAppendMillis int64
	conflictMillis   int64                         // of the first ErrSequenceConflict since the last append, or 0
	batches          [recentBatchCount]recentBatch // of epoch, newest first
	batchCount       uint8                         // at least 1
	epoch            int16
	generation       raft.Generation // of the table, at the last append
	older, newer     int32           // slots of the neighbors in the order of last appends
}

// sentinelSlot closes the circular list of producers: its newer neighbor is the
// least recently used producer, and its older neighbor the most recently used one.
const sentinelSlot = 0

// producerList is the replicated part of a producerTable.
type producerList struct {
	slots []producer // nil without producers
	// highestEvictedID covers the producers that were evicted before the upgrade, and evicted the later ones.
	highestEvictedID int64
	evicted          evictionFilter
	// isUpgraded is false, and generation 0, while replicas of cluster version 1 may apply the same log.
	isUpgraded bool
	generation raft.Generation
	// hasDigests is false while replicas of cluster version 2 may apply the same log. It implies isUpgraded.
	hasDigests bool
	demotionState
}

// producerTable deduplicates the batches of idempotent producers.
type producerTable struct {
	producerList
	slotsByID map[int64]int32
	freeSlots []int32
}

func newProducerTable(highestEvictedID int64) producerTable {
	return producerTable{producerList: producerList{highestEvictedID: highestEvictedID}}
}

// enterGeneration precedes each commandAppendIdempotent. The first one upgrades the table.
func (t *producerTable) enterGeneration(generation raft.Generation) {
	t.isUpgraded, t.generation = true, generation
	t.highestEvictedID = min(t.highestEvictedID, maxVersion1ProducerID)
}

// recordBatch remembers a batch that passed checkBatch and was stored at baseOffset.
func (t *producerTable) recordBatch(batch recordbatch.Header, digest recordbatch.Digest, baseOffset, nowMillis int64) {
	state := t.markUsed(batch.GetProducerID())
	if epoch := batch.GetProducerEpoch(); epoch != state.epoch {
		state.epoch, state.batchCount = epoch, 0
	}
	recent := state.findBatch(batch) // exists only after a conflict
	if recent == nil {
		copy(state.batches[1:], state.batches[:])
		recent, state.batchCount = &state.batches[0], min(state.batchCount+1, recentBatchCount)
	}
	*recent = recentBatch{baseOffset: baseOffset, baseSequence: batch.GetBaseSequence(), endSequence: batch.GetEndSequence(), digest: digest}
	state.lastAppendMillis, state.conflictMillis, state.generation = nowMillis, 0, t.generation
}

// evictExcess follows recordBatch. isPinned holds for fewer than maxProducerCount producers.
func (t *producerTable) evictExcess(isPinned func(producerID int64) bool) {
	if t.hasDemotions && len(t.slotsByID) > maxProducerCount {
		t.demoteOldest(len(t.slotsByID)-demotionWatermark, isPinned)
	}
	for len(t.slotsByID) > maxProducerCount {
		t.evictOldestUnlessPinned(isPinned, t.slots[t.slots[sentinelSlot].older].lastAppendMillis)
	}
}

// evictOldestUnlessPinned treats a pinned producer as if it had appended at nowMillis.
func (t *producerTable) evictOldestUnlessPinned(isPinned func(producerID int64) bool, nowMillis int64) {
	if id := t.slots[t.getOldestSlot()].id; isPinned(id) {
		t.markUsed(id).lastAppendMillis = nowMillis
	} else {
		t.evictOldest()
	}
}

// findProducer returns nil for an unknown producer.
func (t *producerTable) findProducer(id int64) *producer {
	if slot, hasSlot := t.slotsByID[id]; hasSlot {
		return &t.slots[slot]
	}
	return t.idle.findProducer(id)
}

// markUsed makes id the most recently used producer, and adds it if it is unknown.
func (t *producerTable) markUsed(id int64) *producer {
	slot, isKnown := t.slotsByID[id]
	if isKnown {
		t.unlinkSlot(slot)
	} else {
		slot = t.allocateSlot()
		t.slots[slot], t.slotsByID[id] = producer{id: id}, slot
	}
	state, sentinel := &t.slots[slot], &t.slots[sentinelSlot]
	state.older, state.newer = sentinel.older, sentinelSlot
	t.slots[state.older].newer, sentinel.older = slot, slot
	return state
}

func (t *producerTable) allocateSlot() int32 {
	if lastIndex := len(t.freeSlots) - 1; lastIndex >= 0 {
		slot := t.freeSlots[lastIndex]
		t.freeSlots = t.freeSlots[:lastIndex]
		return slot
	}
	if t.slots == nil {
		t.slots, t.slotsByID = []producer{sentinelSlot: {}}, make(map[int64]int32)
	}
	t.slots = append(t.slots, producer{})
	return int32(len(t.slots) - 1)
}

func (t *producerTable) unlinkSlot(slot int32) {
	older, newer := t.slots[slot].older, t.slots[slot].newer
	t.slots[older].newer, t.slots[newer].older = newer, older
}

func (t *producerTable) hasExpired(nowMillis int64) bool {
	oldest := t.getOldestSlot()
	return oldest != sentinelSlot && nowMillis-t.slots[oldest].lastAppendMillis > producerIdleTimeout.Milliseconds()
}

func (t *producerTable) evictExpired(nowMillis int64, isPinned func(producerID int64) bool) {
	// The idle state of a producer must not outlast its slot.
	if t.hasExpired(nowMillis) || t.idle.hasExpired(nowMillis) {
		t.evictIdleProducers(nowMillis - producerIdleTimeout.Milliseconds() - 1)
	}
	for t.hasExpired(nowMillis) {
		t.evictOldestUnlessPinned(isPinned, nowMillis)
	}
}

func (t *producerTable) evictOldest() {
	slot := t.getOldestSlot()
	t.unlinkSlot(slot)
	t.freeSlots = append(t.freeSlots, slot)
	if t.isUpgraded {
		t.evicted.add(t.slots[slot].id, anySequence)
	} else {
		t.highestEvictedID = max(t.highestEvictedID, t.slots[slot].id)
	}
	delete(t.slotsByID, t.slots[slot].id)
	if len(t.slotsByID) == 0 {
		t.slots, t.slotsByID, t.freeSlots = nil, nil, nil // frees the memory
	}
}

// getOldestSlot returns the least recently used producer, or sentinelSlot.
func (l *producerList) getOldestSlot() int32 {
	if l.slots == nil {
		return sentinelSlot
	}
	return l.slots[sentinelSlot].newer
}

func (l *producerList) clone() producerList {
	cloned := *l
	cloned.slots = slices.Clone(l.slots)
	return cloned
}

// encode lists the producers from the least recently used on. It omits the slot
// numbers, which differ between replicas.
func (l *producerList) encode() []byte {
	encoded := binary.AppendVarint(nil, l.highestEvictedID)
	if l.isUpgraded {
		encoded = appendVarints(encoded, int64(l.generation), int64(len(l.evicted)))
		for _, fingerprint := range l.evicted {
			encoded = binary.LittleEndian.AppendUint32(encoded, fingerprint)
		}
	}
	for slot := l.getOldestSlot(); slot != sentinelSlot; slot = l.slots[slot].newer {
		state := &l.slots[slot]
		encoded = append(appendVarints(encoded, state.id, int64(state.epoch), state.lastAppendMillis), state.batchCount)
		for _, recent := range state.batches[:state.batchCount] {
			encoded = appendVarints(encoded, recent.baseOffset, int64(recent.baseSequence), int64(recent.endSequence))
		}
		if l.isUpgraded {
			encoded = appendVarints(encoded, int64(state.generation))
		}
		if l.hasDigests {
			encoded = appendVarints(encoded, state.conflictMillis)
			for _, recent := range state.batches[:state.batchCount] {
				encoded = binary.LittleEndian.AppendUint32(encoded, uint32(recent.digest))
			}
		}
	}
	return encoded
}

func decodeProducers(encoded []byte, version uint32) (producerTable, error) {
	reader := codec.NewReader(encoded)
	table := newProducerTable(reader.ReadVarint())
	isUpgraded := version >= upgradedStateVersion
	table.hasDigests = version >= digestStateVersion
	if isUpgraded {
		table.enterGeneration(raft.Generation(reader.ReadVarint()))
		for count := reader.ReadVarint(); count > 0 && reader.Err() == nil; count-- {
			table.evicted = append(table.evicted, reader.ReadUint32())
		}
	}
	for reader.Len() > 0 {
		state := table.markUsed(reader.ReadVarint())
		state.epoch, state.lastAppendMillis, state.batchCount = int16(reader.ReadVarint()), reader.ReadVarint(), reader.ReadUint8()
		if state.batchCount < 1 || state.batchCount > recentBatchCount {
			return producerTable{}, fmt.Errorf("producer %d: expected 1 to %d batches, actual %d: %w",
				state.id, recentBatchCount, state.batchCount, codec.ErrMalformed)
		}
		for index := range state.batchCount {
			state.batches[index] = recentBatch{
				baseOffset: reader.ReadVarint(), baseSequence: int32(reader.ReadVarint()), endSequence: int32(reader.ReadVarint()),
			}
		}
		if isUpgraded {
			state.generation = raft.Generation(reader.ReadVarint())
		}
		if table.hasDigests {
			state.conflictMillis = reader.ReadVarint()
			for index := range state.batchCount {
				state.batches[index].digest = recordbatch.Digest(reader.ReadUint32())
			}
		}
	}
	return table, reader.Finish()
}
