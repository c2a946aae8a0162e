package wire

import (
	"sync/atomic"
	"time"
)

const (
	// TickInterval separates the calls of the methods that check for timeouts.
	TickInterval = 200 * time.Millisecond
	// ProgressBytes is how much a client must transfer to restart its stall timeout.
	// A threshold of one byte would let a slow client hold memory indefinitely.
	ProgressBytes = 256 << 10
)

// stopwatch measures a wait in ticks. Unlike a socket deadline it
// costs one store per use, its limit can change during the wait, and it does not
// advance while the process is paused. It is safe for concurrent use.
type stopwatch struct {
	// tickCount is 0 while stopped, and otherwise 1 more than the ticks since restart.
	tickCount atomic.Int32
}

func (w *stopwatch) restart() { w.tickCount.Store(1) }
func (w *stopwatch) stop()    { w.tickCount.Store(0) }

func (w *stopwatch) isRunning() bool { return w.tickCount.Load() > 0 }

// advance counts one tick and returns a lower bound of the time since restart.
func (w *stopwatch) advance() time.Duration {
	tickCount := w.tickCount.Load()
	if tickCount == 0 || !w.tickCount.CompareAndSwap(tickCount, tickCount+1) {
		return 0
	}
	return time.Duration(tickCount-1) * TickInterval
}

// getElapsedTime returns the last result of advance, or 0 if there was none since restart.
func (w *stopwatch) getElapsedTime() time.Duration {
	return time.Duration(max(w.tickCount.Load()-2, 0)) * TickInterval
}
