package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

const testTimeout = time.Minute

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startLoop(t *testing.T) *Loop {
	loop, err := New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Errorf("no value within %s", testTimeout)
	}
	return value
}

// Each goroutine waits for its task, so posts race with the loop's decision to wait.
func TestNoPostOrTimerIsLostWhileTheLoopStartsToWait(t *testing.T) {
	const goroutineCount, taskCount = 2, 2000
	loop, runCount := startLoop(t), 0
	var posting sync.WaitGroup
	for range goroutineCount {
		posting.Go(func() {
			finished := make(chan bool, 1)
			task := func() { runCount++; finished <- true }
			for index := range taskCount {
				if index%2 == 0 {
					loop.Post(task)
				} else {
					loop.PostAfter(time.Duration(index%50)*time.Microsecond, task)
				}
				if !receiveValue(t, finished) {
					return
				}
			}
		})
	}
	posting.Wait()
	require.Equal(t, goroutineCount*taskCount, runCount)
}

func TestTimersRunInOrderUnlessStopped(t *testing.T) {
	loop, delays := startLoop(t), make(chan time.Duration, 3)
	loop.Post(func() {
		startTime := time.Now()
		startTimer := func(delay time.Duration, task func()) *timer {
			started := &timer{loop: loop, task: func() { delays <- min(delay, time.Since(startTime)); task() }}
			started.start(startTime.Add(delay))
			return started
		}
		startTimer(2*time.Millisecond, func() {})
		expired := startTimer(time.Millisecond+1, func() {})
		startTimer(time.Millisecond, expired.Stop)
	})
	require.Equal(t, time.Millisecond, receiveValue(t, delays))
	require.Equal(t, 2*time.Millisecond, receiveValue(t, delays))
}

func TestCloseRunsQueuedTasksAndDropsLaterOnes(t *testing.T) {
	loop, runCount := startLoop(t), 0
	for range 100 {
		loop.Post(func() { runCount++ })
	}
	loop.PostAfter(time.Hour, func() { runCount++ })
	loop.Close()
	loop.Post(func() { runCount++ })
	require.Equal(t, 100, runCount)
	require.Empty(t, loop.tasks)
}

func TestCoroutineSeesEveryWakeOnAndOffTheLoop(t *testing.T) {
	const stepCount = 3000
	requests, responses := make(chan int, 1), make(chan int, 1)
	coroutine := startLoop(t).Go(func(c *Coroutine) {
		answerRequest := func() {
			for len(requests) == 0 {
				c.SuspendUntil(time.Now().Add(time.Hour))
			}
			responses <- <-requests
		}
		for step := range stepCount {
			c.Process(step%3*minOffloadBytes/2, answerRequest)
		}
	})
	for step := range stepCount {
		requests <- step
		coroutine.Wake()
		require.Equal(t, step, receiveValue(t, responses))
	}
	coroutine.executor.getLoop().Close()
	require.Zero(t, coroutine.executor.getLoop().timers.Len())
}

func TestLoopRunsWhileACoroutineIsOffloadedOrYields(t *testing.T) {
	loop, unblocked, finished := startLoop(t), make(chan bool, 1), make(chan bool, 1)
	loop.Go(func(c *Coroutine) {
		loop.Post(func() { unblocked <- true })
		c.Offload(func() { <-unblocked })
		hasExpired := false
		loop.PostAfter(time.Millisecond, func() { hasExpired = true })
		for !hasExpired {
			c.Yield()
		}
		finished <- true
	})
	require.True(t, receiveValue(t, finished))
}

// A timer of the runtime would wake its monitor thread, so the test starts none.
func TestOffloadedComputationDoesNotStarveTheLoopOnOneCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	loop, result := startLoop(t), make(chan bool, 1)
	loop.Go(func(c *Coroutine) {
		c.SuspendUntil(time.Now().Add(50 * time.Millisecond)) // the monitor thread goes to sleep
		var hasExpired atomic.Bool
		loop.PostAfter(time.Millisecond, func() { hasExpired.Store(true) })
		c.Offload(func() {
			isDone := false
			for deadline := time.Now().Add(testTimeout / 4); !isDone && time.Now().Before(deadline); {
				isDone = hasExpired.Load()
			}
			result <- isDone
		})
	})
	require.True(t, <-result)
}
