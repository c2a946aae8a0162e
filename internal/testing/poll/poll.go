// Package poll waits in real time, for the test harnesses that drive real processes.
package poll

import (
	"context"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	minInterval = 5 * time.Millisecond
	maxInterval = 100 * time.Millisecond
)

// WaitUntil calls check until it returns nil, at intervals of a tenth of the elapsed
// time. If ctx ends first, the error wraps that of ctx and the last one of check.
func WaitUntil(ctx context.Context, check func() error) error {
	for startTime := time.Now(); ; {
		err := check()
		if err == nil {
			return nil
		}
		if !wakeup.Sleep(ctx, min(max(time.Since(startTime)/10, minInterval), maxInterval)) {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
