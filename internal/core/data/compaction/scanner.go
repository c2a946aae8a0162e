package compaction

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// scanner reads the batches of a plan's segments in order.
type scanner struct {
	reader      *partition.Reader
	segments    []segment.Segment
	startOffset int64
	readBytes   int

	position
	buffer []byte
	unread []byte // of buffer
	// aborted has the aborted transactions of buffer, by producer and marker offset.
	aborted []partition.AbortedRange

	totalBytes int64
}

// position locates the next batch of a scanner.
type position struct {
	segmentIndex int
	offset       int64 // follows the last batch that takeBatch has returned
	// recordNumber counts the records of the segment before the next batch. It is valid after seekSegment.
	recordNumber int
}

// seekPosition takes an earlier position, or one before the start of its segment.
func (s *scanner) seekPosition(target position) {
	if s.seekSegment(target.segmentIndex); target.offset > s.offset {
		s.position = target
	}
}

// skipBatches reads once, and drops the batches before offset. It blocks.
func (s *scanner) skipBatches(offset int64) error {
	err := s.fillBuffer()
	for err == nil && len(s.unread) > 0 && s.offset < offset {
		s.takeBatch()
	}
	return err
}

// seekSegment makes the first retained batch of a segment the next one.
func (s *scanner) seekSegment(index int) {
	s.segmentIndex, s.recordNumber, s.unread = index, 0, nil
	s.offset = max(s.segments[index].BaseOffset, s.startOffset)
}

// seekOffset makes the batch with offset, which a segment must have, the next one.
func (s *scanner) seekOffset(offset int64) {
	s.segmentIndex, s.offset, s.unread = 0, offset, nil
	for s.segments[s.segmentIndex].EndOffset <= offset {
		s.segmentIndex++
	}
}

func (s *scanner) isAtSegmentEnd() bool { return s.offset == s.segments[s.segmentIndex].EndOffset }

// fillBuffer reads the next batches, unless some are unread. At the end of a segment, another must follow. It blocks.
func (s *scanner) fillBuffer() (err error) {
	if len(s.unread) > 0 {
		return nil
	}
	if s.isAtSegmentEnd() {
		s.seekSegment(s.segmentIndex + 1)
	}
	s.buffer, s.aborted, err = s.reader.ReadStoredCommitted(s.buffer[:0], s.offset, s.segments[s.segmentIndex].EndOffset, s.readBytes)
	slices.SortFunc(s.aborted, compareMarkers)
	s.unread, s.totalBytes = s.buffer, s.totalBytes+int64(len(s.buffer))
	return err
}

// takeBatch returns the next batch of the buffer and the number of its first record, or nil.
func (s *scanner) takeBatch() (batch recordbatch.Header, recordNumber int) {
	if len(s.unread) == 0 {
		return nil, 0
	}
	sizeBytes := recordbatch.Header(s.unread).GetSizeBytes()
	batch, s.unread, recordNumber = s.unread[:sizeBytes], s.unread[sizeBytes:], s.recordNumber
	// A batch exceeds its segment only after another rewrite, which voids every command of the pass.
	s.offset, s.recordNumber = min(batch.GetEndOffset(), s.segments[s.segmentIndex].EndOffset), recordNumber+int(batch.GetRecordCount())
	return batch, recordNumber
}

func compareMarkers(a, b partition.AbortedRange) int {
	return cmp.Or(cmp.Compare(a.ProducerID, b.ProducerID), cmp.Compare(a.MarkerOffset, b.MarkerOffset))
}

// isAborted reports whether batch, which is in the buffer, has the records of an aborted transaction.
func (s *scanner) isAborted(batch recordbatch.Header) bool {
	if !batch.IsTransactional() || batch.IsMarker() {
		return false
	}
	index, _ := slices.BinarySearchFunc(s.aborted, partition.AbortedRange{ProducerID: batch.GetProducerID(), MarkerOffset: batch.GetBaseOffset()}, compareMarkers)
	return index < len(s.aborted) && s.aborted[index].ProducerID == batch.GetProducerID() && s.aborted[index].FirstOffset <= batch.GetBaseOffset()
}
