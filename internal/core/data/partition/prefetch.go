package partition

import (
	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

var _ statemachine.Prefetcher = (*Machine)(nil)

// PrefetchState implements statemachine.Prefetcher.
func (m *Machine) PrefetchState(depth int) {
	if depth == 0 {
		prefetch.Object(m)
		return
	}
	if m.log.Prefetch(depth - 1); depth == 1 {
		prefetch.Object(m.Reader)
	}
	switch slots := m.producers.slots; {
	case slots == nil:
	case depth == 1:
		prefetch.Object(&slots[sentinelSlot])
	case depth == 2:
		prefetch.Object(&slots[slots[sentinelSlot].older])
		prefetch.Object(&slots[slots[sentinelSlot].newer].lastAppendMillis)
	}
}

// PrefetchReader implements statemachine.Prefetcher.
func (m *Machine) PrefetchReader(depth int) {
	switch depth {
	case 0:
		prefetch.Range(m, 0, 1)
	case 1:
		prefetch.Object(m.Reader)
	default:
		m.Reader.log.PrefetchReader()
	}
}

// PrefetchCommand implements statemachine.Prefetcher.
func (m *Machine) PrefetchCommand(command []byte) {
	const batchPosition = commandHeaderBytes + producerOriginBytes + digestBytes
	if len(command) < batchPosition+recordbatch.HeaderBytes || commandKind(command[0]) != commandAppendInOrder {
		return
	}
	if slot, isKnown := m.producers.slotsByID[recordbatch.Header(command[batchPosition:]).GetProducerID()]; isKnown {
		prefetch.Object(&m.producers.slots[slot])
	}
}
