package segment

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// maxPrefetchedSegmentCount bounds the requests ahead of one reader of small segments.
const maxPrefetchedSegmentCount = 16

// RemoteReader supplies the bytes of a log's remote segments. Its methods do not block, and are safe for concurrent use.
type RemoteReader interface {
	// ReadAt fills destination from position on, with the bytes of a segment or of the index object of a summary. The log passes its error on to the caller of the read.
	ReadAt(segment Segment, position int64, destination []byte) error
	// CountCachedBytes returns for how many of the maxBytes from position on ReadAt needs no load.
	CountCachedBytes(segment Segment, position, maxBytes int64) int64
	// PrefetchNext follows a read of readBytes, whose reader will continue in next after remainingBytes.
	// It reports whether it needs the segment after next too.
	PrefetchNext(next Segment, readBytes, remainingBytes int64) (needsMore bool)
	// ReportDamage receives the checksum error of bytes from ReadAt, and returns the error of the read. Neither
	// method returns one that wraps codec.ErrCorruption, which marks a file that a replica can repair.
	ReportDamage(segment Segment, err error) error
}

// SetRemoteReader must precede the first read.
func (l *Log) SetRemoteReader(reader RemoteReader) { l.remote = reader }

type absentRemoteReader struct{}

func (absentRemoteReader) ReadAt(segment Segment, _ int64, _ []byte) error {
	return fmt.Errorf("no object store serves the segment at offset %d: %w", segment.BaseOffset, errcode.ErrUnavailable)
}

func (absentRemoteReader) CountCachedBytes(Segment, int64, int64) int64 { return 0 }

func (absentRemoteReader) PrefetchNext(Segment, int64, int64) bool { return false }

func (absentRemoteReader) ReportDamage(_ Segment, err error) error { return err }

// prefetchNextSegment follows a read of readBytes that has ended at offset, within the remote segment.
func (l *Log) prefetchNextSegment(view *layout, segment segmentInfo, offset, readBytes int64) {
	end, needsMore := l.cache.findCursor(segment.fileKey, offset)
	remainingBytes, nextOffset := segment.end.position-end.position, segment.end.offset
	for count := 0; needsMore && count < maxPrefetchedSegmentCount && nextOffset < view.getFirstLocalOffset(); count++ {
		next, err := l.resolveSegment(view, nextOffset) // after an error, the read of next repeats it
		needsMore = err == nil && l.remote.PrefetchNext(next.describe(), readBytes, remainingBytes)
		remainingBytes, nextOffset = remainingBytes+next.getFileBytes(), next.end.offset
	}
}

// countCachedBytes returns maxBytes for a local segment.
func (r segmentReader) countCachedBytes(position, maxBytes int64) int64 {
	if !r.segment.isRemote {
		return maxBytes
	}
	return r.remote.CountCachedBytes(r.segment.describe(), position, maxBytes)
}

func (r segmentReader) recordRemoteBatch(sizeBytes int) {
	if r.segment.isRemote {
		r.cache.remoteBatchBytes.Store(int64(sizeBytes))
	}
}

// chooseReadBytes returns how much of maxBytes to read. For a remote segment it guesses where the last whole batch and the
// next header end, because the RemoteReader would load a partial batch now, and often again for the next read.
func (r segmentReader) chooseReadBytes(maxBytes int64) int64 {
	if batchBytes := r.cache.remoteBatchBytes.Load(); r.segment.isRemote && batchBytes >= maxBlockBytes {
		return maxBytes - max(maxBytes%batchBytes-recordbatch.HeaderBytes, 0)
	}
	return maxBytes
}

// remoteSeek keeps the results of the steps of a read. Its repetition after a failed ReadAt thus needs only the
// bytes of the next step, and advances even if the RemoteReader has meanwhile dropped those of the earlier ones.
type remoteSeek struct {
	key   fileKey
	index blockIndex
	// batchStart, unless it is zero, is that of the batch that contains offset.
	offset     int64
	batchStart boundary
}

func (r segmentReader) getRemoteIndex() (blockIndex, error) {
	if seek := r.cache.remoteSeek.Load(); seek != nil && seek.key == r.segment.fileKey {
		return seek.index, nil
	}
	index, err := r.readIndex()
	if err == nil {
		r.cache.remoteSeek.Store(&remoteSeek{key: r.segment.fileKey, index: index})
	}
	return index, err
}

// locateRemoteBatch is locateBatch with a remoteSeek.
func (r segmentReader) locateRemoteBatch(offset int64) (boundary, error) {
	if seek := r.cache.remoteSeek.Load(); seek != nil && seek.key == r.segment.fileKey && seek.offset == offset && seek.batchStart != (boundary{}) {
		return seek.batchStart, nil
	}
	start, err := r.locateBatch(offset)
	if seek := r.cache.remoteSeek.Load(); err == nil && seek != nil && seek.key == r.segment.fileKey {
		r.cache.remoteSeek.Store(&remoteSeek{key: seek.key, index: seek.index, offset: offset, batchStart: start})
	}
	return start, err
}

// finishRemoteSeek frees the index after a successful read.
func (r segmentReader) finishRemoteSeek() {
	if seek := r.cache.remoteSeek.Load(); seek != nil && seek.key == r.segment.fileKey {
		r.cache.remoteSeek.CompareAndSwap(seek, nil)
	}
}
