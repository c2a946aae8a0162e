package replica

import "time"

const (
	latencyWindow = 100 * time.Millisecond
	// A window is slow if its mean exceeds the baseline by maxSlowdownFraction and by minSlowdown.
	maxSlowdownFraction = 0.15
	minSlowdown         = 500 * time.Microsecond
	// baselineWindowCount is the time constant of the baseline's moving average.
	baselineWindowCount = 20
)

// latencyMeter tells whether copies delay the proposals of this node's clients. It
// compares each window with a baseline from the windows in which the node copied nothing.
type latencyMeter struct {
	baseline time.Duration // zero before the first window without copies
	isSlow   bool          // the last complete window

	windowEnd    time.Time
	totalLatency time.Duration
	sampleCount  int
	isCopying    bool
}

func (m *latencyMeter) addSample(startTime, now time.Time) {
	m.advanceWindow(now)
	m.totalLatency += now.Sub(startTime)
	m.sampleCount++
}

func (m *latencyMeter) advanceWindow(now time.Time) {
	if now.Before(m.windowEnd) {
		return
	}
	next := latencyMeter{baseline: m.baseline, windowEnd: now.Add(latencyWindow)}
	if m.sampleCount > 0 {
		slowdown := m.totalLatency/time.Duration(m.sampleCount) - m.baseline
		switch {
		case m.isCopying:
			next.isSlow = slowdown > max(minSlowdown, time.Duration(maxSlowdownFraction*float64(m.baseline)))
		case m.baseline == 0:
			next.baseline = slowdown
		default:
			// The bound keeps a single stall, such as an election, from hiding later slowdowns.
			next.baseline += min(slowdown, m.baseline) / baselineWindowCount
		}
	}
	*m = next
}

// ObserveCopy records that the node sends or receives a copy, and reports whether
// proposals are slower than they were without copies.
func (h *Host) ObserveCopy() (delaysClients bool) {
	h.latency.advanceWindow(h.config.Loop.Now())
	h.latency.isCopying = true
	return h.latency.isSlow
}
