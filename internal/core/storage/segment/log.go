package segment

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

var (
	// ErrOffsetOutOfRange marks a read before the start offset or after the end offset.
	ErrOffsetOutOfRange = errcode.New("offset_out_of_range", "offset out of range")
	// ErrClosed marks a read of a closed log.
	ErrClosed = errors.New("log is closed")
	// ErrNotBuffered is the error of a ReadBuffered that needs a file.
	ErrNotBuffered = errors.New("batches are not in memory")
)

// Offsets is the range of records in a log.
type Offsets struct {
	// Start is the offset of the first retained record.
	Start int64
	// End is the offset that the next record gets.
	End int64
	// UnstableCount is the number of offsets from the first record of the oldest open transaction on.
	UnstableCount int64
}

// GetStable returns the last stable offset, before which every record is committed or aborted.
func (o Offsets) GetStable() int64 { return o.End - o.UnstableCount }

// GetLimit returns the end of the records that a consumer may read.
func (o Offsets) GetLimit(isCommittedOnly bool) int64 {
	if isCommittedOnly {
		return o.GetStable()
	}
	return o.End
}

// Log is the sequence of batches of one partition replica.
//
// GetOffsets, Read, ReadBuffered, FindOffsetByTime, ReadFile and the methods of
// statemachine.FileEditor are safe for concurrent use. The other methods are
// called on the event loop, and do no I/O.
type Log struct {
	files  *fileSet
	remote RemoteReader
	cache  readCache

	// Only the event loop writes layout, so it reads layout without the mutex.
	mutex  sync.Mutex
	layout layout
	// snapshotCount numbers the snapshots.
	snapshotCount atomic.Uint64

	// header is the work area of storeBatch. A local array would escape to the heap.
	header [recordbatch.HeaderBytes]byte

	// retentionIndex caches the index of the rolled segment that retention by bytes is
	// trimming; see FindOffsetBySize.
	retentionIndex          atomic.Pointer[blockIndex]
	isRetentionIndexLoading atomic.Bool

	discardedOffset    atomic.Int64   // written under mutex
	lastDiscardedBlock discardedBlock // guarded by mutex
	// hasCanceledTombstone is set from CancelDiscard until the next repair.
	hasCanceledTombstone atomic.Bool
	// tombstoneMutex serializes DiscardFiles and lowerCanceledTombstones. It is held during I/O.
	tombstoneMutex sync.Mutex
	// freedOffset is the start offset for which freePrefix has finished.
	freedOffset atomic.Int64
	// omittedPrefix is what ReadFile has last replaced with zeros.
	omittedPrefix atomic.Pointer[expiredPrefix]
}

// NewLog returns an empty log. The first write creates directory, whose parent
// must already be durable.
func (s *Store) NewLog(directory string) *Log {
	log := &Log{files: newFileSet(s, directory), remote: absentRemoteReader{}}
	if block, isLoaded := s.discardedBlocks.LoadAndDelete(directory); isLoaded {
		log.setDiscardedBlockLocked(block.(discardedBlock))
	}
	return log
}

// GetOffsets returns the range of retained records.
func (l *Log) GetOffsets() Offsets {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Offsets{Start: l.layout.startOffset, End: l.layout.endOffset, UnstableCount: l.layout.endOffset - l.layout.getStableOffset()}
}

// GetActiveBytes returns the size of the batches in the active segment.
func (l *Log) GetActiveBytes() int64 { return l.layout.active.getBatchBytes() }

// GetMetadataBytes returns the size of the encoded state without the segment list.
func (l *Log) GetMetadataBytes() int { return len(l.layout.appendOffsets(nil)) }

// Append adds a valid batch, which must never change, to the active segment, starting one if there is none,
// and returns its base offset. nowMillis is replicated time, which never decreases, or
// statemachine.UnknownMillis. A known time must follow SetUnknownAppendTimes.
func (l *Log) Append(batch []byte, leaderEpoch int32, nowMillis int64) int64 {
	baseOffset, active, isNewSegment := l.layout.endOffset, l.layout.active, !l.layout.hasActive()
	if isNewSegment {
		active = newSegmentInfo(fileKey{baseOffset: baseOffset}, nowMillis)
	}
	entry := l.storeBatch(active.fileKey, active.end.position, batch, baseOffset, leaderEpoch)

	// Readers learn of the batch only now that its bytes are readable.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.layout.appendBatch(entry, nowMillis); !isNewSegment {
		l.extendDiscardedBlockLocked(leaderEpoch)
	}
	if recordbatch.Header(batch).IsMarker() {
		l.layout.activeIndex.aborted = appendAbortedRange(l.layout.activeIndex.aborted, batch, baseOffset)
	}
	return baseOffset
}

// storeBatch adds batch in stored format to position, the end of a file. The first batch gets the file header.
func (l *Log) storeBatch(key fileKey, position int64, batch []byte, baseOffset int64, leaderEpoch int32) indexEntry {
	if position == fileHeaderBytes {
		l.files.appendAt(key, 0, encodeFileHeader(key.baseOffset))
	}
	header := recordbatch.Header(l.header[:])
	copy(header, batch)
	header.SetBaseOffset(baseOffset)
	header.SetLeaderEpoch(leaderEpoch)
	toggleChecksumMask(header)
	l.files.appendAt(key, position, header, batch[len(header):])
	return indexEntry{end: boundary{offset: header.GetEndOffset(), position: position + int64(len(batch))}, maxTimestamp: header.GetMaxTimestamp()}
}

// Roll ends the active segment, if there is one, by appending its index.
func (l *Log) Roll() {
	if !l.layout.hasActive() {
		return
	}
	index := l.layout.activeIndex.encode()
	l.files.appendAt(l.layout.active.fileKey, l.layout.active.end.position, index)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout.rollActive(int64(len(index)))
}

// TrimBefore raises the start offset to offset, at most to the end offset. The
// segments before it leave the log, and Snapshot.DeleteObsoleteFiles unlinks them.
func (l *Log) TrimBefore(offset int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout.trimBefore(offset)
}

// Restore replaces the log with the State of a later snapshot, whose files are
// already durable. After an error the log is unchanged. Buffered bytes are still
// written: they equal what the files hold, and an earlier snapshot may need them.
func (l *Log) Restore(state []byte) error { return l.RestoreOpen(state, NoOpenOffset) }

// RestoreOpen is Restore and SetOpenOffset in one step.
func (l *Log) RestoreOpen(state []byte, openOffset int64) error {
	restored, err := decodeLayout(state)
	if err != nil {
		return fmt.Errorf("restore the segment list of %q: %w", l.files.directory, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout = restored
	l.layout.setOpenOffset(openOffset)
	return nil
}

// Close releases the log's buffers and descriptors. Afterwards reads fail with
// ErrClosed, and only Snapshot.Sync writes to the directory.
func (l *Log) Close() { l.files.close() }

func (l *Log) copyLayout() layout {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.layout
}
