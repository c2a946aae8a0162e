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

// VisitKeys is VisitRecords for keys.
func VisitKeys(batch []byte, visit func(Record) bool) error {
	return visitRecords(batch, nil, false, func(offset, _ int64, content []byte) bool { return visit(parseKey(offset, content)) })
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
// buffers between calls, and is not safe for concurrent use.
type Filter struct {
	kept       []keptRecord
	contents   []byte // of kept
	records    []byte // encoded and not compressed
	compressor compressor
}

type keptRecord struct {
	offset, timestampMillis  int64
	contentStart, contentEnd int
}

// AppendKept appends those records of batch for which isKept holds, and nothing if there are none.
//
// The result spans the offsets of batch, and the records keep their offsets, timestamps, keys, values and
// headers. It is one batch, unless the compression of this package has made that larger than both batch and 512 KiB.
func (f *Filter) AppendKept(destination, batch []byte, isKept func(Record) bool) ([]byte, error) {
	f.kept, f.contents = f.kept[:0], f.contents[:0]
	err := visitRecords(batch, nil, false, func(offset, timestampMillis int64, content []byte) bool {
		if isKept(parseKey(offset, content)) {
			f.kept = append(f.kept, keptRecord{offset, timestampMillis, len(f.contents), len(f.contents) + len(content)})
			f.contents = append(f.contents, content...)
		}
		return true
	})
	switch source := Header(batch); {
	case err != nil || len(f.kept) == 0:
		return destination, err
	case len(f.kept) == int(source.GetRecordCount()):
		return append(destination, batch...), nil
	default:
		return f.appendRange(destination, source, f.kept, source.GetBaseOffset(), source.GetEndOffset()), nil
	}
}

// appendRange appends kept, the records of source between baseOffset and endOffset.
func (f *Filter) appendRange(destination []byte, source Header, kept []keptRecord, baseOffset, endOffset int64) []byte {
	start, maxTimestamp := len(destination), f.encodeRecords(kept, baseOffset, source.getInt64(baseTimestampPosition))
	destination = f.compressor.appendCompressed(append(destination, source[:HeaderBytes]...), source.GetCompression(), f.records)
	if len(destination)-start > HeaderBytes+len(f.records) {
		destination = append(destination[:start+HeaderBytes], f.records...)
		destination[start+attributesPosition+1] &^= compressionMask
	}
	if middle := len(kept) / 2; middle > 0 && len(destination)-start > max(len(source), minSplitBytes) {
		destination = f.appendRange(destination[:start], source, kept[:middle], baseOffset, kept[middle].offset)
		return f.appendRange(destination, source, kept[middle:], kept[middle].offset, endOffset)
	}
	header := Header(destination[start:])
	if header.IsIdempotent() {
		header.setInt32(baseSequencePosition, (source.GetBaseSequence()+int32(baseOffset-source.GetBaseOffset()))&math.MaxInt32)
	}
	header.setMaxTimestamp(maxTimestamp)
	header.seal(baseOffset, endOffset, len(kept))
	return destination
}

// encodeRecords sets f.records.
func (f *Filter) encodeRecords(kept []keptRecord, baseOffset, baseTimestamp int64) (maxTimestamp int64) {
	f.records, maxTimestamp = f.records[:0], math.MinInt64
	for _, record := range kept {
		var buffer [1 + 2*binary.MaxVarintLen64]byte // the attributes, which no bit is defined for, and both deltas
		prefix := binary.AppendVarint(binary.AppendVarint(buffer[:1], record.timestampMillis-baseTimestamp), record.offset-baseOffset)
		content := f.contents[record.contentStart:record.contentEnd]
		f.records = append(append(binary.AppendVarint(f.records, int64(len(prefix)+len(content))), prefix...), content...)
		maxTimestamp = max(maxTimestamp, record.timestampMillis)
	}
	return maxTimestamp
}
