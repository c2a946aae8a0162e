// Package wakeup lets goroutines wait for a notification or a delay, until a context ends.
package wakeup

import (
	"context"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// Sleep waits for delay and reports whether it passed before ctx ended.
func Sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// WaitForTick is Sleep with the delay of sched.GetAlignedDelay, for periodic work.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, sched.GetAlignedDelay(time.Now(), interval))
}

// Signal wakes one goroutine, now or at its next Wait. Notifications coalesce.
type Signal chan struct{}

// NewSignal returns a Signal without a notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Clear discards a notification that no Wait has received.
func (s Signal) Clear() {
	select {
	case <-s:
	default:
	}
}

// Wait reports whether a notification arrived before ctx ended.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}
