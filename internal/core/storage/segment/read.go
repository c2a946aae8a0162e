package segment

import (
	"errors"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// batchRead is the progress of one call to Read.
type batchRead struct {
	output         []byte
	offset         int64 // of the next record to return
	endOffset      int64
	remainingBytes int64
	// allowOversizedBatch exempts the next batch from remainingBytes.
	allowOversizedBatch bool
	// isCommittedOnly limits the read to the last stable offset, and fills aborted.
	isCommittedOnly bool
	aborted         []AbortedRange
}

// Read appends whole, verified batches in wire format to destination. The first one
// contains offset, and the last one starts before endOffset. Together they take at
// most maxBytes, except that allowOversizedBatch admits a first batch of any size.
//
// A failure after the first batch only ends the result early. The error wraps
// ErrOffsetOutOfRange, ErrClosed, codec.ErrCorruption or the file system's error.
func (l *Log) Read(destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch bool) ([]byte, error) {
	read, err := l.readBatches(fromMemoryOrFile, batchRead{
		output: destination, offset: offset, endOffset: endOffset, remainingBytes: int64(maxBytes), allowOversizedBatch: allowOversizedBatch,
	})
	return read.output, err
}

// ReadBuffered is Read without I/O. It returns ErrNotBuffered if only Read can tell the result.
// A log that is being read keeps the appends of the last flushInterval in memory, up to
// maxReaderLagBytes of those that it has written.
func (l *Log) ReadBuffered(destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch bool) ([]byte, error) {
	read, err := l.readBatches(fromMemory, batchRead{
		output: destination, offset: offset, endOffset: endOffset, remainingBytes: int64(maxBytes), allowOversizedBatch: allowOversizedBatch,
	})
	return read.output, err
}

// readBatches returns initial after its execution, or unchanged with an error.
func (l *Log) readBatches(mode readMode, initial batchRead) (batchRead, error) {
	if !l.files.isOpen() {
		return initial, fmt.Errorf("read offset %d: %w", initial.offset, ErrClosed)
	}
	l.files.hasReaders.Store(true)
	for {
		read := initial
		switch err := l.readCurrentLayout(mode, &read); {
		case err == nil:
			return read, nil
		case !errors.Is(err, errSuperseded):
			return initial, err
		}
	}
}

// readCurrentLayout adds batches from one layout to read.
func (l *Log) readCurrentLayout(mode readMode, read *batchRead) error {
	view, initialBytes := l.copyLayout(), len(read.output)
	if read.offset < view.startOffset || read.offset > view.endOffset {
		return fmt.Errorf("read offset %d with start offset %d and end offset %d: %w",
			read.offset, view.startOffset, view.endOffset, ErrOffsetOutOfRange)
	}
	if read.endOffset = min(read.endOffset, view.endOffset); read.isCommittedOnly {
		read.endOffset = min(read.endOffset, view.getStableOffset())
	}
	for read.canAdd(recordbatch.HeaderBytes) {
		segment, resolveErr := l.resolveSegment(&view, read.offset)
		if resolveErr == nil && read.isCommittedOnly && view.hasAborts() {
			resolveErr = l.collectAborted(mode, &view, segment, read)
		}
		reader, err := l.newReader(mode, &view, segment), resolveErr
		if err == nil {
			err = reader.readBatches(read)
		}
		if err != nil && mode == fromMemory {
			return ErrNotBuffered
		}
		if err != nil && read.offset < l.GetOffsets().Start {
			err = ErrOffsetOutOfRange // the read may have found a new hole
		}
		if resolveErr == nil {
			err = l.classifyErrorFrom(read.offset, segment, err, ErrOffsetOutOfRange)
		}
		if resolveErr == nil && errors.Is(err, codec.ErrCorruption) && len(read.output) == initialBytes {
			_ = reader.tolerateDamage().readBatches(read) // err describes the damage
		}
		if err != nil && len(read.output) == initialBytes {
			return err
		}
		if err == nil && segment.isRemote && len(read.output) > initialBytes {
			l.prefetchNextSegment(&view, segment, read.offset, int64(len(read.output)-initialBytes))
		}
		if resolveErr != nil || read.offset < segment.end.offset {
			break
		}
	}
	return nil
}

func (r *batchRead) canAdd(batchBytes int) bool {
	return r.offset < r.endOffset && (int64(batchBytes) <= r.remainingBytes || r.allowOversizedBatch)
}

// readBatches adds the batches of the segment that fit to read.
func (r segmentReader) readBatches(read *batchRead) error {
	locate := segmentReader.locateBatch
	if r.segment.isRemote {
		locate = segmentReader.locateRemoteBatch
	}
	next, err := locate(r, read.offset)
	if err != nil {
		return err
	}
	data, err := r.readCandidates(next, read)
	if err != nil {
		return err
	}
	start := next
	for len(data) >= recordbatch.HeaderBytes {
		sizeBytes, err := measureBatch(data, next, r.segment.end)
		if err != nil {
			return err
		}
		if r.recordRemoteBatch(sizeBytes); !read.canAdd(sizeBytes) || sizeBytes > len(data) {
			break
		}
		if err := unmaskBatch(data[:sizeBytes]); err != nil {
			return err
		}
		next = next.skipBatch(data)
		read.output, data = read.output[:len(read.output)+sizeBytes], data[sizeBytes:]
		read.offset, read.remainingBytes, read.allowOversizedBatch = next.offset, read.remainingBytes-int64(sizeBytes), false
	}
	r.files.recordClientRead(r.segment.fileKey, start, next)
	r.cache.addCursor(cursor{r.segment.fileKey, next})
	r.finishRemoteSeek()
	return nil
}

// readCandidates reads stored bytes from start on into the spare capacity of
// read.output. They include every batch that read can add, or for a remote segment at least the first.
func (r segmentReader) readCandidates(start boundary, read *batchRead) ([]byte, error) {
	readPrefix := func(sizeBytes int) ([]byte, error) {
		read.output = slices.Grow(read.output, sizeBytes)
		data := read.output[len(read.output):][:sizeBytes]
		return data, r.readForClient(start.position, data)
	}
	availableBytes := r.segment.end.position - start.position
	sizeBytes := min(max(r.chooseReadBytes(read.remainingBytes), recordbatch.HeaderBytes), availableBytes)
	if cachedBytes := r.countCachedBytes(start.position, sizeBytes); cachedBytes >= recordbatch.HeaderBytes && cachedBytes < sizeBytes {
		// Waiting for the rest would keep these bytes in the cache, and with many readers leave no room to load it.
		if data, err := readPrefix(int(cachedBytes)); err == nil && recordbatch.Header(data).GetSizeBytes() <= len(data) {
			return data, nil
		}
	}
	data, err := readPrefix(int(sizeBytes))
	if err != nil || !read.allowOversizedBatch && !r.segment.isRemote {
		return data, err
	}
	firstBatchBytes, err := measureBatch(data, start, r.segment.end)
	if err != nil || firstBatchBytes <= len(data) || !read.canAdd(firstBatchBytes) {
		return data, err
	}
	return readPrefix(firstBatchBytes)
}
