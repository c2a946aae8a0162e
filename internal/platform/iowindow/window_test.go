package iowindow

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// testDevice serves requests one at a time, and adds a latency that they can overlap.
type testDevice struct {
	bytesPerSecond int64
	latency        time.Duration

	mutex                       sync.Mutex
	idleAt                      time.Time
	queuedBytes, maxQueuedBytes int64
	totalBytes                  int64
}

func (d *testDevice) transferBytes(sizeBytes int64) {
	d.mutex.Lock()
	d.queuedBytes += sizeBytes
	d.maxQueuedBytes = max(d.maxQueuedBytes, d.queuedBytes)
	delay := max(time.Until(d.idleAt), 0) + time.Duration(sizeBytes*int64(time.Second)/d.bytesPerSecond)
	d.idleAt = time.Now().Add(delay)
	delay += d.latency
	d.mutex.Unlock()

	time.Sleep(delay)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queuedBytes -= sizeBytes
	d.totalBytes += sizeBytes
}

func (d *testDevice) setLatency(latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.latency = latency
}

// runWriters lets 8 goroutines transfer writerBytes each, in requests of 1 MiB. It returns their rate.
func runWriters(window *Window, device *testDevice, writerBytes int64) (bytesPerSecond float64) {
	var writers sync.WaitGroup
	startTime := time.Now()
	device.mutex.Lock()
	device.maxQueuedBytes, device.totalBytes = 0, 0
	device.mutex.Unlock()
	for range 8 {
		writers.Go(func() {
			for remainingBytes := writerBytes; remainingBytes > 0; {
				window.RunStep(min(remainingBytes, 1<<20), func(grantedBytes int64) {
					device.transferBytes(grantedBytes)
					remainingBytes -= grantedBytes
				})
			}
		})
	}
	writers.Wait()
	return float64(8*writerBytes) / time.Since(startTime).Seconds()
}

func TestBurstsReachTheDeviceOneUnitAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, device := New(), &testDevice{bytesPerSecond: 1e9}
		for range 100 {
			runWriters(window, device, 1<<20)
			require.EqualValues(t, UnitBytes, device.maxQueuedBytes)
			require.EqualValues(t, 8<<20, device.totalBytes)
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestWindowGrowsForASustainedDemandAndShrinksAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, device := New(), &testDevice{bytesPerSecond: 1e9, latency: 5 * time.Millisecond}
		require.Greater(t, runWriters(window, device, 16<<20), 167e6, "a start at the smallest window")
		require.Greater(t, runWriters(window, device, 512<<20), 900e6)
		require.LessOrEqual(t, device.maxQueuedBytes, int64(maxLimitBytes))

		time.Sleep(time.Minute)
		runWriters(window, device, UnitBytes)
		require.EqualValues(t, UnitBytes, device.maxQueuedBytes)
	})
}

func TestHungStepDelaysOthersOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, resume := New(), make(chan struct{})
		defer close(resume)
		go window.RunStep(UnitBytes, func(int64) { <-resume })
		synctest.Wait()
		for _, expectedDelay := range []time.Duration{stepTimeout, 0, 0} {
			startTime := time.Now()
			window.RunStep(UnitBytes, func(int64) {})
			require.Equal(t, expectedDelay, time.Since(startTime))
			time.Sleep(time.Second)
		}
	})
}

func TestStepsStartInTheOrderOfTheirArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, order := New(), make(chan int, 5)
		window.RunStep(UnitBytes, func(int64) {
			for index := range cap(order) {
				go window.RunStep(UnitBytes, func(int64) { order <- index })
				synctest.Wait()
			}
		})
		for expected := range cap(order) {
			require.Equal(t, expected, <-order)
		}
	})
}

// startCommits runs a commit of three small requests every millisecond. stop returns their mean time since measure.
func startCommits(window *Window, device *testDevice) (measure func(), stop func() time.Duration) {
	var isStopped atomic.Bool
	var totalTime, count atomic.Int64
	var committer sync.WaitGroup
	committer.Go(func() {
		for !isStopped.Load() {
			startTime := time.Now()
			for range 3 {
				device.transferBytes(4 << 10)
			}
			window.RecordCommit(time.Since(startTime))
			totalTime.Add(int64(time.Since(startTime)))
			count.Add(1)
			time.Sleep(time.Millisecond)
		}
	})
	return func() { totalTime.Store(0); count.Store(0) }, func() time.Duration {
		isStopped.Store(true)
		committer.Wait()
		return time.Duration(totalTime.Load() / count.Load())
	}
}

