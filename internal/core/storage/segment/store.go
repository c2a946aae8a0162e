// Package segment stores the committed record batches of partitions.
//
// A Log is the list of segments of one partition replica. Appends, rolls, trims,
// rewrites and uploads edit that list, and a name never gets different bytes. Changes
// are made in memory, on the event loop, and the names and bytes of its files
// depend only on the sequence of those changes. The Store, which all logs of a
// node share, writes the bytes later and bounds their buffers and descriptors.
// Nothing is durable before Snapshot.Sync: until then the write-ahead log holds
// the commands that produce the same bytes again.
package segment

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// Config holds the dependencies of a Store.
type Config struct {
	FS vfs.FS
	// FileQueue runs the writes and closes unused descriptors.
	FileQueue sched.Queue
	// WriteQueues share the writes with FileQueue.
	WriteQueues []sched.Queue
	// BufferScale multiplies the limits on buffered appends and on concurrent direct reads. The default is 1.
	BufferScale int
	// ReadQueue loads the indexes that retention needs. It defaults to FileQueue.
	ReadQueue sched.ReadQueue
	// OnFailure is called, on any goroutine, when a background write fails. The
	// node must then stop.
	OnFailure func(error)
	// OnNoSpace, if set, is called instead when the write only lacks disk space. Its
	// bytes stay readable in memory, and every later flush repeats it.
	OnNoSpace func()
	Logger    *slog.Logger
	// MaxOpenFileCount bounds the descriptors, whether cached or in use. Further operations wait. The default
	// is 512. With fewer than the busy logs, each write opens its file and each sync reads it back.
	MaxOpenFileCount int
}

// Stats holds the gauges and counters of a Store.
type Stats struct {
	// UnwrittenBytes is the size of the appends that only memory holds.
	UnwrittenBytes int64
	// BufferedBytes is the memory of all buffered appends.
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
	config       Config
	descriptors  *descriptorCache
	directReads  *readSemaphore
	timeSearches *readSemaphore
	indexScans   *readSemaphore // bounds the memory of rebuildIndex
	isClosed     atomic.Bool
	// discardedBlocks maps a directory to the result of LoadTombstones, until NewLog takes it.
	discardedBlocks sync.Map

	usageMeter
	writeCount, writtenBytes, syncCount, corruptionCount atomic.Uint64

	flushers []*flusher
	logCount atomic.Uint64
}

// NewStore returns a Store without logs. It runs no task while all logs are idle.
func NewStore(config Config) *Store {
	config.ReadQueue = cmp.Or[sched.ReadQueue](config.ReadQueue, config.FileQueue)
	store := &Store{config: config, descriptors: newDescriptorCache(config.FileQueue, cmp.Or(config.MaxOpenFileCount, defaultMaxOpenFileCount))}
	store.directReads = newReadSemaphore(max(config.BufferScale, 1) * maxDirectReadCount)
	store.timeSearches = newReadSemaphore(maxTimeSearchCount)
	store.indexScans = newReadSemaphore(1)
	scale := int64(max(config.BufferScale, 1))
	store.maxUsage = memoryUsage{unwrittenBytes: scale * maxUnwrittenBytes, bufferedBytes: scale * maxBufferedBytes}
	store.maxCoalescingBytes = (scale - 1) * maxBufferedBytes
	for _, queue := range append([]sched.Queue{config.FileQueue}, config.WriteQueues...) {
		store.flushers = append(store.flushers, newFlusher(queue, &store.usageMeter))
	}
	return store
}

// GetUnwrittenBytes returns the size of the appends that only memory holds.
func (s *Store) GetUnwrittenBytes() int64 { return s.unwrittenBytes.Load() }

// GetBacklogBytes is GetUnwrittenBytes without the bytes that wait for larger writes. The
// host bounds it by applying no commands while it is large.
func (s *Store) GetBacklogBytes() int64 {
	return max(s.unwrittenBytes.Load()-s.getCoalescingBytes(), 0)
}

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
	s.descriptors.closeMatching(func(cachedDescriptor) bool { return true })
}
