package pacing

import "time"

const (
	latencyWindow = 100 * time.Millisecond
	// A window is slow if its mean exceeds the baseline by maxSlowdownFraction and by minSlowdown.
	// Less than that is within the noise of a loaded machine.
	maxSlowdownFraction = 1.0 / 3
	minSlowdown         = 500 * time.Microsecond
	// averageWindowCount is the time constant of the moving averages.
	averageWindowCount = 10
)

// Meter tells whether background transfers delay a node's appends. It compares their service
// time with a baseline from the windows in which no transfer exceeded its reserved rate. A
// slowdown with another cause therefore becomes the baseline once all transfers have yielded.
// The zero value is ready for use. It is not safe for concurrent use.
type Meter struct {
	hasExcessTransfer bool // in the current window
	slowUntil         time.Time

	baseline     time.Duration // zero before the first window
	average      time.Duration // of all windows
	windowEnd    time.Time
	totalLatency time.Duration
	sampleCount  int

	// byteSeconds sums the size times the service time of the appends in the current window.
	byteSeconds float64
	loadBytes   float64 // the moving average of byteSeconds per second
}

// RecordAppend adds an append that has just committed.
func (m *Meter) RecordAppend(sizeBytes int, serviceTime time.Duration, now time.Time) {
	if !now.Before(m.windowEnd) {
		m.loadBytes, m.byteSeconds = m.computeLoad(now), 0
		m.finishWindow()
		m.windowEnd, m.totalLatency, m.sampleCount = now.Add(latencyWindow), 0, 0
	}
	m.totalLatency += serviceTime
	m.sampleCount++
	m.byteSeconds += float64(sizeBytes) * serviceTime.Seconds()
}

// GetLoadBytes returns the recent mean of the bytes between their admission and their commit, which is the
// rate of appends times their service time. It is high on a node that leads a hot partition or lacks capacity.
func (m *Meter) GetLoadBytes(now time.Time) int64 { return int64(m.computeLoad(now)) }

// computeLoad returns loadBytes, with the current window and the idle time after it if that window has ended.
func (m *Meter) computeLoad(now time.Time) float64 {
	if now.Before(m.windowEnd) {
		return m.loadBytes
	}
	const timeConstant = averageWindowCount * latencyWindow
	elapsed := now.Sub(m.windowEnd.Add(-latencyWindow))
	weight := float64(timeConstant) / (float64(timeConstant) + float64(elapsed))
	return weight*m.loadBytes + (1-weight)*m.byteSeconds/elapsed.Seconds()
}

// ObserveTransfer records a background transfer, and reports whether appends are slower than
// the baseline.
func (m *Meter) ObserveTransfer(exceedsReservation bool, now time.Time) (delaysAppends bool) {
	m.hasExcessTransfer = m.hasExcessTransfer || exceedsReservation
	return now.Before(m.slowUntil)
}

func (m *Meter) finishWindow() {
	hasExcessTransfer := m.hasExcessTransfer
	m.hasExcessTransfer, m.slowUntil = false, time.Time{}
	if m.sampleCount == 0 {
		return
	}
	mean := m.totalLatency / time.Duration(m.sampleCount)
	if m.baseline == 0 {
		// A node that starts with a transfer has no other window to compare with.
		m.baseline, m.average = mean, mean
	}
	m.average = updateAverage(m.average, mean)
	if mean-m.baseline > max(minSlowdown, time.Duration(maxSlowdownFraction*float64(m.baseline))) {
		// The next append finishes the next window, which may be late.
		m.slowUntil = m.windowEnd.Add(2 * latencyWindow)
	}
	if !hasExcessTransfer {
		m.baseline = updateAverage(m.baseline, mean)
	}
	// Following each fast window instead of the average would make all others look slow.
	m.baseline = min(m.baseline, m.average)
}

// updateAverage adds the mean of a window to a moving average. It counts as at most twice the
// average, so that a single stall, such as an election, does not hide later slowdowns.
func updateAverage(average, mean time.Duration) time.Duration {
	return average + min(mean-average, average)/averageWindowCount
}
