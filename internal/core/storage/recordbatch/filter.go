package recordbatch

import (
	"encoding/binary"
	"math"
)

// MaxOffsetSpan is the most offsets that one batch can span.
const MaxOffsetSpan = math.MaxInt32

// minSplitBytes is the size above which Filter divides a batch that has grown.
const minSplitBytes = 512 << 10

// Record is what compaction knows of a record. Key is valid only during the call that receives it.
type Record struct {
	Offset int64
	// Key is nil for a null key.
	Key []byte
	// IsTombstone means that the value is null.
	IsTombstone bool
}

func parseKey(offset int64, content []byte) Record {
	record, reader := Record{Offset: offset}, fieldReader{input: content}
	if keyBytes := reader.readVarint(); keyBytes != nullLength {
		record.Key = reader.readFixed(keyBytes)
	}
	record.IsTombstone = reader.readVarint() == nullLength
	return record
}

// AppendEmpty appends a batch without records that spans 1 to MaxOffsetSpan offsets. A consumer that reads it continues at endOffset.
func AppendEmpty(destination []byte, baseOffset, endOffset int64, leaderEpoch int32) []byte {
	start := len(destination)
	destination = append(destination, make([]byte, HeaderBytes)...)
	header := Header(destination[start:])
	header[magicPosition] = supportedMagic
	header.SetLeaderEpoch(leaderEpoch)
	for position := baseTimestampPosition; position < recordCountPosition; position++ {
		header[position] = 0xff // -1 for both timestamps, and for the producer's ID, epoch and sequence
	}
	header.seal(baseOffset, endOffset, 0)
	return destination
}

// seal sets the offsets, the record count, the length and the checksum of the whole batch h.
func (h Header) seal(baseOffset, endOffset int64, recordCount int) {
	h.SetBaseOffset(baseOffset)
	h.setInt32(lengthPosition, int32(len(h)-leaderEpochPosition))
	h.setInt32(lastOffsetDeltaPosition, int32(endOffset-baseOffset-1))
	h.setInt32(recordCountPosition, int32(recordCount))
	h.SetChecksum(ComputeChecksum(h))
}

// Filter removes records from stored batches. The zero value is ready for use. It keeps its
// buffers between batches, and is not safe for concurrent use.
type Filter struct {
	source Header
	// plain is source without compression. It aliases source or decompressed.
	plain, decompressed []byte
	kept                []byte // encoded records
	compressor          compressor
}

// Load selects the batch for the other methods, and retains it. The error wraps ErrInvalidRecord or ErrTooLarge.
func (f *Filter) Load(batch []byte) error {
	if f.source, f.plain = batch, batch; f.source.GetCompression() == CompressionNone {
		return nil
	}
	decompressor, _ := acquireDecompressor(nil) // fails only with a budget
	defer decompressor.release()
	decompressor.isStrict = false
	records, err := decompressor.decompress(f.source.GetCompression(), batch[HeaderBytes:], nil)
	f.decompressed = append(append(f.decompressed[:0], batch[:HeaderBytes]...), records...)
	f.plain = f.decompressed
	Header(f.plain).clearCompression()
	return err
}

func (h Header) clearCompression() { h[attributesPosition+1] &^= compressionMask }

// VisitKeys calls visit for each record, until that returns false. The error wraps ErrInvalidRecord.
func (f *Filter) VisitKeys(visit func(Record) bool) error {
	return visitRecords(f.plain, nil, false, func(offset, _ int64, content []byte) bool { return visit(parseKey(offset, content)) })
}

// AppendKept appends the records for whose index isKept holds, which must be at least one. VisitKeys must have accepted all records.
//
// The result spans the offsets of the batch, and the records keep their offsets, timestamps, keys, values and headers.
// It is one batch, unless the compression of this package has made that larger than both the original and 512 KiB.
func (f *Filter) AppendKept(destination []byte, isKept func(index int) bool) []byte {
	return f.appendRange(destination, isKept, f.source.GetBaseOffset(), f.source.GetEndOffset())
}

// appendRange is AppendKept for the offsets from baseOffset to endOffset.
func (f *Filter) appendRange(destination []byte, isKept func(index int) bool, baseOffset, endOffset int64) []byte {
	start, kept := len(destination), f.encodeKept(isKept, baseOffset, endOffset)
	destination = f.compressor.appendCompressed(append(destination, f.source[:HeaderBytes]...), f.source.GetCompression(), f.kept)
	if len(destination)-start > HeaderBytes+len(f.kept) {
		destination = append(destination[:start+HeaderBytes], f.kept...)
		Header(destination[start:]).clearCompression()
	}
	if kept.count > 1 && len(destination)-start > max(len(f.source), minSplitBytes) {
		middleOffset := kept.firstOffset + (kept.lastOffset-kept.firstOffset+1)/2
		return f.appendRange(f.appendRange(destination[:start], isKept, baseOffset, middleOffset), isKept, middleOffset, endOffset)
	}
	header := Header(destination[start:])
	if header.IsIdempotent() {
		header.setInt32(baseSequencePosition, (f.source.GetBaseSequence()+int32(baseOffset-f.source.GetBaseOffset()))&math.MaxInt32)
	}
	header.setMaxTimestamp(kept.maxTimestamp)
	header.seal(baseOffset, endOffset, kept.count)
	return destination
}

// keptRecords describes Filter.kept.
type keptRecords struct {
	count                                 int
	firstOffset, lastOffset, maxTimestamp int64
}

// encodeKept sets f.kept.
func (f *Filter) encodeKept(isKept func(index int) bool, baseOffset, endOffset int64) keptRecords {
	f.kept = f.kept[:0]
	kept, index, baseTimestamp := keptRecords{firstOffset: endOffset, maxTimestamp: math.MinInt64}, -1, f.source.getInt64(baseTimestampPosition)
	mustSucceed(visitRecords(f.plain, nil, false, func(offset, timestampMillis int64, content []byte) bool {
		if index++; baseOffset <= offset && offset < endOffset && isKept(index) {
			var buffer [1 + 2*binary.MaxVarintLen64]byte // the attributes, of which no bit is defined, and both deltas
			prefix := binary.AppendVarint(binary.AppendVarint(buffer[:1], timestampMillis-baseTimestamp), offset-baseOffset)
			f.kept = append(append(binary.AppendVarint(f.kept, int64(len(prefix)+len(content))), prefix...), content...)
			kept = keptRecords{kept.count + 1, min(kept.firstOffset, offset), offset, max(kept.maxTimestamp, timestampMillis)}
		}
		return true
	}))
	return kept
}
