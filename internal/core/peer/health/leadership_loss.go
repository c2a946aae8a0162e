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

// leadershipLosses detects links that fail only while the local node leads, as when its large packets are
// lost. They may be a minority of its links, and they show no fault once other nodes lead.
type leadershipLosses struct {
	// lostAt is the latest loss, and countedAt is when count last increased.
	lostAt, countedAt time.Time
	count             int
	backoff           time.Duration
	isBackingOff      bool
}

// RecordLeadershipLoss notes that the local node has stopped leading a group without a transfer.
func (m *Monitor) RecordLeadershipLoss(now time.Time) {
	m.losses.lostAt = now
	m.updateLossBackoff(now)
}

func (m *Monitor) updateLossBackoff(now time.Time) {
	l := &m.losses
	if now.Sub(l.countedAt) > l.backoff+lossResetTime {
		l.count, l.backoff = 0, 0
	}
	if l.isNewEvidence(l.lostAt, now) && m.countUnexplainedReconnections(now) >= minFaultyLinkCount {
		if l.count, l.countedAt = l.count+1, now; l.count >= minFlapCount && !l.isBackingOff {
			l.backoff = min(max(2*l.backoff, minLossBackoff), maxLossBackoff)
		}
	}
	l.isBackingOff = now.Sub(l.countedAt) < l.backoff
}

func (l *leadershipLosses) isNewEvidence(eventTime, now time.Time) bool {
	return now.Sub(eventTime) <= lossEvidenceWindow && eventTime.Sub(l.countedAt) >= minLossInterval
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