func TestSaturatedDeviceKeepsItsRateWithShortCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, device := New(), &testDevice{bytesPerSecond: 150e6}
		measure, stop := startCommits(window, device)
		time.Sleep(time.Second)
		measure()
		require.Greater(t, runWriters(window, device, 150<<20), 145e6)
		require.True(t, window.IsCongested())
		require.Less(t, stop(), 8*time.Millisecond, "8 MiB at the device would take 168 ms")
	})
}

func TestCongestedWindowGrowsWhileThatRaisesTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, device := New(), &testDevice{bytesPerSecond: 2e9}
		_, stop := startCommits(window, device)
		defer stop()
		time.Sleep(time.Second)
		device.setLatency(8 * time.Millisecond)
		require.Greater(t, runWriters(window, device, 150<<20), 167e6)
		require.True(t, window.IsCongested())
	})
}

// Another process keeps 2 MiB at the device, so the window gets only its share of the queue.
func TestExpeditedWindowTakesItsRateFromOthersAndReturnsItAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, device := New(), &testDevice{bytesPerSecond: 300e6}
		_, stop := startCommits(window, device)
		defer stop()
		time.Sleep(time.Second)
		require.False(t, window.HasSlowCommits())
		var isExpedited, isStopped atomic.Bool
		var other sync.WaitGroup
		defer other.Wait()
		defer isStopped.Store(true)
		other.Go(func() {
			for !isStopped.Load() {
				if device.transferBytes(2 << 20); isExpedited.Load() {
					window.Expedite()
				}
			}
		})
		require.Less(t, runWriters(window, device, 100<<20), 167e6)
		require.True(t, window.HasSlowCommits())

		isExpedited.Store(true)
		require.Greater(t, runWriters(window, device, 200<<20), 200e6)

		isExpedited.Store(false)
		runWriters(window, device, 50<<20)
		require.Less(t, runWriters(window, device, 50<<20), 167e6)
	})
}

func TestFastDeviceNeedsNoProbesToReachItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &testDevice{bytesPerSecond: 4e9, latency: 200 * time.Microsecond}
		require.Greater(t, runWriters(New(), device, 1<<30), 3.7e9)
	})
}

func TestReadsBypassTheWindowOnlyWhileNothingCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readBytes = 4 * UnitBytes
		window := New()
		requireGrantedBytes := func(expectedBytes int64, state string) {
			window.RunReadStep(readBytes, func(grantedBytes int64) { require.Equal(t, expectedBytes, grantedBytes, state) })
		}
		time.Sleep(commitIdleTime)
		requireGrantedBytes(readBytes, "before the first commit")
		window.RunStep(readBytes, func(grantedBytes int64) { require.EqualValues(t, UnitBytes, grantedBytes, "a write") })

		window.BeginCommit()
		requireGrantedBytes(UnitBytes, "at the start of a commit")
		time.Sleep(time.Minute)
		requireGrantedBytes(UnitBytes, "during a stalled commit")
		window.EndCommit()
		time.Sleep(commitIdleTime - time.Nanosecond)
		requireGrantedBytes(UnitBytes, "within commitIdleTime")
		time.Sleep(time.Nanosecond)
		requireGrantedBytes(readBytes, "after commitIdleTime")

		window.BeginCommit()
		window.EndCommit()
		window.RecordCommit(50 * time.Millisecond)
		time.Sleep(commitIdleTime)
		requireGrantedBytes(UnitBytes, "after a slow commit")
		time.Sleep(congestionHoldTime)
		requireGrantedBytes(readBytes, "after congestionHoldTime")
	})
}

func TestOnlyTheWritesOfAnOverdueCopyExceedTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := New()
		getGrantedBytes := func(runStep func(int64, func(int64))) (sizeBytes int64) {
			runStep(maxLimitBytes, func(grantedBytes int64) { sizeBytes = grantedBytes })
			return sizeBytes
		}
		require.EqualValues(t, UnitBytes, getGrantedBytes(window.RunCopyStep))
		window.Expedite()
		require.EqualValues(t, expeditedStepBytes, getGrantedBytes(window.RunCopyStep))
		require.EqualValues(t, UnitBytes, getGrantedBytes(window.RunStep))
		time.Sleep(expediteTime)
		require.EqualValues(t, UnitBytes, getGrantedBytes(window.RunCopyStep))
	})
}
