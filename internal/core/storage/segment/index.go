package segment

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	// maxBlockBytes bounds a block, unless it is a single batch.
	maxBlockBytes      = 64 << 10
	indexEntryBytes    = 24
	indexChecksumBytes = 4
)

// EstimateIndexBytes returns how much the index of an active segment has grown at sizeBytes.
func EstimateIndexBytes(sizeBytes int64) int64 { return sizeBytes / maxBlockBytes * indexEntryBytes }

// boundary is a point before or after a batch of a segment.
type boundary struct {
	offset   int64 // of the next record
	position int64 // in the file
}

// isBefore reports whether at least one record and one byte lie between b and other.
func (b boundary) isBefore(other boundary) bool {
	return b.offset < other.offset && b.position < other.position
}

// skipBatch returns the end of the batch that starts at b.
func (b boundary) skipBatch(header recordbatch.Header) boundary {
	return boundary{offset: header.GetEndOffset(), position: b.position + int64(header.GetSizeBytes())}
}

// indexEntry describes a block: consecutive batches that start at the end of the
// previous block.
type indexEntry struct {
	end          boundary
	maxTimestamp int64
}

// blockIndex is the sparse offset and time index of a segment that has at least
// one batch. A copy is unaffected by later additions to the original.
type blockIndex struct {
	fileKey
	complete []indexEntry
	last     indexEntry // the only block that can still grow
	// aborted is sorted by marker offset.
	aborted []AbortedRange
}

// addBatch extends the last block with batch, or starts a block with it.
func (x *blockIndex) addBatch(batch indexEntry) {
	if batch.end.position-x.getStart(len(x.complete)).position > maxBlockBytes {
		x.complete = append(x.complete, x.last)
	} else {
		batch.maxTimestamp = max(batch.maxTimestamp, x.last.maxTimestamp)
	}
	x.last = batch
}

func (x *blockIndex) countBlocks() int { return len(x.complete) + 1 }

func (x *blockIndex) getEntry(block int) indexEntry {
	if block == len(x.complete) {
		return x.last
	}
	return x.complete[block]
}

func (x *blockIndex) getStart(block int) boundary {
	if block == 0 {
		return boundary{offset: x.baseOffset, position: fileHeaderBytes}
	}
	return x.complete[block-1].end
}

// findByOffset returns the block that contains offset, or else the nearest one.
func (x *blockIndex) findByOffset(offset int64) int {
	return sort.Search(len(x.complete), func(block int) bool { return x.complete[block].end.offset > offset })
}

// findByPosition returns the block that contains position, or else the nearest one.
func (x *blockIndex) findByPosition(position int64) int {
	return sort.Search(len(x.complete), func(block int) bool { return x.complete[block].end.position > position })
}

func (x *blockIndex) encode() []byte {
	encoded := make([]byte, 0, (x.countBlocks()+len(x.aborted))*indexEntryBytes+indexChecksumBytes)
	appendEntry := func(fields ...int64) {
		for _, field := range fields {
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(field))
		}
	}
	for block := range x.countBlocks() {
		entry := x.getEntry(block)
		appendEntry(entry.end.offset, entry.end.position, entry.maxTimestamp)
	}
	for _, aborted := range x.aborted {
		appendEntry(aborted.MarkerOffset, aborted.FirstOffset-aborted.MarkerOffset, aborted.ProducerID)
	}
	return binary.LittleEndian.AppendUint32(encoded, codec.Checksum(encoded))
}

// decodeIndex decodes the index of segment. The result does not alias encoded.
func decodeIndex(encoded []byte, segment segmentInfo) (blockIndex, error) {
	entries := make([]indexEntry, len(encoded)/indexEntryBytes)
	if len(entries) == 0 || len(encoded)%indexEntryBytes != indexChecksumBytes {
		return blockIndex{}, fmt.Errorf("index has the invalid size of %d bytes: %w", len(encoded), codec.ErrCorruption)
	}
	reader := codec.NewReader(encoded)
	for block := range entries {
		end := boundary{offset: int64(reader.ReadUint64()), position: int64(reader.ReadUint64())}
		entries[block] = indexEntry{end: end, maxTimestamp: int64(reader.ReadUint64())}
	}
	if expected, actual := reader.ReadUint32(), codec.Checksum(encoded[:len(encoded)-indexChecksumBytes]); expected != actual {
		return blockIndex{}, fmt.Errorf("index: expected checksum %08x, actual %08x: %w", expected, actual, codec.ErrCorruption)
	}
	lastBlock := len(entries) - 1
	for lastBlock > 0 && entries[lastBlock].end.position < 0 {
		lastBlock--
	}
	var aborted []AbortedRange
	for _, entry := range entries[lastBlock+1:] {
		aborted = append(aborted, AbortedRange{ProducerID: entry.maxTimestamp, FirstOffset: entry.end.offset + entry.end.position, MarkerOffset: entry.end.offset})
	}
	entries = entries[:lastBlock+1]
	if actual := entries[lastBlock].end; actual != segment.end {
		return blockIndex{}, fmt.Errorf("index: expected end %+v, actual %+v: %w", segment.end, actual, codec.ErrCorruption)
	}
	index := blockIndex{fileKey: segment.fileKey, complete: entries[:lastBlock], last: entries[lastBlock], aborted: aborted}
	for block, entry := range entries {
		if start := index.getStart(block); !start.isBefore(entry.end) {
			return blockIndex{}, fmt.Errorf("index: block %d starts at %+v and ends at %+v: %w", block, start, entry.end, codec.ErrCorruption)
		}
	}
	return index, nil
}
