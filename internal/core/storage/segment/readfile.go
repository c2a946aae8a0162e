package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// ReadFile fills buffer with the stored bytes of a segment file from position on.
// It verifies every header, batch and index that the range overlaps. The error
// wraps fs.ErrNotExist if the log lists no such local file, and codec.ErrCorruption
// if the file is damaged. Expired blocks may be returned as zeros instead.
func (l *Log) ReadFile(name string, position int64, buffer []byte) error {
	view, requested := l.copyLayout(), fileRange{position, buffer}
	segment, err := l.resolveRange(&view, name, requested)
	if err != nil {
		return fmt.Errorf("read segment %q: %w", name, err)
	}
	if err = l.newReader(fromMemoryOrFile, &view, segment).readVerified(requested); errors.Is(err, codec.ErrCorruption) || vfs.IsUnreadable(err) {
		err = l.readAroundExpired(name, requested, err)
	}
	if err = l.classifyError(segment, err, fs.ErrNotExist); errors.Is(err, fs.ErrNotExist) {
		if damageErr := l.verifyUndiscardedBlocks(&view, segment, requested); errors.Is(damageErr, codec.ErrCorruption) {
			return damageErr
		}
	}
	return err
}

// resolveRange returns the local file that has name and contains requested.
func (l *Log) resolveRange(view *layout, name string, requested fileRange) (segmentInfo, error) {
	if !l.files.isOpen() {
		return segmentInfo{}, ErrClosed
	}
	key, isSegment := parseFileName(name)
	segment, isListed := view.findFile(key)
	if !isSegment || !isListed {
		return segmentInfo{}, fs.ErrNotExist
	}
	if requested.start < 0 || int64(len(requested.buffer)) > segment.getFileBytes()-requested.start {
		return segmentInfo{}, fmt.Errorf("%d bytes at position %d exceed the size of %d: %w",
			len(requested.buffer), requested.start, segment.getFileBytes(), errcode.ErrInvalidArgument)
	}
	return segment, nil
}

// fileRange is a buffer for the bytes of a file from start on.
type fileRange struct {
	start  int64
	buffer []byte
}

func (r fileRange) getEnd() int64 { return r.start + int64(len(r.buffer)) }

// fill copies the part of data, the bytes at position, that overlaps the range.
func (r fileRange) fill(position int64, data []byte) {
	start := max(position, r.start)
	if start < min(position+int64(len(data)), r.getEnd()) {
		copy(r.buffer[start-r.start:], data[start-position:])
	}
}

func (r segmentReader) readVerified(requested fileRange) error {
	if requested.start < fileHeaderBytes {
		header, err := r.readFileHeader()
		if err != nil {
			return err
		}
		requested.fill(0, header)
	}
	index, err := r.getIndex()
	if err != nil {
		return err
	}
	if requested.getEnd() > r.segment.end.position {
		requested.fill(r.segment.end.position, index.encode())
	}
	if requested.start >= r.segment.end.position {
		return nil
	}
	firstBlock := index.findByPosition(requested.start)
	lastBlock := max(firstBlock, index.findByPosition(requested.getEnd()-1))
	if isPartOfLargeBatch(&index, firstBlock, requested) {
		err = r.readLargeBatch(&index, firstBlock, requested)
		firstBlock++
	}
	if err == nil && firstBlock <= lastBlock && isPartOfLargeBatch(&index, lastBlock, requested) {
		err = r.readLargeBatch(&index, lastBlock, requested)
		lastBlock--
	}
	if err != nil || firstBlock > lastBlock {
		return err
	}
	position := index.getStart(firstBlock).position
	return r.visitBlocks(&index, firstBlock, lastBlock, func(batch recordbatch.Header) bool {
		toggleChecksumMask(batch)
		requested.fill(position, batch)
		position += int64(len(batch))
		return position < requested.getEnd()
	})
}

func (r segmentReader) readFileHeader() ([]byte, error) {
	expected, actual := encodeFileHeader(r.segment.baseOffset), make([]byte, fileHeaderBytes)
	if err := r.readAt(0, actual); err != nil {
		return nil, err
	}
	// Restore has accepted the format version, so a different one here is damage too.
	if !bytes.Equal(expected, actual) {
		return nil, fmt.Errorf("expected header %x, actual %x: %w", expected, actual, codec.ErrCorruption)
	}
	return actual, nil
}
