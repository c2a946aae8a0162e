package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateFollowsClientLatency(t *testing.T) {
	const minRate, maxRate = 100.0 * (1 << 20), 1000.0 * (1 << 20)
	var p pacer
	now := time.Unix(1, 0)
	runIntervals := func(count int, linkRate float64, delaysClients bool) float64 {
		for range count {
			p.recordChunk(int64(min(p.bytesPerSecond, linkRate)*adjustmentInterval.Seconds()), delaysClients)
			now = now.Add(adjustmentInterval)
			p.adjustRate(minRate, maxRate, now)
		}
		return p.bytesPerSecond
	}
	require.Equal(t, minRate, runIntervals(1, maxRate, false))
	require.Equal(t, maxRate, runIntervals(20, maxRate, false))
	require.Less(t, runIntervals(1, maxRate, true), maxRate)
	require.Equal(t, minRate, runIntervals(10, maxRate, true))
	require.Less(t, runIntervals(50, minRate, false), 3*minRate, "a limit that is never reached must not keep growing")
}
