package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// batchRead is the progress of one call to Read.
type batchRead struct {
	mode           readMode
	output         []byte
	offset         int64 // of the next record to return
	endOffset      int64
	remainingBytes int64
	// allowOversizedBatch exempts the next batch from remainingBytes.
	allowOversizedBatch bool
}

// Read appends whole, verified batches in wire format to destination. The first one
// contains offset, and the last one starts before endOffset. Together they take at
// most maxBytes, except that allowOversizedBatch admits a first batch of any size.
//
// A failure after the first batch only ends the result early. The error wraps
// ErrOffsetOutOfRange, ErrClosed, codec.ErrCorruption or the file system's error.
func (l *Log) Read(destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch bool) ([]byte, error) {
	return l.readBatches(fromMemoryOrFile, destination, offset, endOffset, maxBytes, allowOversizedBatch)
}

// ReadBuffered is Read without I/O. It returns ErrNotBuffered if only Read can tell the result.
// A log that is being read keeps the appends of the last flushInterval in memory, up to
// maxReaderLagBytes of those that it has written.
func (l *Log) ReadBuffered(destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch bool) ([]byte, error) {
	return l.readBatches(fromMemory, destination, offset, endOffset, maxBytes, allowOversizedBatch)
}

func (l *Log) readBatches(mode readMode, destination []byte, offset, endOffset int64, maxBytes int, allowOversizedBatch bool) ([]byte, error) {
	if !l.files.isOpen() {
		return destination, fmt.Errorf("read offset %d: %w", offset, ErrClosed)
	}
	l.files.hasReaders.Store(true)
	view := l.copyLayout()
	if offset < view.startOffset || offset > view.endOffset {
		return destination, fmt.Errorf("read offset %d with start offset %d and end offset %d: %w",
			offset, view.startOffset, view.endOffset, ErrOffsetOutOfRange)
	}
	read := batchRead{
		mode: mode, output: destination, offset: offset, endOffset: min(endOffset, view.endOffset),
		remainingBytes: int64(maxBytes), allowOversizedBatch: allowOversizedBatch,
	}
	for index := view.findSegment(offset); read.canAdd(recordbatch.HeaderBytes); index++ {
		segment := view.getSegment(index)
		err := l.readSegment(&view, segment, &read)
		if err != nil && mode == fromMemory {
			return destination, ErrNotBuffered
		}
		if err != nil && read.offset < l.GetOffsets().Start {
			err = ErrOffsetOutOfRange // the read may have found a new hole
		}
		err = l.classifyErrorFrom(read.offset, segment, err, ErrOffsetOutOfRange)
		if errors.Is(err, codec.ErrCorruption) && len(read.output) == len(destination) {
			read.mode = aroundDamage
			_ = l.readSegment(&view, segment, &read) // err describes the damage
			read.mode = mode
		}
		if err != nil && len(read.output) == len(destination) {
			return destination, err
		}
		if read.offset < segment.end.offset {
			break
		}
	}
	return read.output, nil
}

func (r *batchRead) canAdd(batchBytes int) bool {
	return r.offset < r.endOffset && (int64(batchBytes) <= r.remainingBytes || r.allowOversizedBatch)
}

// readSegment adds the batches of segment that fit to read.
func (l *Log) readSegment(view *layout, segment segmentInfo, read *batchRead) error {
	cursor, err := l.locateBatch(read.mode, view, segment, read.offset)
	if err != nil {
		return err
	}
	data, err := l.readCandidates(segment, cursor, read)
	if err != nil {
		return err
	}
	start := cursor
	for len(data) >= recordbatch.HeaderBytes {
		sizeBytes, err := measureBatch(data, cursor, segment.end)
		if err != nil {
			return err
		}
		if !read.canAdd(sizeBytes) {
			break
		}
		if err := unmaskBatch(data[:sizeBytes]); err != nil {
			return err
		}
		cursor = cursor.skipBatch(data)
		read.output, data = read.output[:len(read.output)+sizeBytes], data[sizeBytes:]
		read.offset, read.remainingBytes, read.allowOversizedBatch = cursor.offset, read.remainingBytes-int64(sizeBytes), false
	}
	l.files.recordClientRead(segment.baseOffset, start, cursor)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cursors.add(cursor)
	return nil
}

