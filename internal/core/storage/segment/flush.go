package segment

import "time"

// A write costs more than its bytes, so appends wait in memory for as long as these
// limits allow; see journal/segment-writes.md.
const (
	// flushInterval is the age of a log's oldest unwritten append at which the log is due.
	flushInterval = time.Second
	// Logs that are due within flushAdvance share a wake-up, which costs as much as several writes.
	flushAdvance = flushInterval / 10
	// flushThresholdBytes is the unwritten size at which a log is flushed earlier.
	flushThresholdBytes = 256 << 10
	// maxReaderLagBytes bounds the written bytes of a file that stay in memory for readers. A
	// reader that is further behind fetches enough to pay for a read off the event loop.
	maxReaderLagBytes = 1 << 20

	// Above maxUnwrittenBytes or maxBufferedBytes in all logs, the oldest are flushed until
	// both sums are limitMarginBytes lower. maxUnwrittenBytes is below every backlog at which the
	// host applies backpressure, which bounds what arrives meanwhile.
	maxUnwrittenBytes = 12 << 20
	maxBufferedBytes  = 64 << 20
	limitMarginBytes  = 512 << 10

	// Due logs are flushed in steps that are flushStepDelay apart. A step takes
	// 1/flushStepDivisor of the scheduled logs, or minStepFlushCount, so that logs which
	// started together do not occupy a core together in every interval.
	flushStepDelay    = 10 * time.Millisecond
	flushStepDivisor  = 32
	minStepFlushCount = 64
)

type scheduledFlush struct {
	files *fileSet
	dueAt time.Time
}

// scheduleFlush runs on FileQueue.
func (s *Store) scheduleFlush(files *fileSet) {
	s.flushes.PushBack(scheduledFlush{files: files, dueAt: s.config.FileQueue.Now().Add(flushInterval)})
	s.flushTrigger.ScheduleAfter(flushInterval)
}

func (s *Store) runFlushes() {
	now, hasSucceeded := s.config.FileQueue.Now(), true
	for range max(s.flushes.Len()/flushStepDivisor, minStepFlushCount) {
		if s.flushes.Len() > 0 && !s.flushes.Front().dueAt.After(now.Add(flushAdvance)) {
			hasSucceeded = s.flushOldest()
		}
	}
	// Early flushes end at a failure, because a full disk would repeat them without pause.
	needsEarlyFlush := func() bool { return hasSucceeded && s.getUsage().exceedsLimits(limitMarginBytes) }
	for remainingCount := s.flushes.Len(); remainingCount > 0 && needsEarlyFlush(); remainingCount-- {
		hasSucceeded = s.flushOldest()
	}
	switch {
	case s.isClosed.Load():
	case needsEarlyFlush():
		s.flushTrigger.ScheduleAfter(flushStepDelay)
	case s.flushes.Len() > 0:
		s.flushTrigger.ScheduleAfter(max(s.flushes.Front().dueAt.Sub(now), flushStepDelay))
	}
}

func (s *Store) flushOldest() (hasSucceeded bool) {
	files := s.flushes.PopFront().files
	hasSucceeded = files.flush((*fileTail).advanceInterval)
	if files.renewSchedule() {
		s.scheduleFlush(files)
	}
	return hasSucceeded
}

func (s *Store) getUsage() memoryUsage {
	return memoryUsage{unwrittenBytes: s.unwrittenBytes.Load(), bufferedBytes: s.bufferedBytes.Load()}
}

// addUsage records a change in the memory that a file set holds.
func (s *Store) addUsage(change memoryUsage) {
	usage := memoryUsage{unwrittenBytes: s.unwrittenBytes.Add(change.unwrittenBytes), bufferedBytes: s.bufferedBytes.Add(change.bufferedBytes)}
	if usage.exceedsLimits(0) && !usage.add(change.negate()).exceedsLimits(0) {
		s.config.FileQueue.Post(s.flushTrigger.Schedule)
	}
}

func (u memoryUsage) exceedsLimits(marginBytes int64) bool {
	return u.unwrittenBytes > maxUnwrittenBytes-marginBytes || u.bufferedBytes > maxBufferedBytes-marginBytes
}
