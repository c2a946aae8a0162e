package storage

import "time"

// MeasureStall returns how long appends have waited in vain for a commit, or for a checkpoint while
// IsOverBudget, or other callers for the disk. A wait counts from the first Flush or call during it.
func (s *Store) MeasureStall() time.Duration {
	now := s.config.Loop.Now()
	hasCommitted := s.measuredEnd != s.commits.durableEnd
	s.measuredEnd = s.commits.durableEnd
	return max(s.MeasureOperationStall(hasCommitted, now), s.measureAppendStall(now))
}

// MeasureCommitStall is the part of MeasureStall that also delays a vote.
func (s *Store) MeasureCommitStall() time.Duration {
	return s.commits.stall.Measure(s.GetQueuedBytes() > 0, s.config.Loop.Now())
}

func (s *Store) measureAppendStall(now time.Time) time.Duration {
	return max(s.MeasureCommitStall(), s.checkpoints.stall.Measure(s.IsOverBudget(), now))
}
