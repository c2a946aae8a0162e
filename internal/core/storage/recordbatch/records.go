package recordbatch

import (
	"encoding/binary"
	"fmt"
)

// nullLength is the length of an absent key or value.
const nullLength = -1

// VisitRecords calls visit with the offset and timestamp of each record of batch,
// until visit returns false. The header of batch must be valid. The error wraps
// ErrInvalidRecord or ErrTooLarge.
func VisitRecords(batch []byte, visit func(offset, timestampMillis int64) bool) error {
	return visitRecords(batch, nil, false, func(offset, timestampMillis int64, _ []byte) bool { return visit(offset, timestampMillis) })
}

// visitRecords also passes the encoded key, value and headers of each record as content.
// isStrict refuses the encodings that only batches of earlier releases may have.
func visitRecords(batch []byte, budget *Budget, isStrict bool, visit func(offset, timestampMillis int64, content []byte) bool) error {
	header, records := Header(batch), batch[HeaderBytes:]
	if compression := header.GetCompression(); compression != CompressionNone {
		decompressor, err := acquireDecompressor(budget)
		if err != nil {
			return err
		}
		defer decompressor.release()
		decompressor.isStrict = isStrict
		if records, err = decompressor.decompress(compression, records, budget); err != nil {
			return err
		}
	}
	baseOffset, baseTimestamp := header.GetBaseOffset(), header.getInt64(baseTimestampPosition)
	hasAppendTime := header.HasAppendTime()
	reader, minDelta, endDelta := fieldReader{input: records}, int64(0), header.GetEndOffset()-baseOffset
	for index := range int64(header.GetRecordCount()) {
		if isStrict && hasPaddedVarint(reader.input) { // sarama computes the size of this field from its value
			return fmt.Errorf("the length of record %d is not in its shortest encoding: %w", index, ErrInvalidRecord)
		}
		offsetDelta, timestampDelta, content, isValid := parseRecord(reader.readFixed(reader.readVarint()))
		if !isValid {
			return fmt.Errorf("record %d of %d has inconsistent field lengths: %w", index, header.GetRecordCount(), ErrInvalidRecord)
		}
		// The range has one element, unless a compaction has removed records.
		if maxDelta := endDelta - (int64(header.GetRecordCount()) - index); offsetDelta < minDelta || offsetDelta > maxDelta {
			return fmt.Errorf("expected an offset delta from %d to %d, actual %d: %w", minDelta, maxDelta, offsetDelta, ErrInvalidRecord)
		}
		if hasAppendTime {
			timestampDelta = header.GetMaxTimestamp() - baseTimestamp
		}
		if minDelta = offsetDelta + 1; !visit(baseOffset+offsetDelta, baseTimestamp+timestampDelta, content) {
			return nil
		}
	}
	if len(reader.input) > 0 {
		return fmt.Errorf("%d bytes follow the last record: %w", len(reader.input), ErrInvalidRecord)
	}
	return nil
}

func hasPaddedVarint(input []byte) bool {
	_, sizeBytes := binary.Uvarint(input)
	return sizeBytes > 1 && input[sizeBytes-1] == 0
}

// parseRecord decodes the bytes that follow a record's length field.
func parseRecord(record []byte) (offsetDelta, timestampDelta int64, content []byte, isValid bool) {
	reader := fieldReader{input: record}
	reader.readFixed(1) // attributes
	timestampDelta = reader.readBoundedVarint(binary.MaxVarintLen64)
	offsetDelta = reader.readVarint()
	content = reader.input
	reader.skipNullableBytes() // key
	reader.skipNullableBytes() // value
	headerCount := reader.readVarint()
	for index := int64(0); index < headerCount && !reader.hasFailed; index++ {
		reader.readFixed(reader.readVarint()) // header key
		reader.skipNullableBytes()            // header value
	}
	return offsetDelta, timestampDelta, content, !reader.hasFailed && headerCount >= 0 && len(reader.input) == 0
}

// fieldReader decodes record fields. Unlike codec.Reader it limits a 32-bit varint
// to 5 bytes, as consumers do. After a failure every method returns a zero value.
type fieldReader struct {
	input     []byte
	hasFailed bool
}

func (r *fieldReader) readVarint() int64 { return r.readBoundedVarint(binary.MaxVarintLen32) }

func (r *fieldReader) readBoundedVarint(maxBytes int) int64 {
	if len(r.input) > 0 && r.input[0] < 0x80 { // most fields of a record have one byte
		zigzag := int64(r.input[0])
		r.input = r.input[1:]
		return zigzag>>1 ^ -(zigzag & 1)
	}
	value, sizeBytes := binary.Varint(r.input)
	if sizeBytes <= 0 || sizeBytes > maxBytes {
		*r = fieldReader{hasFailed: true}
		return 0
	}
	r.input = r.input[sizeBytes:]
	return value
}

func (r *fieldReader) readFixed(sizeBytes int64) []byte {
	if sizeBytes < 0 || sizeBytes > int64(len(r.input)) {
		*r = fieldReader{hasFailed: true}
		return nil
	}
	field := r.input[:sizeBytes]
	r.input = r.input[sizeBytes:]
	return field
}

func (r *fieldReader) skipNullableBytes() {
	if sizeBytes := r.readVarint(); sizeBytes != nullLength {
		r.readFixed(sizeBytes)
	}
}
