package iowindow

import (
	"sync"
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
	d.mutex.Unlock()

	time.Sleep(delay + d.latency)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queuedBytes -= sizeBytes
	d.totalBytes += sizeBytes
}

// runWriters lets 8 goroutines transfer writerBytes each, in requests of 1 MiB. It returns their rate.
func runWriters(window *Window, device *testDevice, writerBytes int64) (bytesPerSecond float64) {
	var writers sync.WaitGroup
	startTime := time.Now()
	device.maxQueuedBytes, device.totalBytes = 0, 0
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
	return float64(device.totalBytes) / time.Since(startTime).Seconds()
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
