package stall

import (
	"math"
	"time"
)

// A Score cannot compare busy nodes: their own passes count as stalls, and a longer pass than maxCountedLateness lowers it.
// They compare their delay instead, which is the mean lateness of a probe. It falls with each partition that a node hands
// over, so such a node keeps the part of its leaders that it can serve. journal/mass-handovers.md has the measurements.
const (
	// From minBacklogDelay, a node has a backlog.
	minBacklogDelay = 10 * time.Millisecond
	// minReportedDelay keeps a Delay that decides nothing out of the heartbeats.
	minReportedDelay = time.Millisecond
	// maxDelaySample keeps a single pause of any length below minBacklogDelay.
	maxDelaySample    = 300 * time.Millisecond
	delayTimeConstant = time.Second
	// A node with a backlog keeps a partition that has more than both one in minSpreadCount of its traffic and
	// minHotBytesPerSecond, and so may be the cause.
	minSpreadCount       = 8
	minHotBytesPerSecond = 256 << 10
	// Each review hands over one in backlogReviewCount of the partitions, or else transfersPerStep.
	backlogReviewCount = 10
)

// Delay has the mean lateness of a node's probes.
type Delay struct {
	// Recent covers delayTimeConstant. Peak is its maximum, and decays with sustainedTimeConstant.
	Recent time.Duration `cbor:"1,keyasint,omitempty"`
	Peak   time.Duration `cbor:"2,keyasint,omitempty"`
}

// justifiesHandover reports whether a node has a backlog that its successor is far from.
func (d Delay) justifiesHandover(successor Delay) bool {
	return float64(d.Recent-minBacklogDelay) > handoverRatio*float64(successor.Recent) && !d.avoidsLeader(successor)
}

// avoidsLeader reports whether the other node has recently had a backlog that was longer than the present delay of this one.
func (d Delay) avoidsLeader(other Delay) bool {
	return other.Peak >= minBacklogDelay && float64(other.Peak) > similarRatio*float64(d.Recent)
}

// sharesBacklog reports whether a node has recently had a backlog, and the other one now has a similar one or a longer one.
func (d Delay) sharesBacklog(other Delay) bool {
	return d.Peak >= minBacklogDelay && other.Recent >= minBacklogDelay && float64(d.Recent) < similarRatio*float64(other.Recent)
}

// delayMeter derives a Delay. Each probe has the same weight, so one long pause counts for little.
type delayMeter struct {
	Delay
	probeCount float64 // decayed
}

// addSample takes an interval that ended with a probe of lateness.
func (m *delayMeter) addSample(interval, lateness time.Duration) {
	getDecay := func(elapsed, timeConstant time.Duration) float64 {
		return math.Exp(-max(elapsed, 0).Seconds() / timeConstant.Seconds())
	}
	if m.probeCount == 0 {
		m.probeCount = float64(delayTimeConstant / probeInterval)
	}
	m.probeCount = m.probeCount*getDecay(min(interval, maxDelaySample), delayTimeConstant) + 1
	m.Recent += time.Duration(float64(min(max(lateness, 0), maxDelaySample)-m.Recent) / m.probeCount)
	m.Peak = max(m.Recent, time.Duration(float64(m.Peak)*getDecay(interval, sustainedTimeConstant)))
}
