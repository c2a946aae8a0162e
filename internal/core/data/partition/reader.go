package partition

import (
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// Errors of reads.
var (
	// ErrOffsetOutOfRange marks a read before the start offset, or a read or trim after the end offset.
	ErrOffsetOutOfRange = segment.ErrOffsetOutOfRange
	// ErrClosed marks a read of a closed machine.
	ErrClosed = segment.ErrClosed
	// ErrNotBuffered is the error of a ReadBuffered that needs a file.
	ErrNotBuffered = segment.ErrNotBuffered
)

// Offsets is the range of retained records.
type Offsets = segment.Offsets

// AbortedRange is an aborted transaction.
type AbortedRange = segment.AbortedRange

// Reader gives access to the applied records of one replica. Unlike its Machine, it is safe
// for concurrent use, and it stays usable after the replica has closed.
type Reader struct {
	log      *segment.Log
	isSealed atomic.Bool
	// cleanedOffset is a copy of CleaningState.CleanedOffset.
	cleanedOffset atomic.Int64
}

// GetReader returns the Reader of machine, or nil if machine is nil or not a partition. It is safe for concurrent use.
func GetReader(machine statemachine.Machine) *Reader {
	if partition, isPartition := machine.(*Machine); isPartition {
		return partition.Reader
	}
	return nil
}

// IsSealed reports whether the partition has applied its final command, because its topic is being deleted.
func (r *Reader) IsSealed() bool { return r.isSealed.Load() }

// GetLastStableOffset returns the offset before which every record is committed or aborted. It never decreases.
func (r *Reader) GetLastStableOffset() int64 { return r.log.GetOffsets().GetStable() }

// GetOffsets returns the range of retained records.
func (r *Reader) GetOffsets() Offsets { return r.log.GetOffsets() }

// Read appends whole batches in wire format to destination; see segment.Log.Read. It may block.
//
// It omits the empty batches that compaction leaves, unless no other precedes endOffset. kafka-go misreads
// two in a row, and starts the partition again after a response that has no record.
func (r *Reader) Read(destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch bool) ([]byte, error) {
	return readNonempty(destination, offset, endOffset, func(destination []byte, offset int64) ([]byte, error) {
		return r.log.Read(destination, offset, endOffset, maxBytes, allowOversizedBatch)
	})
}

// ReadStored is Read with the empty batches, so the offsets of its result are contiguous.
func (r *Reader) ReadStored(destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch bool) ([]byte, error) {
	return r.log.Read(destination, offset, endOffset, maxBytes, allowOversizedBatch)
}

// ReadBuffered is Read for the event loop. It serves tailing readers from memory, and
// returns ErrNotBuffered where Read would block.
func (r *Reader) ReadBuffered(destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch bool) ([]byte, error) {
	return readNonempty(destination, offset, endOffset, func(destination []byte, offset int64) ([]byte, error) {
		return r.log.ReadBuffered(destination, offset, endOffset, maxBytes, allowOversizedBatch)
	})
}

// ReadCommitted is Read, or ReadBuffered if isBuffered, for a consumer with read_committed; see segment.Log.ReadCommitted.
func (r *Reader) ReadCommitted(
	destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch, isBuffered bool,
) (batches []byte, aborted []AbortedRange, err error) {
	endOffset = min(endOffset, r.GetLastStableOffset())
	batches, err = readNonempty(destination, offset, endOffset, func(destination []byte, offset int64) (batches []byte, err error) {
		batches, aborted, err = r.log.ReadCommitted(destination, offset, endOffset, maxBytes, allowOversizedBatch, isBuffered)
		return batches, err
	})
	return batches, aborted, err
}

// ReadStoredCommitted is ReadCommitted with the empty batches. It admits a first batch of any size, and may block.
func (r *Reader) ReadStoredCommitted(destination []byte, offset, endOffset int64, maxBytes int) ([]byte, []AbortedRange, error) {
	return r.log.ReadCommitted(destination, offset, endOffset, maxBytes, true, false)
}

// readNonempty repeats read until that has appended a batch with a record, nothing, or the last batch before endOffset.
func readNonempty(destination []byte, offset, endOffset int64, read func(destination []byte, offset int64) ([]byte, error)) ([]byte, error) {
	for {
		output, err := read(destination, offset)
		if err != nil || len(output) == len(destination) {
			return output, err
		}
		keptEnd := len(destination)
		for position := keptEnd; position < len(output); {
			batch := recordbatch.Header(output[position:])
			sizeBytes := batch.GetSizeBytes()
			if offset = batch.GetEndOffset(); batch.GetRecordCount() > 0 || offset >= endOffset && keptEnd == len(destination) {
				if keptEnd < position {
					copy(output[keptEnd:], batch[:sizeBytes])
				}
				keptEnd += sizeBytes
			}
			position += sizeBytes
		}
		if destination = output[:len(destination)]; keptEnd > len(destination) {
			return output[:keptEnd], nil
		}
	}
}

// FindOffsetByTime returns the offset and timestamp of the first retained record
// whose timestamp is at least timestampMillis, or -1 twice. It may block.
func (r *Reader) FindOffsetByTime(timestampMillis int64) (offset, foundMillis int64, err error) {
	return r.log.FindOffsetByTime(timestampMillis)
}