// readCandidates reads stored bytes from start on into the spare capacity of
// read.output. They include every batch that read can add.
func (l *Log) readCandidates(segment segmentInfo, start boundary, read *batchRead) ([]byte, error) {
	readPrefix := func(sizeBytes int) ([]byte, error) {
		read.output = slices.Grow(read.output, sizeBytes)
		data := read.output[len(read.output):][:sizeBytes]
		return data, l.files.readForClient(read.mode, segment.baseOffset, start.position, data)
	}
	availableBytes := segment.end.position - start.position
	data, err := readPrefix(int(min(max(read.remainingBytes, recordbatch.HeaderBytes), availableBytes)))
	if err != nil || !read.allowOversizedBatch {
		return data, err
	}
	firstBatchBytes, err := measureBatch(data, start, segment.end)
	if err != nil || firstBatchBytes <= len(data) {
		return data, err
	}
	return readPrefix(firstBatchBytes)
}

// locateBatch returns the start of the batch of segment that contains offset.
func (l *Log) locateBatch(mode readMode, view *layout, segment segmentInfo, offset int64) (boundary, error) {
	if offset == segment.baseOffset {
		return boundary{offset: offset, position: fileHeaderBytes}, nil
	}
	l.mutex.Lock()
	start, isCached := l.cursors.find(offset)
	l.mutex.Unlock()
	if isCached {
		return start, nil
	}
	index, err := l.getIndex(mode, view, segment)
	if err != nil {
		return boundary{}, err
	}
	block := index.findByOffset(offset)
	start, end := index.getStart(block), index.getEntry(block).end
	switch {
	case offset >= end.offset:
		return boundary{}, fmt.Errorf("the rebuilt index ends before offset %d: %w", offset, codec.ErrCorruption)
	case start.offset == offset || end.position-start.position > maxBlockBytes: // such a block is a single batch
		return start, nil
	case mode == aroundDamage:
		return l.locateAfterDamage(segment, start, end, offset)
	}
	err = l.visitBlocks(mode, &index, block, block, func(batch recordbatch.Header) bool {
		if batch.GetEndOffset() > offset {
			return false
		}
		start = start.skipBatch(batch)
		return true
	})
	return start, err
}

// visitBlocks reads the blocks from firstBlock to lastBlock and calls visitBatches.
func (l *Log) visitBlocks(mode readMode, index *blockIndex, firstBlock, lastBlock int, visit func(batch recordbatch.Header) bool) error {
	buffer := acquireScratch()
	defer buffer.release()
	start, end := index.getStart(firstBlock), index.getEntry(lastBlock).end
	data, err := l.files.readRange(mode, index.baseOffset, start.position, end.position, buffer)
	if err != nil {
		return err
	}
	return visitBatches(data, start, end, visit)
}

func (l *Log) getIndex(mode readMode, view *layout, segment segmentInfo) (blockIndex, error) {
	if segment.indexBytes == 0 {
		return view.activeIndex, nil
	}
	index, err := l.readIndex(mode, segment)
	if mode == aroundDamage && errors.Is(err, codec.ErrCorruption) {
		return l.rebuildIndex(segment)
	}
	return index, err
}

// readIndex reads the index of a rolled segment.
func (l *Log) readIndex(mode readMode, segment segmentInfo) (blockIndex, error) {
	buffer := acquireScratch()
	defer buffer.release()
	encoded := buffer.resize(segment.indexBytes)
	if err := l.files.readAt(mode, segment.baseOffset, segment.end.position, encoded); err != nil {
		return blockIndex{}, err
	}
	return decodeIndex(encoded, segment)
}

// classifyError finds the cause of err, the result of a read of segment. A reader
// pins nothing, so the log may have been closed meanwhile, or the segment deleted,
// for which the result wraps errDeleted. Otherwise missing bytes are damage.
func (l *Log) classifyError(segment segmentInfo, err, errDeleted error) error {
	return l.classifyErrorFrom(segment.baseOffset, segment, err, errDeleted)
}

// classifyErrorFrom is classifyError for a read that needs no batch before offset.
func (l *Log) classifyErrorFrom(offset int64, segment segmentInfo, err, errDeleted error) error {
	switch {
	case err == nil:
		return nil
	case !l.files.isOpen():
		err = ErrClosed
	case segment.end.offset <= l.GetOffsets().Start || l.files.isDeleted(segment.baseOffset) || l.isDiscarded(offset):
		err = errDeleted
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("file is missing: %w", codec.ErrCorruption)
	case errors.Is(err, io.EOF):
		err = fmt.Errorf("file has fewer than %d bytes: %w", segment.getFileBytes(), codec.ErrCorruption)
	case vfs.IsUnreadable(err):
		err = fmt.Errorf("%w: %w", err, codec.ErrCorruption)
	}
	err = fmt.Errorf("read segment %q: %w", l.files.getPath(segment.baseOffset), err)
	if errors.Is(err, codec.ErrCorruption) {
		l.files.reportDamage(segment.baseOffset, err)
	}
	return err
}
