package segment

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// scanStepBytes is the least that rebuildIndex reads at a time.
const scanStepBytes = 1 << 20

// locateAfterDamage is locateBatch for the block from start to end, in which any header may be
// damaged. It uses the longest chain of headers that reaches end. The read then verifies the batch.
func (r segmentReader) locateAfterDamage(start, end boundary, offset int64) (boundary, error) {
	buffer := acquireScratch()
	defer buffer.release()
	data, err := r.tolerateDamage().readRange(start.position, end.position, buffer)
	if err != nil {
		return boundary{}, err
	}
	// The intact batches before the damage need no such chain.
	cursor, isFound := start, false
	_ = visitBatches(bytes.Clone(data), start, end, func(batch recordbatch.Header) bool {
		if isFound = batch.GetEndOffset() > offset; !isFound {
			cursor = cursor.skipBatch(batch)
		}
		return !isFound
	})
	for position := cursor.position; !isFound && position+recordbatch.HeaderBytes <= end.position; position++ {
		suffix := data[position-start.position:]
		if first := (boundary{offset: recordbatch.Header(suffix).GetBaseOffset(), position: position}); start.offset <= first.offset && first.offset <= offset {
			cursor, isFound = followHeaders(suffix, first, end, offset)
		}
	}
	if !isFound {
		return boundary{}, fmt.Errorf("the batch with offset %d is damaged: %w", offset, codec.ErrCorruption)
	}
	return cursor, nil
}

// followHeaders returns the start of the batch with offset, if the headers in data lead from start to end.
func followHeaders(data []byte, start, end boundary, offset int64) (found boundary, reachesEnd bool) {
	for len(data) > 0 {
		sizeBytes, err := measureBatch(data, start, end)
		if err != nil {
			return boundary{}, false
		}
		if start.offset <= offset {
			found = start
		}
		data, start = data[sizeBytes:], start.skipBatch(data)
	}
	return found, true
}

// rebuildIndex derives the index of the rolled segment from its batches, up to the first damaged one.
func (r segmentReader) rebuildIndex() (blockIndex, error) {
	release := r.files.store.indexScans.acquire()
	defer release()
	index := r.cache.rebuiltIndex.Load()
	if index == nil || index.fileKey != r.segment.fileKey {
		index = &blockIndex{fileKey: r.segment.fileKey}
		if err := r.scanBatches(index); err != nil && !errors.Is(err, codec.ErrCorruption) {
			return blockIndex{}, err
		}
		r.cache.rebuiltIndex.Store(index)
	}
	if index.last.end.position == 0 {
		return blockIndex{}, fmt.Errorf("the index and the first batch are damaged: %w", codec.ErrCorruption)
	}
	return *index, nil
}

// scanBatches verifies the batches of the segment and adds them to index, which has none.
func (r segmentReader) scanBatches(index *blockIndex) error {
	buffer, cursor := acquireScratch(), index.getStart(0)
	defer buffer.release()
	var data []byte // from cursor on
	load := func(sizeBytes int) (err error) {
		if len(data) < sizeBytes {
			end := min(cursor.position+int64(max(sizeBytes, scanStepBytes)), r.segment.end.position)
			data, err = r.tolerateDamage().readRange(cursor.position, end, buffer)
		}
		return err
	}
	for cursor != r.segment.end {
		if err := load(recordbatch.HeaderBytes); err != nil {
			return err
		}
		sizeBytes, err := measureBatch(data, cursor, r.segment.end)
		if err = cmp.Or(err, load(sizeBytes)); err != nil {
			return err
		}
		if err := unmaskBatch(data[:sizeBytes]); err != nil {
			return err
		}
		entry := indexEntry{end: cursor.skipBatch(data), maxTimestamp: recordbatch.Header(data).GetMaxTimestamp()}
		if cursor.position == fileHeaderBytes {
			index.last = entry
		} else {
			index.addBatch(entry)
		}
		index.aborted = appendAbortedRange(index.aborted, data, cursor.offset)
		data, cursor = data[sizeBytes:], entry.end
	}
	return nil
}
