package ossched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
)

func TestBatchIntervalFollowsUtilization(t *testing.T) {
	var b batchInterval
	for _, step := range []struct {
		busyTime, spareTime float64
		expected            time.Duration
	}{
		{busyTime: 30, spareTime: 70},
		{busyTime: 55, spareTime: 45, expected: sched.MaxBatchInterval / 2},
		{busyTime: 100, expected: sched.MaxBatchInterval},
		{}, // missing statistics
	} {
		for range 20 {
			b.addSample(cpuSample{b.lastSample.busyTime + step.busyTime, b.lastSample.spareTime + step.spareTime})
		}
		require.InDelta(t, step.expected, b.get(), float64(time.Microsecond), "%+v", step)
	}
}

func TestOnlyALongPauseCoalescesWakeUps(t *testing.T) {
	loop := Loop{coalescer: new(coalescer)}
	loop.coalescer.batchInterval.nanos.Store(int64(sched.MaxBatchInterval))
	loop.coalescer.wokeAt = time.Now()
	require.Equal(t, time.Millisecond, loop.StartBatchPause(time.Millisecond))
	require.Zero(t, loop.coalescer.getPause())
	require.Equal(t, sched.MaxBatchInterval, loop.StartBatchPause(time.Hour))
	require.True(t, loop.coalescer.wokeAt.Before(loop.coalescer.longPauseEnd))
}
