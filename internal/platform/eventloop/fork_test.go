package eventloop

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForkRunsEachPartOnceBeforeItReturns(t *testing.T) {
	loop := startLoop(t)
	for _, helperCount := range []int32{0, 4} {
		loop.fork.maxHelperCount.Store(helperCount)
		require.Equal(t, helperCount > 0, loop.CanFork())
		for partCount := 1; partCount < 200; partCount++ {
			runCounts, result := make([]int, partCount), make(chan []int)
			loop.Post(func() {
				loop.Fork(partCount, func(index int) { runCounts[index]++ })
				result <- runCounts
			})
			for _, runCount := range <-result {
				require.Equal(t, 1, runCount)
			}
		}
	}
}

func TestBusyStrandTakesPartsBetweenItsTasks(t *testing.T) {
	pool := startPool(t)
	pool.ActivateWorkers(1)
	strand := pool.ListStrands()[0]
	var isFinished atomic.Bool
	var repeat func()
	repeat = func() {
		if !isFinished.Load() {
			strand.Post(repeat)
		}
	}
	strand.Post(repeat)
	// No helper goroutine starts, and neither part can end before the other has started.
	var started, forking sync.WaitGroup
	started.Add(2)
	forking.Add(1)
	pool.GetMain().Post(func() {
		defer forking.Done()
		pool.GetMain().Fork(2, func(int) {
			started.Done()
			started.Wait()
		})
	})
	forking.Wait()
	isFinished.Store(true)
	require.Nil(t, pool.GetMain().fork.job.Load())
}
