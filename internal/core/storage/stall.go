package storage

import (
	"slices"
	"sync"
	"time"
)

// hungOperationTimeout is the age at which one operation is a stall although others complete.
// It exceeds the time that a busy disk needs to sync a segment.
const hungOperationTimeout = 10 * time.Second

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

// operationTracker observes blocking operations of one kind. It is safe for concurrent use.
type operationTracker struct {
	mutex sync.Mutex
	// cohorts is ordered by age. Operations join the last one until measure has seen it.
	cohorts  []*operationCohort
	progress stallTimer
}

// operationCohort is the operations that started between two calls of measure.
type operationCohort struct {
	tracker      *operationTracker
	pendingCount int
	age          stallTimer
}

// startOperation returns the cohort whose finishOperation the caller must call.
func (t *operationTracker) startOperation() *operationCohort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := len(t.cohorts); count == 0 || !t.cohorts[count-1].age.startTime.IsZero() {
		t.cohorts = append(t.cohorts, &operationCohort{tracker: t})
	}
	cohort := t.cohorts[len(t.cohorts)-1]
	cohort.pendingCount++
	return cohort
}

func (c *operationCohort) finishOperation() {
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.pendingCount--
	c.tracker.progress.reset()
}

// measure returns how long no pending operation has completed, and the age of
// the oldest one if that has reached hungOperationTimeout.
func (t *operationTracker) measure(now time.Time) (stallTime, hungTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cohorts = slices.DeleteFunc(t.cohorts, func(cohort *operationCohort) bool { return cohort.pendingCount == 0 })
	for _, cohort := range t.cohorts {
		if age := cohort.age.measure(true, now); age >= hungOperationTimeout {
			hungTime = max(hungTime, age)
		}
	}
	return t.progress.measure(len(t.cohorts) > 0, now), hungTime
}

// MeasureStall returns how long appends have waited in vain for a commit, or for a checkpoint while
// IsOverBudget, or other callers for the disk. A wait counts from the first Flush or call during it.
func (s *Store) MeasureStall() time.Duration {
	now := s.config.Loop.Now()
	// A save includes syncs, which a busy disk may delay while it completes commits.
	if s.measuredEnd != s.commits.durableEnd {
		s.measuredEnd = s.commits.durableEnd
		s.saves.startOperation().finishOperation()
	}
	_, longest := s.syncs.measure(now)
	for _, tracker := range []*operationTracker{&s.opens, &s.reads, &s.writes, &s.saves} {
		stallTime, hungTime := tracker.measure(now)
		longest = max(longest, stallTime, hungTime)
	}
	return max(longest, s.measureAppendStall(now))
}

// MeasureCommitStall is the part of MeasureStall that also delays a vote.
func (s *Store) MeasureCommitStall() time.Duration {
	return s.commits.stall.measure(s.GetQueuedBytes() > 0, s.config.Loop.Now())
}

func (s *Store) measureAppendStall(now time.Time) time.Duration {
	return max(s.MeasureCommitStall(), s.checkpoints.stall.measure(s.IsOverBudget(), now))
}
