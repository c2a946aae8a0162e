package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateFollowsAppendLatency(t *testing.T) {
	const minRate, maxRate = 100.0 * (1 << 20), 1000.0 * (1 << 20)
	var limiter Limiter
	now := time.Unix(1, 0)
	runIntervals := func(count int, linkRate float64, delaysAppends bool) float64 {
		for range count {
			limiter.RecordTransfer(int64(min(limiter.bytesPerSecond, linkRate)*adjustmentInterval.Seconds()), delaysAppends)
			now = now.Add(adjustmentInterval)
			limiter.AdjustRate(minRate, maxRate, now)
		}
		return limiter.bytesPerSecond
	}
	require.Equal(t, minRate, runIntervals(1, maxRate, false))
	require.Equal(t, maxRate, runIntervals(20, maxRate, false))
	require.Less(t, runIntervals(1, maxRate, true), maxRate)
	require.Equal(t, minRate, runIntervals(10, maxRate, true))
	require.Less(t, runIntervals(50, minRate, false), 3*minRate, "a limit that is never reached must not keep growing")
}
