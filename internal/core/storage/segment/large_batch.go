package segment

import (
	"fmt"
	"slices"
	"sync"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// A batch has one checksum, but copies, scrubs and repairs read it in parts. The first of them verifies
// the whole batch and derives a checksum for each piece, so that the others read only their own pieces.
const (
	minLargeBatchBytes = 256 << 10
	pieceBytes         = 16 << 10
	// maxLargeBatchCount covers the batches that concurrent readers of one log are in.
	maxLargeBatchCount = 8
)

type largeBatch struct {
	start cursor

	mutex          sync.Mutex
	pieceChecksums []uint32 // nil until the batch has been verified
}

// isPartOfLargeBatch reports whether block is a large batch that extends beyond requested.
func isPartOfLargeBatch(index *blockIndex, block int, requested fileRange) bool {
	start, end := index.getStart(block).position, index.getEntry(block).end.position
	return end-start >= minLargeBatchBytes && (start < requested.start || end > requested.getEnd())
}

// readLargeBatch fills the part of requested that overlaps block, which is a single batch.
func (r segmentReader) readLargeBatch(index *blockIndex, block int, requested fileRange) error {
	batch := r.cache.findOrAddLargeBatch(cursor{index.fileKey, index.getStart(block)})
	batchStart := batch.start.position
	if err := r.files.runningReads.checkNoneHung(r.files.describeRead(index.fileKey, batchStart, index.getEntry(block).end.position)); err != nil {
		return err // that read may hold batch.mutex
	}
	batch.mutex.Lock()
	if batch.pieceChecksums == nil {
		defer batch.mutex.Unlock()
		return r.visitBlocks(index, block, block, func(data recordbatch.Header) bool {
			toggleChecksumMask(data)
			requested.fill(batchStart, data)
			for piece := range slices.Chunk(data, pieceBytes) {
				batch.pieceChecksums = append(batch.pieceChecksums, codec.Checksum(piece))
			}
			return false
		})
	}
	batch.mutex.Unlock()

	pieceIndex := max(requested.start-batchStart, 0) / pieceBytes
	start := batchStart + pieceIndex*pieceBytes
	end := min(batchStart+(requested.getEnd()-batchStart+pieceBytes-1)/pieceBytes*pieceBytes, index.getEntry(block).end.position)
	buffer := acquireScratch()
	defer buffer.release()
	data, err := r.readRange(start, end, buffer)
	if err != nil {
		return err
	}
	for piece := range slices.Chunk(data, pieceBytes) {
		if codec.Checksum(piece) != batch.pieceChecksums[pieceIndex] {
			return fmt.Errorf("batch at offset %d: piece %d has changed: %w", batch.start.offset, pieceIndex, codec.ErrCorruption)
		}
		pieceIndex++
	}
	requested.fill(start, data)
	return nil
}
