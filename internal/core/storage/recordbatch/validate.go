package recordbatch

import (
	"errors"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
)

// Every error of Split and Validate wraps one of these. Each comment names the
// matching Kafka error.
var (
	// ErrCorrupt marks a wrong batch length or checksum: CORRUPT_MESSAGE.
	ErrCorrupt = errors.New("corrupt record batch")
	// ErrUnsupportedMagic marks another format version: UNSUPPORTED_FOR_MESSAGE_FORMAT.
	ErrUnsupportedMagic = errors.New("unsupported record batch format")
	// ErrUnsupportedCompression marks an unknown codec: UNSUPPORTED_COMPRESSION_TYPE.
	ErrUnsupportedCompression = errors.New("unsupported compression codec")
	// ErrTransactional marks a control batch, or one that is transactional unlike its request or the reverse: INVALID_RECORD.
	ErrTransactional = errors.New("the transactional attributes do not match the request")
	// ErrInvalidRecord marks a batch that arrived intact but was encoded wrongly: INVALID_RECORD.
	ErrInvalidRecord = errors.New("invalid record")
	// ErrInvalidTimestamp marks a record outside Rules.Timestamps: INVALID_TIMESTAMP.
	ErrInvalidTimestamp = errors.New("the timestamp is outside the topic's bounds")
	// ErrTooLarge marks records above MaxDecompressedBytes: MESSAGE_TOO_LARGE.
	ErrTooLarge = fmt.Errorf("records exceed %d bytes after decompression", MaxDecompressedBytes)
)

// ErrOverBudget means that only Validate can tell whether the batch is valid.
var ErrOverBudget = errors.New("decompression exceeds its budget")

// Split returns the batches that records concatenates. They alias records. It
// checks only their magic and length.
func Split(records []byte) ([][]byte, error) {
	var batches [][]byte
	for len(records) > 0 {
		sizeBytes, err := measureBatch(records)
		if err != nil {
			return nil, fmt.Errorf("batch %d: %w", len(batches), err)
		}
		batches = append(batches, records[:sizeBytes:sizeBytes])
		records = records[sizeBytes:]
	}
	return batches, nil
}

// Validate checks that batch is exactly one batch that a producer may append and
// that every consumer can decode.
//
// Time lookups depend on the header's maximum timestamp, which some producers
// leave unset. If it disagrees with the records, Validate corrects it and the
// checksum in place. It changes no other byte.
func Validate(batch []byte) error {
	_, err := ValidateWithin(batch, nil)
	return err
}

// Digest is a hash of the keys, values and headers of a batch. It omits the timestamps and the
// compression, which a client may change when it retries. The zero value is an unknown digest.
// Digests are stored, so their definition is part of the data format.
type Digest uint32

// ValidateWithin is Validate with a limit. It subtracts the decompressed bytes from budget.
// It returns the digest of an idempotent batch.
func ValidateWithin(batch []byte, budget *Budget) (Digest, error) {
	return Rules{}.Validate(batch, budget)
}

// Rules is what a topic and a request demand of a batch.
type Rules struct {
	// RequiresKeys refuses a null key, as a compacted topic does.
	RequiresKeys bool
	// IsTransactional means that the request has a transactional ID.
	IsTransactional bool
	// Timestamps, unless nil, bounds those of the records that have one.
	Timestamps *TimeRange
}

// TimeRange includes both of its ends.
type TimeRange struct{ MinMillis, MaxMillis int64 }

// noTimestamp is that of a record without one.
const noTimestamp = -1

