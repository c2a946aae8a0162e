package tlsconn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcceptRateFollowsTheRunQueueWithinItsBounds(t *testing.T) {
	for _, processorCount := range []int{1, 4} {
		p := newAcceptPacer(processorCount)
		for _, step := range []struct {
			delay        time.Duration
			expectedRate int
		}{{0, 500}, {time.Second / 300, 100}, {time.Second, 50}, {time.Microsecond, 500}} {
			for range 100 {
				p.recordQueueDelay(step.delay)
			}
			require.InEpsilon(t, step.expectedRate*processorCount, float64(p.limiter.Limit()), 0.01, step.delay)
		}
	}
}
