package partition

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	// Above maxIdleProducerCount, about 1/idleEvictionDivisor of them are evicted, chosen from the times of every idleSampleStride-th.
	maxIdleProducerCount = 1 << 18
	idleEvictionDivisor  = 8
	idleSampleStride     = 64
	// idleExpiryDelayMillis lets idle producers expire in batches, because each change copies their list.
	idleExpiryDelayMillis = 3_600_000
)

// idleProducer is a demoted producer. It has an eighth of the size, and tells new batches from repeated ones, but not their offsets.
type idleProducer struct {
	id, lastAppendMillis int64
	endSequence          int32
	epoch                int16
	generation           uint16
}

// idleProducers is immutable, so a copy is a snapshot. A producer that appends again has a slot too, which takes precedence.
type idleProducers struct {
	sorted                     []idleProducer // by id
	oldestMillis, newestMillis int64
}

func newIdleProducers(sorted []idleProducer) idleProducers {
	if len(sorted) == 0 {
		return idleProducers{}
	}
	p := idleProducers{sorted: sorted, oldestMillis: math.MaxInt64, newestMillis: math.MinInt64}
	for index := range sorted {
		p.oldestMillis, p.newestMillis = min(p.oldestMillis, sorted[index].lastAppendMillis), max(p.newestMillis, sorted[index].lastAppendMillis)
	}
	return p
}

func findIdleProducer(sorted []idleProducer, id int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(sorted, id, func(p idleProducer, id int64) int { return cmp.Compare(p.id, id) })
}

// findProducer returns the state of id without any recent batch, or nil.
func (p *idleProducers) findProducer(id int64) *producer {
	index, isFound := findIdleProducer(p.sorted, id)
	if !isFound {
		return nil
	}
	idle := &p.sorted[index]
	return &producer{id: id, epoch: idle.epoch, generation: raft.Generation(idle.generation), batches: [recentBatchCount]recentBatch{{endSequence: idle.endSequence}}}
}

// coversBatch reports whether the producer of batch had appended all its sequences before its demotion.
func (p *idleProducers) coversBatch(batch recordbatch.Header) bool {
	idle := p.findProducer(batch.GetProducerID())
	if idle == nil || idle.epoch != batch.GetProducerEpoch() {
		return false
	}
	endSequence := idle.batches[0].endSequence
	return isSequenceAhead(endSequence, batch.GetBaseSequence()) && !isSequenceAhead(batch.GetEndSequence(), endSequence)
}

// addProducers replaces the elements that have the ID of one of added, which it sorts.
func (p *idleProducers) addProducers(added []idleProducer) {
	slices.SortFunc(added, func(left, right idleProducer) int { return cmp.Compare(left.id, right.id) })
	merged, remaining := make([]idleProducer, 0, len(p.sorted)+len(added)), p.sorted
	for _, next := range added {
		index, isFound := findIdleProducer(remaining, next.id)
		if merged = append(append(merged, remaining[:index]...), next); isFound {
			index++
		}
		remaining = remaining[index:]
	}
	*p = newIdleProducers(append(merged, remaining...))
}

func (p *idleProducers) hasUnknownAppendTime() bool {
	return p.newestMillis == statemachine.UnknownMillis
}

func (p *idleProducers) setUnknownAppendTimes(nowMillis int64) {
	if p.hasUnknownAppendTime() {
		sorted := slices.Clone(p.sorted)
		for index := range sorted {
			sorted[index].lastAppendMillis = min(sorted[index].lastAppendMillis, nowMillis)
		}
		*p = newIdleProducers(sorted)
	}
}

func (p *idleProducers) hasExpired(nowMillis int64) bool {
	return len(p.sorted) > 0 && nowMillis-p.oldestMillis > producerIdleTimeout.Milliseconds()+idleExpiryDelayMillis
}

func (p *idleProducers) encode() (encoded []byte) {
	for _, idle := range p.sorted {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(idle.id))
		encoded = appendVarints(encoded, idle.lastAppendMillis, int64(idle.endSequence), int64(idle.epoch), int64(idle.generation))
	}
	return encoded
}

func decodeIdleProducers(encoded []byte) (idleProducers, error) {
	var sorted []idleProducer
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 && reader.Err() == nil {
		idle := idleProducer{
			id: int64(reader.ReadUint64()), lastAppendMillis: reader.ReadVarint(),
			endSequence: int32(reader.ReadVarint()), epoch: int16(reader.ReadVarint()), generation: uint16(reader.ReadVarint()),
		}
		if len(sorted) > 0 && idle.id <= sorted[len(sorted)-1].id {
			return idleProducers{}, fmt.Errorf("idle producer %d follows %d: %w", idle.id, sorted[len(sorted)-1].id, codec.ErrMalformed)
		}
		sorted = append(sorted, idle)
	}
	return newIdleProducers(slices.Clone(sorted)), reader.Finish()
}

// demoteOldest makes up to count of the least recently used producers idle, and frees the memory of their slots.
func (t *producerTable) demoteOldest(count int, isPinned func(producerID int64) bool) {
	previous := t.producerList
	t.slots, t.slotsByID, t.freeSlots = nil, nil, nil
	var demoted []idleProducer
	for slot := previous.getOldestSlot(); slot != sentinelSlot; slot = previous.slots[slot].newer {
		state := previous.slots[slot]
		if len(demoted) < count && !isPinned(state.id) {
			demoted = append(demoted, idleProducer{state.id, state.lastAppendMillis, state.batches[0].endSequence, state.epoch, uint16(state.generation)})
			continue
		}
		kept := t.markUsed(state.id)
		state.older, state.newer = kept.older, kept.newer
		*kept = state
	}
	if t.idle.addProducers(demoted); len(t.idle.sorted) > maxIdleProducerCount {
		var times []int64
		for sampled := range slices.Chunk(t.idle.sorted, idleSampleStride) {
			times = append(times, sampled[0].lastAppendMillis)
		}
		slices.Sort(times)
		t.evictIdleProducers(times[len(times)/idleEvictionDivisor])
	}
}

// evictIdleProducers evicts those whose last append was at or before limitMillis.
func (t *producerTable) evictIdleProducers(limitMillis int64) {
	if len(t.idle.sorted) == 0 || t.idle.oldestMillis > limitMillis {
		return
	}
	var kept []idleProducer
	for _, idle := range t.idle.sorted {
		if idle.lastAppendMillis > limitMillis {
			kept = append(kept, idle)
		} else if _, hasSlot := t.slotsByID[idle.id]; !hasSlot {
			t.evicted.add(idle.id, anySequence)
		}
	}
	t.idle = newIdleProducers(slices.Clone(kept))
}
