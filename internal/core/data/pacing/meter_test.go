package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterComparesWithWindowsWithoutBulkTransfers(t *testing.T) {
	var meter Meter
	now := time.Unix(1, 0)
	runWindows := func(count int, latency time.Duration, hasBulkTransfer bool) (delaysAppends bool) {
		for range count {
			now = now.Add(latencyWindow)
			meter.RecordAppend(now.Add(-latency), now)
			delaysAppends = hasBulkTransfer && meter.ObserveBulkTransfer(now)
		}
		return delaysAppends
	}
	runWindows(10, 10*time.Millisecond, false)
	runWindows(1, time.Second, false)
	require.False(t, runWindows(10, 11*time.Millisecond, true))
	require.True(t, runWindows(600, 13*time.Millisecond, true), "neither one stall nor a transfer of a minute may hide a slowdown")
	require.False(t, meter.ObserveBulkTransfer(now.Add(time.Second)), "a node without appends delays none")

	runWindows(100, 20*time.Millisecond, false)
	require.False(t, runWindows(2, 21*time.Millisecond, true))
	require.True(t, runWindows(2, 40*time.Millisecond, true))
	require.False(t, runWindows(36_000, 40*time.Millisecond, true), "the baseline must follow the load within an hour")
}

func TestMeterThatStartsDuringATransferToleratesNoise(t *testing.T) {
	var meter Meter
	now := time.Unix(1, 0)
	runWindow := func(latency time.Duration) (delaysAppends bool) {
		now = now.Add(latencyWindow)
		meter.RecordAppend(now.Add(-latency), now)
		return meter.ObserveBulkTransfer(now)
	}
	for range 200 {
		for _, latency := range []time.Duration{10 * time.Millisecond, 9 * time.Millisecond, 11 * time.Millisecond} {
			require.False(t, runWindow(latency))
		}
	}
	runWindow(12 * time.Millisecond)
	require.True(t, runWindow(12*time.Millisecond))
}
