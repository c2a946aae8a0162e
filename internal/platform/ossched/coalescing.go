package ossched

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// coalescingInterval is the minimum time between two wake-ups of a loop that coalesces them.
	coalescingInterval = time.Millisecond
	// Coalescing starts and stops at these mean times for which a thread waits for a
	// core. journal/wake-up-coalescing.md has the measurements behind them.
	startCoalescingDelay = 200 * time.Microsecond
	stopCoalescingDelay  = 110 * time.Microsecond
	// It also applies during a batch pause of this length, which needs many requests and a nearly saturated machine.
	minLongPause = sched.MaxBatchInterval * 2 / 3
	// A sample needs both its interval and its wake-ups, so an idle loop takes few.
	minSampleInterval    = 200 * time.Millisecond
	minSampleWakeUpCount = 100
)

// coalescer makes a loop wake up less often while the process is short of CPU time. Each
// wake-up causes system calls and wakes other threads, here and on peers, so larger batches
// then save more time than their tasks wait. With free cores they would only add latency.
type coalescer struct {
	isActive atomic.Bool

	// The loop's goroutine owns these fields.
	wokeAt, sampledAt time.Time
	longPauseEnd      time.Time
	wakeUpCount       int

	// sampleMutex is held by the goroutine that takes a sample.
	sampleMutex   sync.Mutex
	lastSample    runQueueSample
	batchInterval batchInterval
}

// runQueueSample is the total wait of the process's threads for a core.
type runQueueSample struct {
	waitTime  time.Duration
	waitCount int64
}

// getPause returns how long a loop that has run out of tasks should ignore new ones.
func (c *coalescer) getPause() time.Duration {
	if !c.isActive.Load() && !c.wokeAt.Before(c.longPauseEnd) {
		return 0
	}
	return coalescingInterval - time.Since(c.wokeAt)
}

func (c *coalescer) recordWakeUp() {
	c.wokeAt = time.Now()
	c.wakeUpCount++
	if c.wakeUpCount >= minSampleWakeUpCount && c.wokeAt.Sub(c.sampledAt) >= minSampleInterval && c.sampleMutex.TryLock() {
		c.sampledAt, c.wakeUpCount = c.wokeAt, 0
		go func() {
			defer c.sampleMutex.Unlock()
			c.addSample(readRunQueueSample())
			c.batchInterval.addSample(readCPUSample())
		}()
	}
}

func (c *coalescer) addSample(sample runQueueSample) {
	waitTime, waitCount := sample.waitTime-c.lastSample.waitTime, sample.waitCount-c.lastSample.waitCount
	c.lastSample = sample
	threshold := startCoalescingDelay
	if c.isActive.Load() {
		threshold = stopCoalescingDelay
	}
	c.isActive.Store(waitCount > 0 && waitTime/time.Duration(waitCount) >= threshold)
}

// readRunQueueSample returns zero on a system without Linux's scheduler statistics.
func readRunQueueSample() (sample runQueueSample) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			sample.waitTime += time.Duration(statistics.WaitingNanoseconds)
			sample.waitCount += int64(statistics.RunTimeslices)
		}
	}
	return sample
}
