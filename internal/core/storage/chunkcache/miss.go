package chunkcache

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/gammazero/deque"
)

// Miss is the error of a read whose range is being loaded. It is safe for concurrent use.
type Miss struct {
	requested chunkRange
	// chunks are those of requested, once the miss has reserved them. Cache.mutex guards them, requestedAt and
	// requested.lastIndex, which grows with the reads that share the miss until then.
	chunks      []*chunk
	requestedAt time.Time

	loaded chan struct{}
	mutex  sync.Mutex
	// callbacks is nil after loaded was closed.
	callbacks []func()
}

func (m *Miss) Error() string {
	return fmt.Sprintf("the chunks from %d on of %q are being loaded", m.requested.firstIndex, m.requested.object.Key)
}

// IsFinished reports whether the load has succeeded, failed or timed out, so that the read is worth repeating.
func (m *Miss) IsFinished() bool {
	select {
	case <-m.loaded:
		return true
	default:
		return false
	}
}

// Notify calls callback once IsFinished holds, on the event loop or before it returns. callback must not block.
func (m *Miss) Notify(callback func()) {
	m.mutex.Lock()
	isFinished := m.IsFinished()
	if !isFinished {
		m.callbacks = append(m.callbacks, callback)
	}
	if m.mutex.Unlock(); isFinished {
		callback()
	}
}

func (m *Miss) finish() {
	m.mutex.Lock()
	callbacks := m.callbacks
	m.callbacks = nil
	close(m.loaded)
	m.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// RepeatReads calls read for each index below count, and again after each Miss in its error, until ctx ends.
// All loads thus overlap. It blocks for the event loop, so it is only for goroutines outside the core.
func RepeatReads(ctx context.Context, count int, read func(index int) error) {
	type pendingRead struct {
		index int
		miss  *Miss
	}
	var pending deque.Deque[pendingRead]
	attemptRead := func(index int) {
		if miss := GetMiss(read(index)); miss != nil {
			pending.PushBack(pendingRead{index, miss})
		}
	}
	for index := range count {
		attemptRead(index)
	}
	for pending.Len() > 0 {
		oldest := pending.PopFront() // loads start in this order too
		select {
		case <-oldest.miss.loaded:
			attemptRead(oldest.index)
		case <-ctx.Done():
			return
		}
	}
}
