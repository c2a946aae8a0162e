package compaction

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// yieldInterval is how long a thread that the kernel has queued behind a pass waits for its core.
const yieldInterval = 100 * time.Microsecond

// yielder offers the core of a pass to other threads. The kernel often wakes the event loop or the WAL's thread on that core
// although others are idle, and would let the pass finish a time slice of 3 ms first; see journal/compaction.md.
// Nil and the zero value never yield.
type yielder struct {
	clock       sched.Clock
	yieldThread func()
	nextAt      time.Time
	// deadline ends the yields of a step. On saturated cores each costs a time slice, which would starve the pass.
	deadline time.Time
}

func (y *yielder) yieldIfDue() {
	if y == nil || y.yieldThread == nil {
		return
	}
	if now := y.clock.Now(); !now.Before(y.nextAt) && now.Before(y.deadline) {
		y.yieldThread()
		y.nextAt = y.clock.Now().Add(yieldInterval)
	}
}
