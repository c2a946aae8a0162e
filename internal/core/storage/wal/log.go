// Package wal is a write-ahead log with group commit. It stores a stream of bytes
// and does not interpret them, so records must delimit themselves.
//
// The writer puts everything that has been flushed into one checksummed frame and
// syncs it before it starts the next. So the bytes of one Flush survive a crash
// together or not at all, and only the last frame can be torn.
//
// A process calls Replay, and then Open with the resulting History.
package wal

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// Position is an offset in the stream. It does not count frame headers.
type Position uint64

// Config configures a Log.
type Config struct {
	FS vfs.FS
	// Directory must exist durably.
	Directory string
	// BootID labels the frames that this process writes.
	BootID identity.BootID
	// Random is used only during Open.
	Random    *rand.Rand
	Scheduler sched.Scheduler
	// Loop is the queue on which the methods of the Log are called.
	Loop sched.Queue
	// FileBytes is the size to which files are preallocated. The first files of a
	// log are smaller, and a file grows to hold a frame of any size.
	FileBytes int64
	// MaxSpareFileCount bounds the released files that are kept for recycling.
	MaxSpareFileCount int
	// OnDurable runs on Loop, or in Close, after each sync.
	OnDurable func(end Position)
	// OnFailure runs on any queue after an I/O error. The log writes nothing more
	// once a commit has failed.
	OnFailure func(error)
	// ReclaimSpace, if set, runs on a queue that may block when a commit lacks disk space,
	// and reports whether it freed some. The commit is repeated in either case.
	ReclaimSpace func() bool
	// IsSpaceReserved, if set, reports on any queue whether only commits may take further disk space.
	IsSpaceReserved func() bool
}

func (c *Config) getMinFileBytes() int64 { return min(firstFileBytes, c.FileBytes) }

// Stats holds the counters of a Log.
type Stats struct {
	SyncCount int64
	// SyncDuration is the total time spent writing and syncing frames.
	SyncDuration time.Duration
	WrittenBytes int64
	// AllocatingSyncCount counts the frames that did not fit in preallocated space.
	AllocatingSyncCount int64
}

// Log is the appending side of an open log. Its methods never block, except for
// Close, and must be called on Config.Loop.
type Log struct {
	writer    *writer
	allocator *allocator
	buffer    appendBuffer
}

// Open continues the log that history describes. It blocks until everything that
// was replayed is durable, followed by a start frame that holds startRecords, which
// may be empty. It does not call OnDurable for that frame. If it lacks disk space,
// it deletes the files that have no frame, so that a later call may succeed.
func Open(config Config, history *History, startRecords []byte) (*Log, error) {
	allocator := newAllocator(config, history)
	writer := newWriter(config, history, allocator)
	log := &Log{writer: writer, allocator: allocator}
	if err := writer.writeStartFrame(history, startRecords); err != nil {
		if vfs.IsNoSpace(err) {
			allocator.spareFiles = allocator.spareFiles[len(history.releasedFiles):] // their release may not be durable
			allocator.removeSpareFiles()
		}
		return nil, errors.Join(err, log.Close())
	}
	log.buffer.gatherStart = writer.end
	return log, nil
}

// GetBuffer returns the buffer to which the caller appends one whole record.
func (l *Log) GetBuffer() *codec.Gather {
	// Starting over whenever nothing is pending keeps a lightly loaded log within one chunk.
	isDurable := l.buffer.gather.Len() == 0 && l.writer.end == l.GetEnd()
	if isDurable || l.buffer.isChunkFull() {
		l.buffer.switchChunk(l.writer.end)
	}
	return &l.buffer.gather
}

// GetEnd returns the position of the next byte to be appended.
func (l *Log) GetEnd() Position { return l.buffer.getEnd() }

// Flush hands the appended records to the writer, which commits them as soon as it is idle.
func (l *Log) Flush() {
	if parts := l.buffer.takeParts(); len(parts) > 0 {
		l.writer.queuedBuffers = joinParts(l.writer.queuedBuffers, parts)
		l.writer.trigger.Schedule()
	}
}

// Release declares that Replay may begin at start, which is a record boundary. The
// files before it are recycled once a frame has recorded that.
func (l *Log) Release(start Position) {
	if start > l.writer.replayStart {
		l.writer.replayStart = start
		l.writer.trigger.Schedule()
	}
}

// RemoveSpareFile unlinks one of the files that are kept for recycling, if any.
func (l *Log) RemoveSpareFile() { l.allocator.queue.Post(l.allocator.removeSpareFile) }

// LimitSpareFiles unlinks all but maxCount of those files.
func (l *Log) LimitSpareFiles(maxCount int) {
	l.allocator.queue.Post(func() {
		for len(l.allocator.spareFiles) > maxCount {
			l.allocator.removeSpareFile()
		}
	})
}

// GetStats returns the counters.
func (l *Log) GetStats() Stats { return l.writer.stats }

// Close waits for the commit of what has been flushed and closes the files.
func (l *Log) Close() error { return errors.Join(l.writer.close(), l.allocator.close()) }
