package storage

import "time"

// stallTimer measures how long pending work has made no progress.
type stallTimer struct {
	startTime time.Time // zero after progress, and without pending work
}

func (t *stallTimer) reset() { t.startTime = time.Time{} }

func (t *stallTimer) measure(isPending bool, now time.Time) time.Duration {
	if !isPending {
		t.reset()
		return 0
	}
	if t.startTime.IsZero() {
		t.startTime = now
	}
	return now.Sub(t.startTime)
}

// MeasureStall returns how long appends have waited in vain for a commit, or for a
// checkpoint while IsOverBudget. A wait counts from the first Flush or call during it.
func (s *Store) MeasureStall() time.Duration {
	now := s.config.Loop.Now()
	return max(s.commits.stall.measure(s.GetQueuedBytes() > 0, now), s.checkpoints.stall.measure(s.IsOverBudget(), now))
}
