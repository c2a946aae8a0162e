package ossched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoalescingFollowsRunQueueDelay(t *testing.T) {
	var c coalescer
	observeDelay := func(delay time.Duration) bool {
		c.addSample(runQueueSample{c.lastSample.waitTime + 1000*delay, c.lastSample.waitCount + 1000})
		return c.isActive.Load()
	}
	require.False(t, observeDelay(150*time.Microsecond))
	require.Zero(t, c.getPause())
	require.True(t, observeDelay(300*time.Microsecond))
	require.True(t, observeDelay(150*time.Microsecond))
	require.False(t, observeDelay(50*time.Microsecond))

	require.True(t, observeDelay(time.Millisecond))
	c.addSample(runQueueSample{})
	require.False(t, c.isActive.Load(), "missing statistics must end coalescing")
}

func TestCoalescingLoopRunsEveryTask(t *testing.T) {
	loop := System{}.NewLoop()
	loop.coalescer.isActive.Store(true)
	results := make(chan int, 1)
	for expected := range 20 {
		loop.Post(func() { results <- expected })
		require.Equal(t, expected, <-results)
	}
	loop.Post(func() { results <- 0 })
	loop.Close()
	require.Len(t, results, 1)
}
