package segment

import (
	"encoding/binary"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// A segment file is a header, the batches and, once the segment has been rolled,
// its index:
//
//	header  "CHSG", format version (4 bytes), base offset (8 bytes)
//	batch   Kafka wire format with a masked checksum; see toggleChecksumMask
//	index   per block: end offset, end position, max timestamp (8 bytes each);
//	        per aborted transaction: marker offset, negated span, producer ID (8 bytes each);
//	        then the CRC-32C of these entries (4 bytes)
//
// Integers outside the batches are little-endian. The segment list has the size of each part, and a
// flag for an index with aborted transactions, which earlier releases refuse; see decodeLayout.
const (
	fileVersion     = 1
	fileMagic       = "CHSG"
	fileHeaderBytes = 16
)

func encodeFileHeader(baseOffset int64) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(fileMagic), fileVersion)
	return binary.LittleEndian.AppendUint64(header, uint64(baseOffset))
}

// toggleChecksumMask converts header from wire format to stored format, or back.
// The stored checksum is Kafka's, XORed with the CRC-32C of the fields that Kafka's
// omits. Every byte is thus protected, and a batch keeps its size, so a read goes
// directly into the response and needs no second copy.
func toggleChecksumMask(header recordbatch.Header) {
	header.SetChecksum(header.GetChecksum() ^ codec.Checksum(header.GetUnprotectedPrefix()))
}

// measureBatch returns the size of the stored batch at the start of data, which must
// be the first of the batches from start to end. It reads only the header.
func measureBatch(data []byte, start, end boundary) (int, error) {
	expectedOffset, maxSizeBytes := start.offset, end.position-start.position
	if len(data) < recordbatch.HeaderBytes {
		return 0, fmt.Errorf("batch at offset %d: header has only %d bytes: %w", expectedOffset, len(data), codec.ErrCorruption)
	}
	header := recordbatch.Header(data)
	if actual := header.GetBaseOffset(); actual != expectedOffset {
		return 0, fmt.Errorf("expected a batch at offset %d, actual %d: %w", expectedOffset, actual, codec.ErrCorruption)
	}
	sizeBytes := header.GetSizeBytes()
	if sizeBytes < recordbatch.HeaderBytes || int64(sizeBytes) > maxSizeBytes {
		return 0, fmt.Errorf("batch at offset %d: expected %d to %d bytes, actual %d: %w",
			expectedOffset, recordbatch.HeaderBytes, maxSizeBytes, sizeBytes, codec.ErrCorruption)
	}
	if next := start.skipBatch(header); !start.isBefore(next) || next != end && !next.isBefore(end) {
		return 0, fmt.Errorf("batch at offset %d: its end %+v contradicts the end %+v of its range: %w",
			expectedOffset, next, end, codec.ErrCorruption)
	}
	return sizeBytes, nil
}

// unmaskBatch converts a stored batch to wire format and verifies its checksum.
func unmaskBatch(batch []byte) error {
	header := recordbatch.Header(batch)
	toggleChecksumMask(header)
	if expected, actual := header.GetChecksum(), recordbatch.ComputeChecksum(batch); expected != actual {
		return fmt.Errorf("batch at offset %d: expected checksum %08x, actual %08x: %w",
			header.GetBaseOffset(), expected, actual, codec.ErrCorruption)
	}
	return nil
}

// visitBatches verifies the stored batches that make up data, which spans start
// to end. It passes each to visit in wire format, until visit returns false.
func visitBatches(data []byte, start, end boundary, visit func(batch recordbatch.Header) bool) error {
	for len(data) > 0 {
		sizeBytes, err := measureBatch(data, start, end)
		if err != nil {
			return err
		}
		batch := recordbatch.Header(data[:sizeBytes])
		if err := unmaskBatch(batch); err != nil || !visit(batch) {
			return err
		}
		data, start = data[sizeBytes:], start.skipBatch(batch)
	}
	return nil
}
