package ossched_test

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

// runWithQueue runs test under synctest, where time.Sleep only advances a fake
// clock and a goroutine that outlives Close fails the test.
func runWithQueue(t *testing.T, test func(*testing.T, sched.Queue)) {
	synctest.Test(t, func(t *testing.T) {
		queue := ossched.System{}.NewQueue("test")
		defer queue.Close()
		test(t, queue)
	})
}

func TestQueueRunsConcurrentPostsSeriallyAndInOrder(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue sched.Queue) {
		const goroutineCount, taskCount = 4, 1000
		var nextIndexes [goroutineCount]int
		var posting sync.WaitGroup
		inOrderCount := 0
		for goroutine := range goroutineCount {
			posting.Go(func() {
				for index := range taskCount {
					queue.Post(func() {
						if index == nextIndexes[goroutine] {
							inOrderCount++
						}
						nextIndexes[goroutine]++
					})
				}
			})
		}
		posting.Wait()
		synctest.Wait()
		require.Equal(t, goroutineCount*taskCount, inOrderCount)
	})
}

func TestCloseRunsQueuedTasksAndDropsLaterOnes(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue sched.Queue) {
		var actual []string
		queue.Post(func() {
			time.Sleep(time.Second)
			queue.Post(func() { actual = append(actual, "posted during Close") })
		})
		synctest.Wait()
		queue.Post(func() { actual = append(actual, "queued") })
		queue.PostAfter(time.Minute, func() { actual = append(actual, "timer") })
		queue.Close()
		require.Equal(t, []string{"queued"}, actual)

		queue.Post(func() { actual = append(actual, "posted after Close") })
		time.Sleep(time.Hour)
		require.Equal(t, []string{"queued"}, actual)
	})
}

func TestPostAfterRunsTaskAfterDelay(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue sched.Queue) {
		start, runTimes := queue.Now(), make(chan time.Time)
		queue.PostAfter(time.Minute, func() { runTimes <- queue.Now() })
		require.Equal(t, time.Minute, (<-runTimes).Sub(start))
	})
}

func TestStopCancelsTimerBeforeAndAfterItExpires(t *testing.T) {
	for _, stopDelay := range []time.Duration{time.Second, 2 * time.Minute} {
		runWithQueue(t, func(t *testing.T, queue sched.Queue) {
			queue.Post(func() {
				timer := queue.PostAfter(time.Minute, func() { t.Errorf("task ran despite Stop after %s", stopDelay) })
				time.Sleep(stopDelay)
				timer.Stop()
			})
			time.Sleep(time.Hour)
		})
	}
}

func TestAwaitReturnsOutcomeOfOperation(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue sched.Queue) {
		actual, err := sched.Await(t.Context(), queue, func(done func(int, error)) {
			queue.PostAfter(time.Minute, func() { done(7, io.EOF) })
		})
		require.Equal(t, 7, actual)
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestAwaitReturnsCauseOfContextAndLateOutcomeDoesNotBlockQueue(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue sched.Queue) {
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second, io.EOF)
		defer cancel()
		finished := make(chan struct{})
		actual, err := sched.Await(ctx, queue, func(done func(int, error)) {
			queue.PostAfter(time.Minute, func() {
				done(7, nil)
				close(finished)
			})
		})
		require.Zero(t, actual)
		require.ErrorIs(t, err, io.EOF)
		<-finished
	})
}

func TestIdleQueueEndsItsGoroutineAndStartsAnother(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue sched.Queue) {
		countWorkers := func() int {
			stacks := make([]byte, 1<<20)
			return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(".takeTasks("))
		}
		for expectedCount, runCount := 1, 0; expectedCount <= 2; expectedCount++ {
			queue.Post(func() { runCount++ })
			synctest.Wait()
			require.Equal(t, expectedCount, runCount)
			require.Equal(t, 1, countWorkers())
			time.Sleep(time.Minute)
			require.Zero(t, countWorkers())
		}
	})
}
