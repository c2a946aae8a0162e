package chunkcache

import (
	"context"
	"fmt"
	"sync"
)

// Miss is the error of a read whose range is being loaded. It is safe for concurrent use.
type Miss struct {
	requested chunkRange
	// chunks are those of requested, once the miss has reserved them. Cache.mutex guards them.
	chunks []*chunk

	loaded chan struct{}
	mutex  sync.Mutex
	// callbacks is nil after loaded was closed.
	callbacks []func()
}

func (m *Miss) Error() string {
	return fmt.Sprintf("chunks %d to %d of %q are being loaded", m.requested.firstIndex, m.requested.lastIndex, m.requested.object.Key)
}

// IsFinished reports whether the load has succeeded or failed, so that the read is worth repeating.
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

// RepeatRead calls read until its error has no Miss, or ctx ends. It blocks
// for the event loop, so it is only for goroutines outside the core.
func RepeatRead(ctx context.Context, read func() error) error {
	for {
		err := read()
		miss := GetMiss(err)
		if miss == nil {
			return err
		}
		select {
		case <-miss.loaded:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
