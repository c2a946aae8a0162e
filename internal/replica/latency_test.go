package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyMeterComparesWithWindowsWithoutCopies(t *testing.T) {
	var meter latencyMeter
	now := time.Unix(1, 0)
	runWindows := func(count int, latency time.Duration, isCopying bool) (isSlow bool) {
		for range count {
			meter.addSample(now.Add(-latency), now)
			meter.isCopying = isCopying
			now = now.Add(latencyWindow)
		}
		meter.advanceWindow(now)
		return meter.isSlow
	}
	require.False(t, runWindows(10, 10*time.Millisecond, false))
	require.False(t, runWindows(1, time.Second, false))
	require.False(t, runWindows(10, 11*time.Millisecond, true))
	require.True(t, runWindows(1000, 13*time.Millisecond, true), "neither one stall nor a long copy may raise the baseline")

	meter.advanceWindow(now.Add(latencyWindow))
	require.False(t, meter.isSlow, "a node without clients delays none")

	runWindows(100, 20*time.Millisecond, false)
	require.False(t, runWindows(1, 21*time.Millisecond, true))
}
