package fetchdelay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayFollowsTheMedianAppendAndTheNumberOfFetches(t *testing.T) {
	var p Policy
	recordAppends := func(median time.Duration) {
		for range 2000 {
			for _, latency := range []time.Duration{median / 10, median, 100 * median} {
				p.RecordAppend(latency)
			}
		}
	}
	getDelay := func() time.Duration {
		defer p.EndFetch()
		return p.StartFetch()
	}
	recordAppends(20 * time.Millisecond)
	for range minFetchCount - 1 {
		require.Zero(t, p.StartFetch())
	}
	require.Equal(t, minFetchCount*delayPerFetch, getDelay())
	for range 1000 {
		p.StartFetch()
	}
	require.InEpsilon(t, 20*time.Millisecond, getDelay(), 0.05)
	recordAppends(time.Second)
	require.Equal(t, maxDelay, getDelay())
	recordAppends(time.Millisecond)
	require.InEpsilon(t, time.Millisecond, getDelay(), 0.05)
}
