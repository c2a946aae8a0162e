package segment

import (
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/sched"
)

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
	// host applies backpressure, which bounds what arrives meanwhile. Config.BufferScale multiplies both.
	maxUnwrittenBytes = 12 << 20
	maxBufferedBytes  = 64 << 20
	limitMarginBytes  = 512 << 10

	// Due logs are flushed in steps that are flushStepDelay apart. A step takes
	// 1/flushStepDivisor of the scheduled logs, or minStepFlushCount, so that logs which
	// started together do not occupy a core together in every interval.
	flushStepDelay    = 10 * time.Millisecond
	flushStepDivisor  = 32
	minStepFlushCount = 64

	// With more than minCoalescingLogCount scheduled logs, each further one adds coalescingBytesPerLog to
	// both limits, up to maxBufferedBytes for each step of Config.BufferScale above 1. A log with less than
	// minCoalescedWriteBytes then skips up to maxSkippedFlushCount flushes, each of which would open its file.
	minCoalescingLogCount  = 512
	coalescingBytesPerLog  = 32 << 10
	minCoalescedWriteBytes = 2 * coalescingBytesPerLog
	maxSkippedFlushCount   = 30
)

type scheduledFlush struct {
	files *fileSet
	dueAt time.Time
	// skipCount is the number of intervals in which files has had unwritten bytes.
	skipCount int
}

// flusher writes the appends of some logs. Only its queue uses it.
type flusher struct {
	queue sched.Queue
	usage *usageMeter
	// flushes has one element for each file set that holds bytes or had recent appends, earliest first.
	flushes deque.Deque[scheduledFlush]
	trigger *sched.Trigger
}

func newFlusher(queue sched.Queue, usage *usageMeter) *flusher {
	f := &flusher{queue: queue, usage: usage}
	f.trigger = sched.NewTrigger(queue, f.runFlushes)
	return f
}

func (f *flusher) scheduleFlush(files *fileSet, skipCount int) {
	f.flushes.PushBack(scheduledFlush{files: files, dueAt: f.queue.Now().Add(flushInterval), skipCount: skipCount})
	f.usage.scheduledLogCount.Add(1)
	f.trigger.ScheduleAfter(flushInterval)
}

func (f *flusher) runFlushes() {
	now, hasSucceeded := f.queue.Now(), true
	for range max(f.flushes.Len()/flushStepDivisor, minStepFlushCount) {
		if f.flushes.Len() > 0 && !f.flushes.Front().dueAt.After(now.Add(flushAdvance)) && !f.skipOldest() {
			hasSucceeded = f.flushOldest()
		}
	}
	// Early flushes end at a failure, because a full disk would repeat them without pause.
	needsEarlyFlush := func() bool { return hasSucceeded && f.usage.exceedsLimits(f.usage.getUsage(), limitMarginBytes) }
	for remainingCount := f.flushes.Len(); remainingCount > 0 && needsEarlyFlush(); remainingCount-- {
		hasSucceeded = f.flushOldest()
	}
	switch {
	case f.flushes.Len() == 0: // as after Store.Close, which ends the renewals
	case needsEarlyFlush():
		f.trigger.ScheduleAfter(flushStepDelay)
	default:
		f.trigger.ScheduleAfter(max(f.flushes.Front().dueAt.Sub(now), flushStepDelay))
	}
}

// skipOldest postpones the oldest flush by one interval if it would write little.
func (f *flusher) skipOldest() (isSkipped bool) {
	oldest := f.flushes.Front()
	if f.usage.getCoalescingBytes() == 0 || oldest.skipCount == maxSkippedFlushCount || !oldest.files.hasSmallWrite() {
		return false
	}
	oldest.files.releaseBuffer((*fileTail).advanceInterval)
	f.scheduleFlush(oldest.files, oldest.skipCount+1)
	f.removeOldest()
	return true
}

func (f *flusher) removeOldest() {
	f.flushes.PopFront()
	f.usage.scheduledLogCount.Add(-1)
}

func (f *flusher) flushOldest() (hasSucceeded bool) {
	defer f.removeOldest()
	files := f.flushes.Front().files
	hasSucceeded = files.flush((*fileTail).advanceInterval)
	if files.renewSchedule() {
		f.scheduleFlush(files, 0)
	}
	return hasSucceeded
}

func (f *flusher) copyAgedBytes() {
	for scheduled := range f.flushes.Iter() {
		scheduled.files.copyAgedBytes()
	}
}

// usageMeter is the memory of all logs. It is safe for concurrent use.
type usageMeter struct {
	maxUsage                      memoryUsage
	unwrittenBytes, bufferedBytes atomic.Int64
	// unsweptBytes is the size of the appends since the last sweep began.
	unsweptBytes atomic.Int64

	maxCoalescingBytes int64
	scheduledLogCount  atomic.Int64
}

// getCoalescingBytes returns what the scheduled logs add to maxUsage.
func (m *usageMeter) getCoalescingBytes() int64 {
	return min(max(m.scheduledLogCount.Load()-minCoalescingLogCount, 0)*coalescingBytesPerLog, m.maxCoalescingBytes)
}

func (m *usageMeter) getUsage() memoryUsage {
	return memoryUsage{unwrittenBytes: m.unwrittenBytes.Load(), bufferedBytes: m.bufferedBytes.Load()}
}

func (m *usageMeter) exceedsLimits(usage memoryUsage, marginBytes int64) bool {
	marginBytes -= m.getCoalescingBytes()
	return usage.unwrittenBytes > m.maxUsage.unwrittenBytes-marginBytes || usage.bufferedBytes > m.maxUsage.bufferedBytes-marginBytes
}

// selectFlusher assigns logs to the flushers in turn.
func (s *Store) selectFlusher() *flusher {
	return s.flushers[s.logCount.Add(1)%uint64(len(s.flushers))]
}

// addUsage records a change in the memory that a file set holds.
func (s *Store) addUsage(change memoryUsage) {
	usage := memoryUsage{unwrittenBytes: s.unwrittenBytes.Add(change.unwrittenBytes), bufferedBytes: s.bufferedBytes.Add(change.bufferedBytes)}
	if s.exceedsLimits(usage, 0) && !s.exceedsLimits(usage.add(change.negate()), 0) {
		for _, f := range s.flushers {
			f.queue.Post(f.trigger.Schedule)
		}
	}
	// After two sweeps no log references a command, so the retained frames are about as large as the buffers' limit.
	// Thousands of equally slow logs write their bytes before that, and so need no copy.
	if change.unwrittenBytes > 0 && s.unsweptBytes.Add(change.unwrittenBytes) >= s.maxUsage.bufferedBytes/2+s.getCoalescingBytes() {
		s.unsweptBytes.Store(0)
		for _, f := range s.flushers {
			f.queue.Post(f.copyAgedBytes)
		}
	}
}
