package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignalLeavesARemovedNodeItsShutdownTimeout(t *testing.T) {
	const removalGrace, shutdownTimeout = 30 * time.Second, 8 * time.Second
	for signalDelay, expected := range map[time.Duration]time.Duration{time.Second: 9 * time.Second, 25 * time.Second: removalGrace, time.Hour: removalGrace} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), signalDelay)
			defer cancel()
			graceCtx, cancelGrace := newGraceContext(ctx, removalGrace, shutdownTimeout)
			defer cancelGrace()
			<-graceCtx.Done()
			require.Equal(t, expected, time.Since(startTime), "signal after %v", signalDelay)
		})
	}
}
