package pacing

import (
	"sync/atomic"
	"time"
)

const (
	latencyWindow = 100 * time.Millisecond
	// A window is slow if its mean exceeds the baseline by maxSlowdownFraction and by minSlowdown.
	maxSlowdownFraction = 0.15
	minSlowdown         = 500 * time.Microsecond
	// The time constants of the baseline's moving average. The second is for windows
	// with bulk transfers, so that the baseline follows the load even if transfers never end.
	baselineWindowCount     = 20
	bulkBaselineWindowCount = 6000
	// A window counts as exceeding the baseline by at most the baseline or maxBaselineStep.
	maxBaselineStep = 10 * time.Millisecond
)

// Meter tells whether bulk transfers delay a node's appends. It compares their latency with
// a baseline from the windows without such transfers. The zero value is ready for use.
type Meter struct {
	hasBulkTransfer atomic.Bool // in the current window
	slowUntil       atomic.Pointer[time.Time]

	baseline     time.Duration // zero before the first window
	average      time.Duration // of all windows
	windowEnd    time.Time
	totalLatency time.Duration
	sampleCount  int
}

// RecordAppend adds an append that has just committed. Only one goroutine may call it.
func (m *Meter) RecordAppend(startTime, now time.Time) {
	if !now.Before(m.windowEnd) {
		m.finishWindow()
		m.windowEnd, m.totalLatency, m.sampleCount = now.Add(latencyWindow), 0, 0
	}
	m.totalLatency += now.Sub(startTime)
	m.sampleCount++
}

// ObserveBulkTransfer records that the node sends or receives bulk data, and reports
// whether appends are slower for it. It is safe for concurrent use.
func (m *Meter) ObserveBulkTransfer(now time.Time) (delaysAppends bool) {
	m.hasBulkTransfer.Store(true)
	slowUntil := m.slowUntil.Load()
	return slowUntil != nil && now.Before(*slowUntil)
}

func (m *Meter) finishWindow() {
	hasBulkTransfer := m.hasBulkTransfer.Swap(false)
	m.slowUntil.Store(nil)
	if m.sampleCount == 0 {
		return
	}
	mean := m.totalLatency / time.Duration(m.sampleCount)
	if m.baseline == 0 {
		// A node that starts with a transfer has no other window to compare with.
		m.baseline, m.average = mean, mean
	}
	m.average = updateAverage(m.average, mean)
	if !hasBulkTransfer {
		m.baseline = updateAverage(m.baseline, mean)
		return
	}
	slowdown := mean - m.baseline
	if slowdown > max(minSlowdown, time.Duration(maxSlowdownFraction*float64(m.baseline))) {
		// The next append finishes the next window, which may be late.
		m.slowUntil.Store(new(m.windowEnd.Add(2 * latencyWindow)))
	}
	// Following each fast window instead of the average would make all others look slow.
	m.baseline = min(m.baseline+slowdown/bulkBaselineWindowCount, m.average)
}

// updateAverage adds the mean of a window to a moving average. Its bound keeps a single
// stall, such as an election, from hiding later slowdowns.
func updateAverage(average, mean time.Duration) time.Duration {
	return average + min(mean-average, max(average, maxBaselineStep))/baselineWindowCount
}
