package faulttest

import (
	"context"
	"fmt"
	"time"
)

const pollInterval = 100 * time.Millisecond

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// waitUntil polls check until it returns nil. If ctx ends first, it returns the last error.
func waitUntil(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if !sleepFor(ctx, pollInterval) {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
