package pacing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterComparesWithWindowsAtTheReservedRate(t *testing.T) {
	var meter Meter
	now := time.Unix(1, 0)
	runWindows := func(count int, latency time.Duration, exceedsReservation bool) (delaysAppends bool) {
		for range count {
			now = now.Add(latencyWindow)
			meter.RecordAppend(1, latency, now)
			delaysAppends = meter.ObserveTransfer(exceedsReservation, now)
		}
		return delaysAppends
	}
	runWindows(10, 10*time.Millisecond, false)
	runWindows(1, time.Second, false)
	require.False(t, runWindows(10, 11*time.Millisecond, true))
	require.True(t, runWindows(600, 15*time.Millisecond, true), "neither one stall nor a transfer of a minute may hide a slowdown")
	require.False(t, meter.ObserveTransfer(true, now.Add(time.Second)), "a node without appends delays none")

	runWindows(100, 20*time.Millisecond, false)
	require.False(t, runWindows(2, 21*time.Millisecond, true))
	require.True(t, runWindows(2, 40*time.Millisecond, true))
	require.False(t, runWindows(20, 40*time.Millisecond, false), "the baseline must follow the load within 2 s")
}

func TestMeterThatStartsDuringATransferToleratesNoise(t *testing.T) {
	var meter Meter
	now := time.Unix(1, 0)
	runWindow := func(latency time.Duration) (delaysAppends bool) {
		now = now.Add(latencyWindow)
		meter.RecordAppend(1, latency, now)
		return meter.ObserveTransfer(true, now)
	}
	for range 200 {
		for _, latency := range []time.Duration{10 * time.Millisecond, 9 * time.Millisecond, 11 * time.Millisecond} {
			require.False(t, runWindow(latency))
		}
	}
	runWindow(14 * time.Millisecond)
	require.True(t, runWindow(14*time.Millisecond))
}

// The model is that of journal/background-transfers.md: the service time has 10% of noise,
// grows with the square of the transfer rate, and by 40% when the node gains leaderships.
func TestTransferUsesTheCapacityThatAppendsLeave(t *testing.T) {
	const reservedRate, doublingRate, windowCount = 250e6, 1400e6, 6000
	var meter Meter
	var limiter Limiter
	now, random := time.Unix(1, 0), rand.New(rand.NewPCG(1, 1))
	runWindow := func(slowdown float64) {
		now = now.Add(latencyWindow)
		meter.RecordAppend(1, time.Duration(slowdown*(1+0.1*random.NormFloat64())*float64(5*time.Millisecond)), now)
	}
	for range 50 {
		runWindow(1)
	}
	var meanRate, meanSlowdown float64
	for range windowCount {
		if limiter.IsAdjustmentDue(now) {
			limiter.AdjustRate(reservedRate, math.Inf(1), now)
		}
		load := limiter.bytesPerSecond / doublingRate
		slowdown := 1 + load*load
		runWindow(1.4 * slowdown)
		limiter.RecordTransfer(int64(limiter.bytesPerSecond*latencyWindow.Seconds()), meter.ObserveTransfer(limiter.ExceedsReservation(), now))
		meanRate += limiter.bytesPerSecond / windowCount
		meanSlowdown += slowdown / windowCount
	}
	require.Greater(t, meanRate, 2*reservedRate)
	require.Less(t, meanSlowdown, 1+maxSlowdownFraction)
}

func TestLoadIsTheByteRateTimesTheServiceTimeAndDecays(t *testing.T) {
	var meter Meter
	now := time.Unix(1, 0)
	for range 10_000 {
		now = now.Add(time.Millisecond)
		meter.RecordAppend(5000, 10*time.Millisecond, now)
	}
	require.InEpsilon(t, 50_000, meter.GetLoadBytes(now), 0.05)
	require.Less(t, meter.GetLoadBytes(now.Add(time.Minute)), int64(1000))
}
