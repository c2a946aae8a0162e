// Package segment stores the committed record batches of partitions.
//
// A Log is the sequence of segment files of one partition replica. Its changes
// are made in memory, on the event loop, and the names and bytes of its files
// depend only on the sequence of those changes. The Store, which all logs of a
// node share, writes the bytes later and bounds their buffers and descriptors.
// Nothing is durable before Snapshot.Sync: until then the write-ahead log holds
// the commands that produce the same bytes again.
package segment

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/sched"
	"github.com/churnlog/churnlog/internal/storage/vfs"
)

const (
	// flushInterval is the time between the flushes of a log that holds pages.
	flushInterval = 250 * time.Millisecond
	// flushThresholdBytes is the unwritten size at which a log is flushed earlier.
	flushThresholdBytes = 256 << 10
	// maxBufferedBytes is the page memory of all logs above which the store writes
	// and frees every page. The host's backpressure bounds what arrives meanwhile.
	maxBufferedBytes = 64 << 20
	// minFlushDelay groups the flushes that are due at nearly the same time.
	minFlushDelay = 10 * time.Millisecond
)

// Config holds the dependencies of a Store.
type Config struct {
	FS vfs.FS
	// FileQueue runs the writes and closes unused descriptors.
	FileQueue sched.Queue
	// OnFailure is called, on any goroutine, when a write on FileQueue fails. The
	// node must then stop.
	OnFailure func(error)
	// OnNoSpace, if set, is called instead when the write only lacks disk space. Its
	// bytes stay readable in memory, and every later flush repeats it.
	OnNoSpace func()
	Logger    *slog.Logger
}

// Stats holds the gauges and counters of a Store.
type Stats struct {
	// UnwrittenBytes is the size of the appends that only memory holds.
	UnwrittenBytes int64
	// BufferedBytes is the memory of all pages, which also cache recent writes.
	BufferedBytes int64
	// OpenFileCount is the number of cached descriptors.
	OpenFileCount int

	WriteCount   uint64
	WrittenBytes uint64
	SyncCount    uint64
	// CorruptionCount is the number of reads that found damage.
	CorruptionCount uint64
}

// Store owns the resources that the logs of a node share. It is safe for
// concurrent use.
type Store struct {
	config      Config
	descriptors *descriptorCache
	isClosed    atomic.Bool

	unwrittenBytes, bufferedBytes                        atomic.Int64
	writeCount, writtenBytes, syncCount, corruptionCount atomic.Uint64
	isReclaimPosted                                      atomic.Bool

	// Only FileQueue uses the remaining fields.

	// flushes has one element for each file set that holds pages, earliest first.
	flushes      []scheduledFlush
	flushTrigger *sched.Trigger
}

type scheduledFlush struct {
	files *fileSet
	dueAt time.Time
}

// NewStore returns a Store without logs. It runs no task while all logs are idle.
func NewStore(config Config) *Store {
	store := &Store{config: config, descriptors: newDescriptorCache(config.FileQueue)}
	store.flushTrigger = sched.NewTrigger(config.FileQueue, store.runDueFlushes)
	return store
}

// GetUnwrittenBytes returns the size of the appends that only memory holds. The
// host bounds it by applying no commands while it is large.
func (s *Store) GetUnwrittenBytes() int64 { return s.unwrittenBytes.Load() }

// GetStats returns the current statistics.
func (s *Store) GetStats() Stats {
	return Stats{
		UnwrittenBytes:  s.unwrittenBytes.Load(),
		BufferedBytes:   s.bufferedBytes.Load(),
		OpenFileCount:   s.descriptors.countDescriptors(),
		WriteCount:      s.writeCount.Load(),
		WrittenBytes:    s.writtenBytes.Load(),
		SyncCount:       s.syncCount.Load(),
		CorruptionCount: s.corruptionCount.Load(),
	}
}

// Close stops the background writes and closes every descriptor. It syncs nothing.
func (s *Store) Close() {
	s.isClosed.Store(true)
	s.descriptors.closeObsolete()
}

// scheduleFlush runs on FileQueue.
func (s *Store) scheduleFlush(files *fileSet) {
	s.flushes = append(s.flushes, scheduledFlush{files: files, dueAt: s.config.FileQueue.Now().Add(flushInterval)})
	s.flushTrigger.ScheduleAfter(flushInterval)
}

func (s *Store) runDueFlushes() {
	now := s.config.FileQueue.Now()
	dueCount := 0
	for ; dueCount < len(s.flushes) && !s.flushes[dueCount].dueAt.After(now); dueCount++ {
		files := s.flushes[dueCount].files
		files.flush()
		if files.renewSchedule() {
			s.flushes = append(s.flushes, scheduledFlush{files: files, dueAt: now.Add(flushInterval)})
		}
	}
	s.flushes = slices.Delete(s.flushes, 0, dueCount)
	if len(s.flushes) > 0 && !s.isClosed.Load() {
		s.flushTrigger.ScheduleAfter(max(s.flushes[0].dueAt.Sub(now), minFlushDelay))
	}
}

// addUsage records a change in the memory that a file set holds.
func (s *Store) addUsage(change memoryUsage) {
	s.unwrittenBytes.Add(change.unwrittenBytes)
	if change.bufferedBytes == 0 {
		return
	}
	isOverLimit := s.bufferedBytes.Add(change.bufferedBytes) > maxBufferedBytes
	if isOverLimit && change.bufferedBytes > 0 && s.isReclaimPosted.CompareAndSwap(false, true) {
		s.config.FileQueue.Post(s.reclaimPages)
	}
}

func (s *Store) reclaimPages() {
	s.isReclaimPosted.Store(false)
	if s.bufferedBytes.Load() <= maxBufferedBytes {
		return
	}
	for _, scheduled := range s.flushes {
		scheduled.files.flush()
		scheduled.files.releaseWrittenPages()
	}
}
