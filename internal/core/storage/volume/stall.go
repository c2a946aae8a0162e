package volume

import (
	"slices"
	"sync"
	"time"
)

// hungOperationTimeout is the age at which one operation is a stall although others complete.
// It exceeds the time that a busy disk needs to sync a segment.
const hungOperationTimeout = 10 * time.Second

// StallTimer measures how long pending work has made no progress.
type StallTimer struct {
	startTime time.Time // zero after progress, and without pending work
}

// Reset records progress.
func (t *StallTimer) Reset() { t.startTime = time.Time{} }

// Measure returns the time since the first call that found work pending after the last progress.
func (t *StallTimer) Measure(isPending bool, now time.Time) time.Duration {
	if !isPending {
		t.Reset()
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
	progress StallTimer
}

// operationCohort is the operations that started between two calls of measure.
type operationCohort struct {
	tracker      *operationTracker
	pendingCount int
	age          StallTimer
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
	c.tracker.progress.Reset()
}

// measure returns how long no pending operation has completed, and the age of
// the oldest one if that has reached hungOperationTimeout.
func (t *operationTracker) measure(now time.Time) (stallTime, hungTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cohorts = slices.DeleteFunc(t.cohorts, func(cohort *operationCohort) bool { return cohort.pendingCount == 0 })
	for _, cohort := range t.cohorts {
		if age := cohort.age.Measure(true, now); age >= hungOperationTimeout {
			hungTime = max(hungTime, age)
		}
	}
	return t.progress.Measure(len(t.cohorts) > 0, now), hungTime
}

// TrackSync observes an operation that may take seconds on a healthy disk, until finish. It is safe for concurrent use.
func (v *Volume) TrackSync() (finish func()) { return v.syncs.startOperation().finishOperation }

// MeasureOperationStall returns how long callers have waited in vain for the disk. hasCommitted says that
// the WAL has advanced since the last call. A save includes syncs, which a busy disk may delay meanwhile.
func (v *Volume) MeasureOperationStall(hasCommitted bool, now time.Time) time.Duration {
	if hasCommitted {
		v.saves.startOperation().finishOperation()
	}
	_, longest := v.syncs.measure(now)
	for _, tracker := range []*operationTracker{&v.opens, &v.reads, &v.writes, &v.saves} {
		stallTime, hungTime := tracker.measure(now)
		longest = max(longest, stallTime, hungTime)
	}
	return longest
}
