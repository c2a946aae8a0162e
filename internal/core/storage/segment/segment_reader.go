package segment

import (
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// readMode says whether a read may block, and how it handles damage.
type readMode uint8

const (
	fromMemoryOrFile readMode = iota
	fromMemory
	// aroundDamage repeats a read that has found damage. Missing and unreadable pages read as zeros.
	aroundDamage
)

// segmentReader reads and verifies one segment, as one layout lists it. It pins nothing, so only
// Log.classifyError can tell whether a failure is damage.
type segmentReader struct {
	files     *fileSet
	cache     *readCache
	remote    RemoteReader
	mode      readMode
	segment   segmentInfo
	openIndex blockIndex // zero if segment is rolled
}

// newReader requires that view lists segment.
func (l *Log) newReader(mode readMode, view *layout, segment segmentInfo) segmentReader {
	reader := segmentReader{files: l.files, cache: &l.cache, remote: l.remote, mode: mode, segment: segment}
	if !segment.isRolled() {
		reader.openIndex = view.getOpenIndex(segment.fileKey)
	}
	return reader
}

// tolerateDamage returns a copy of r with the mode aroundDamage.
func (r segmentReader) tolerateDamage() segmentReader {
	r.mode = aroundDamage
	return r
}

// readAt fills destination with the stored bytes from position on.
func (r segmentReader) readAt(position int64, destination []byte) error {
	if r.segment.isRemote {
		return r.remote.ReadAt(r.segment.describe(), position, destination)
	}
	return r.files.readAt(r.mode, r.segment.fileKey, position, destination)
}

// getIndex returns the index of the segment.
func (r segmentReader) getIndex() (blockIndex, error) {
	if !r.segment.isRolled() {
		return r.openIndex, nil
	}
	if r.segment.isRemote {
		return r.getRemoteIndex()
	}
	index, err := r.readIndex()
	if r.mode == aroundDamage && errors.Is(err, codec.ErrCorruption) {
		return r.rebuildIndex()
	}
	return index, err
}

func (r segmentReader) readIndex() (blockIndex, error) {
	buffer := acquireScratch()
	defer buffer.release()
	encoded := buffer.resize(r.segment.indexBytes)
	if err := r.readAt(r.segment.end.position, encoded); err != nil {
		return blockIndex{}, err
	}
	return decodeIndex(encoded, r.segment)
}

// locateBatch returns the start of the batch that contains offset.
func (r segmentReader) locateBatch(offset int64) (boundary, error) {
	if offset == r.segment.baseOffset {
		return boundary{offset: offset, position: fileHeaderBytes}, nil
	}
	if start, isCached := r.cache.findCursor(r.segment.fileKey, offset); isCached {
		return start, nil
	}
	index, err := r.getIndex()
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
	case r.mode == aroundDamage:
		return r.locateAfterDamage(start, end, offset)
	}
	err = r.visitBlocks(&index, block, block, func(batch recordbatch.Header) bool {
		if batch.GetEndOffset() > offset {
			return false
		}
		start = start.skipBatch(batch)
		return true
	})
	return start, err
}

// visitBlocks reads the blocks from firstBlock to lastBlock and calls visitBatches.
func (r segmentReader) visitBlocks(index *blockIndex, firstBlock, lastBlock int, visit func(batch recordbatch.Header) bool) error {
	buffer := acquireScratch()
	defer buffer.release()
	start, end := index.getStart(firstBlock), index.getEntry(lastBlock).end
	data, err := r.readRange(start.position, end.position, buffer)
	if err != nil {
		return err
	}
	return visitBatches(data, start, end, visit)
}