// Validate is ValidateWithin under r.
func (r Rules) Validate(batch []byte, budget *Budget) (Digest, error) {
	if err := validateFraming(batch); err != nil {
		return 0, err
	}
	header := Header(batch)
	if err := validateHeader(header, r.IsTransactional); err != nil {
		return 0, err
	}
	maxTimestamp, isIdempotent, hash := int64(math.MinInt64), header.IsIdempotent(), xxhash.New()
	hasNullKey := false
	var timestampErr error
	err := visitRecords(batch, budget, true, func(_, timestampMillis int64, content []byte) bool {
		if isIdempotent {
			_, _ = hash.Write(content) // never fails
		}
		maxTimestamp = max(maxTimestamp, timestampMillis)
		hasNullKey = r.RequiresKeys && parseKey(0, content).Key == nil
		if bounds := r.Timestamps; bounds != nil && timestampMillis != noTimestamp && (timestampMillis < bounds.MinMillis || timestampMillis > bounds.MaxMillis) {
			timestampErr = fmt.Errorf("%w: expected %d to %d, actual %d", ErrInvalidTimestamp, bounds.MinMillis, bounds.MaxMillis, timestampMillis)
		}
		return !hasNullKey && timestampErr == nil
	})
	if timestampErr != nil {
		return 0, timestampErr
	}
	if hasNullKey {
		return 0, fmt.Errorf("a compacted topic needs a key in every record: %w", ErrInvalidRecord)
	}
	if err == nil {
		err = validateCompressedFraming(header.GetCompression(), batch[HeaderBytes:])
	}
	if err == nil && maxTimestamp != header.GetMaxTimestamp() {
		header.setMaxTimestamp(maxTimestamp)
		header.SetChecksum(ComputeChecksum(batch))
	}
	if err != nil || !isIdempotent {
		return 0, err
	}
	return max(Digest(hash.Sum64()), 1), nil
}

// measureBatch returns the size of the first batch of input.
func measureBatch(input []byte) (int, error) {
	// Older formats have the magic at the same position, and a shorter header.
	if len(input) > magicPosition && input[magicPosition] != supportedMagic {
		return 0, fmt.Errorf("expected magic %d, actual %d: %w", supportedMagic, input[magicPosition], ErrUnsupportedMagic)
	}
	if len(input) < HeaderBytes {
		return 0, fmt.Errorf("expected a header of %d bytes, actual %d: %w", HeaderBytes, len(input), ErrCorrupt)
	}
	sizeBytes := Header(input).GetSizeBytes()
	if sizeBytes < HeaderBytes || sizeBytes > len(input) {
		return 0, fmt.Errorf("expected a size of %d to %d bytes, actual %d: %w", HeaderBytes, len(input), sizeBytes, ErrCorrupt)
	}
	return sizeBytes, nil
}

func validateFraming(batch []byte) error {
	sizeBytes, err := measureBatch(batch)
	if err != nil {
		return err
	}
	if sizeBytes < len(batch) {
		return fmt.Errorf("%d bytes follow the batch: %w", len(batch)-sizeBytes, ErrCorrupt)
	}
	if expected, actual := Header(batch).GetChecksum(), ComputeChecksum(batch); expected != actual {
		return fmt.Errorf("expected checksum %08x, actual %08x: %w", expected, actual, ErrCorrupt)
	}
	return nil
}

func validateHeader(header Header, isTransactional bool) error {
	attributes := header.getAttributes()
	recordCount, lastOffsetDelta := header.GetRecordCount(), header.getInt32(lastOffsetDeltaPosition)
	switch {
	case header.IsMarker() || header.IsTransactional() != isTransactional || isTransactional && !header.IsIdempotent():
		return fmt.Errorf("attributes %#04x of producer %d: %w", attributes, header.GetProducerID(), ErrTransactional)
	case attributes&logAppendTimeFlag != 0:
		return fmt.Errorf("attributes %#04x select log append time, which only a broker may: %w", attributes, ErrInvalidRecord)
	case header.GetCompression() > CompressionZstd:
		return fmt.Errorf("codec %d: %w", header.GetCompression(), ErrUnsupportedCompression)
	case recordCount < 1 || lastOffsetDelta != recordCount-1:
		return fmt.Errorf("record count %d with last offset delta %d: %w", recordCount, lastOffsetDelta, ErrInvalidRecord)
	case header.IsIdempotent() && (header.GetProducerEpoch() < 0 || header.GetBaseSequence() < 0):
		return fmt.Errorf("producer %d has a negative epoch (%d) or base sequence (%d): %w",
			header.GetProducerID(), header.GetProducerEpoch(), header.GetBaseSequence(), ErrInvalidRecord)
	}
	return nil
}

// ListNullKeys returns the indexes of the first maxCount records without a key, or fewer if batch is invalid or exceeds budget.
func ListNullKeys(batch []byte, maxCount int, budget *Budget) (indexes []int32) {
	if validateFraming(batch) != nil {
		return nil
	}
	index := int32(0)
	_ = visitRecords(batch, budget, true, func(_, _ int64, content []byte) bool {
		if parseKey(0, content).Key == nil {
			indexes = append(indexes, index)
		}
		index++
		return len(indexes) < maxCount
	})
	return indexes
}
