package health

import "time"

const (
	// A loss of leadership counts against the local node if minFaultyLinkCount links reconnect within lossEvidenceWindow of it.
	lossEvidenceWindow = 3 * time.Second
	// minLossInterval merges the losses of all groups that one failure of the links causes.
	minLossInterval = time.Second
	// From minFlapCount losses, the node is Flapping for a backoff that doubles from minLossBackoff to maxLossBackoff.
	minLossBackoff = 15 * time.Second
	maxLossBackoff = 4 * time.Minute
	// The count restarts if no loss follows within lossResetTime after the backoff.
	lossResetTime = time.Minute
)

// LossBackoff counts the leaderships that one node has lost through its own fault.
type LossBackoff struct {
	count     int
	countedAt time.Time
	duration  time.Duration
}

// RecordLoss counts a loss. From the third, it starts a backoff, or restarts the one that is active.
func (b *LossBackoff) RecordLoss(now time.Time) {
	if now.Sub(b.countedAt) > b.duration+lossResetTime {
		*b = LossBackoff{}
	}
	if b.count++; b.count >= minFlapCount && !b.IsActive(now) {
		b.duration = min(max(2*b.duration, minLossBackoff), maxLossBackoff)
	}
	b.countedAt = now
}

// IsActive reports whether the node counts as Flapping.
func (b *LossBackoff) IsActive(now time.Time) bool { return now.Sub(b.countedAt) < b.duration }

// GetDuration returns the length of the backoff that the latest loss started, or 0.
func (b *LossBackoff) GetDuration() time.Duration { return b.duration }

// leadershipLosses detects links that fail only while the local node leads, as when its large packets are
// lost. They may be a minority of its links, and they show no fault once other nodes lead.
type leadershipLosses struct {
	// lostAt is the latest loss, whether or not backoff has counted it.
	lostAt       time.Time
	backoff      LossBackoff
	isBackingOff bool
}

// RecordLeadershipLoss notes that the local node has stopped leading a group without a transfer.
func (m *Monitor) RecordLeadershipLoss(now time.Time) {
	m.losses.lostAt = now
	m.updateLossBackoff(now)
}

func (m *Monitor) updateLossBackoff(now time.Time) {
	l := &m.losses
	if l.isNewEvidence(l.lostAt, now) && m.countUnexplainedReconnections(now) >= minFaultyLinkCount {
		l.backoff.RecordLoss(now)
	}
	l.isBackingOff = l.backoff.IsActive(now)
}

func (l *leadershipLosses) isNewEvidence(eventTime, now time.Time) bool {
	return now.Sub(eventTime) <= lossEvidenceWindow && eventTime.Sub(l.backoff.countedAt) >= minLossInterval
}

// countUnexplainedReconnections counts the links that have just returned, to peers that are neither Flapping nor worse.
func (m *Monitor) countUnexplainedReconnections(now time.Time) (count int) {
	for peerID, r := range m.reconnections {
		if m.losses.isNewEvidence(r.lastAt, now) && m.states[peerID] < Flapping {
			count++
		}
	}
	return count
}
