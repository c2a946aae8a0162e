package partition

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	// slotIndexBytes is about the size of an element of producerTable.slotsByID.
	slotIndexBytes = 24
	// A producer is demoted for lack of memory only after minDemotionIdleTime, by which it has normally received its responses.
	minDemotionIdleTime = 10 * time.Second
	// A demotion copies the table, so it covers at least 1/minDemotionDivisor of that.
	minDemotionDivisor = 32
	// A table that has had a demotion keeps demotionWatermark of maxProducerCount slots.
	demotionWatermark = maxProducerCount / 5 * 4
	// keptFingerprintCount is the size of a trimmed evictionFilter.
	keptFingerprintCount = 1024
)

// ErrProducerMemory marks the first batch of a producer for which the leader has no memory.
var ErrProducerMemory = errcode.NewRetryable("producer_memory", "the leader's memory for the state of producers is full")

// ProducerMemory is the budget that the producers of all partitions of a node share. It belongs to the event loop.
// Apply only adds to it. A leader proposes demotions above half of MaxBytes, and refuses new producers above all of it.
type ProducerMemory struct {
	// MaxBytes is 0 for no limit.
	MaxBytes  int64
	UsedBytes int64
	// RefusalCount counts the batches that got ErrProducerMemory.
	RefusalCount uint64
}

// IsExhausted reports whether CheckCommand may refuse anything.
func (b *ProducerMemory) IsExhausted() bool { return b.exceedsFraction(1) }

func (b *ProducerMemory) exceedsFraction(fraction float64) bool {
	return b.MaxBytes > 0 && float64(b.UsedBytes) > fraction*float64(b.MaxBytes)
}

// demotion is the body of a commandDemoteProducers.
type demotion struct {
	Count int `cbor:"1,keyasint,omitempty"`
	// TrimsEvictions makes the evictionFilter act as a full one.
	TrimsEvictions bool `cbor:"2,keyasint,omitempty"`
}

// demotionState is the part of a producerList that only a commandDemoteProducers leads to.
type demotionState struct {
	// hasDemotions makes a table above maxProducerCount demote instead of evict.
	hasDemotions        bool
	hasTrimmedEvictions bool
	idle                idleProducers
}

type demotionDocument struct {
	HasTrimmedEvictions bool   `cbor:"1,keyasint,omitempty"`
	IdleProducers       []byte `cbor:"2,keyasint,omitempty"`
}

// encodeDemotions returns nil for the zero state.
func (s *demotionState) encodeDemotions() *demotionDocument {
	if !s.hasDemotions {
		return nil
	}
	return &demotionDocument{HasTrimmedEvictions: s.hasTrimmedEvictions, IdleProducers: s.idle.encode()}
}

func decodeDemotions(document *demotionDocument) (demotionState, error) {
	if document == nil {
		return demotionState{}, nil
	}
	idle, err := decodeIdleProducers(document.IdleProducers)
	return demotionState{hasDemotions: true, hasTrimmedEvictions: document.HasTrimmedEvictions, idle: idle}, err
}

func (t *producerTable) countBytes() int64 {
	return int64(cap(t.slots)*int(unsafe.Sizeof(producer{})) + len(t.slots)*slotIndexBytes +
		cap(t.idle.sorted)*int(unsafe.Sizeof(idleProducer{})) + cap(t.evicted)*4)
}

// setProducerBytes replaces the machine's part of the node's ProducerMemory.
func (m *Machine) setProducerBytes(sizeBytes int64) {
	if sizeBytes != m.producerBytes && !m.isDryRun() {
		atomic.AddInt64(&m.producerMemory.UsedBytes, sizeBytes-m.producerBytes) // several machines may apply at once
		m.producerBytes = sizeBytes
	}
}

// planDemotion returns a command or nil.
func (m *Machine) planDemotion(now time.Time) []byte {
	t := &m.producers
	var step demotion
	if m.producerMemory.exceedsFraction(0.5) && !now.IsZero() {
		limitMillis := now.Add(-minDemotionIdleTime).UnixMilli()
		for slot := t.getOldestSlot(); slot != sentinelSlot && t.slots[slot].lastAppendMillis < limitMillis; slot = t.slots[slot].newer {
			if !m.hasOpenTransaction(t.slots[slot].id) {
				step.Count++
			}
		}
		if step.Count*minDemotionDivisor < len(t.slotsByID)+len(t.idle.sorted)/8 {
			step.Count = 0
		}
		step.TrimsEvictions = m.producerMemory.exceedsFraction(0.75) && len(t.evicted) > 2*keptFingerprintCount
	}
	if step == (demotion{}) && (t.hasDemotions || len(t.slotsByID) <= demotionWatermark) {
		return nil
	}
	return encodeCommand(commandDemoteProducers, now, codec.Marshal(step))
}

func (m *Machine) applyDemotion(body []byte) error {
	step, err := codec.Unmarshal[demotion](body)
	if t := &m.producers; err == nil && t.isUpgraded {
		t.hasDemotions = true
		t.demoteOldest(step.Count, m.hasOpenTransaction)
		if step.TrimsEvictions && len(t.evicted) > keptFingerprintCount {
			t.evicted, t.hasTrimmedEvictions = slices.Clone(t.evicted[len(t.evicted)-keptFingerprintCount:]), true
		}
	}
	return err
}

// CheckCommand returns ErrProducerMemory if a leader must not propose command, because it has the first batch of a new producer.
func (m *Machine) CheckCommand(command []byte) error {
	const batchPosition = commandHeaderBytes + producerOriginBytes + digestBytes
	if !m.producerMemory.IsExhausted() || len(command) < batchPosition+recordbatch.HeaderBytes || commandKind(command[0]) != commandAppendInOrder {
		return nil
	}
	batch := recordbatch.Header(command[batchPosition:])
	if batch.GetBaseSequence() != 0 || m.producers.findProducer(batch.GetProducerID()) != nil {
		return nil
	}
	m.producerMemory.RefusalCount++
	return fmt.Errorf("%w (%d MiB); reuse producers, or give the nodes more memory", ErrProducerMemory, m.producerMemory.MaxBytes>>20)
}
