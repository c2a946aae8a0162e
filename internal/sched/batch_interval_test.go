package sched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalFollowsUtilization(t *testing.T) {
	var b batchInterval
	for _, step := range []struct {
		busyTime, spareTime float64
		expected            time.Duration
	}{
		{busyTime: 30, spareTime: 70},
		{busyTime: 55, spareTime: 45, expected: MaxBatchInterval / 2},
		{busyTime: 100, expected: MaxBatchInterval},
		{}, // missing statistics
	} {
		for range 20 {
			b.addSample(cpuSample{b.lastSample.busyTime + step.busyTime, b.lastSample.spareTime + step.spareTime})
		}
		require.InDelta(t, step.expected, b.get(), float64(time.Microsecond), "%+v", step)
	}
}
