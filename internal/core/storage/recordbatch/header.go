// Package recordbatch reads and validates Kafka record batches of format
// version 2.
//
// A batch is validated once, on the connection that received it. Replication,
// storage and fetches then use only its fixed-size Header and never decode its
// records; only compaction and lookups by time do. All functions are safe for concurrent use.
package recordbatch

import (
	"encoding/binary"
	"math"

	"github.com/churnlog/churnlog/internal/base/codec"
)

// Byte positions of the header fields, which are big-endian.
const (
	baseOffsetPosition      = 0
	lengthPosition          = 8
	leaderEpochPosition     = 12 // the length field counts the bytes from here on
	magicPosition           = 16
	checksumPosition        = 17
	attributesPosition      = 21 // the checksum covers the bytes from here on
	lastOffsetDeltaPosition = 23
	baseTimestampPosition   = 27
	maxTimestampPosition    = 35
	producerIDPosition      = 43
	producerEpochPosition   = 51
	baseSequencePosition    = 53
	recordCountPosition     = 57

	// HeaderBytes is the size of the fields that precede the records.
	HeaderBytes = 61
)

const supportedMagic = 2

// Bits of the attributes field.
const (
	compressionMask   = 0x07
	logAppendTimeFlag = 0x08
	transactionalFlag = 0x10
	controlFlag       = 0x20
)

// Header gives access to the first HeaderBytes bytes of a batch. Any slice that
// starts with them converts to it: Header(batch).
type Header []byte

// GetBaseOffset returns the offset of the first record.
func (h Header) GetBaseOffset() int64 { return h.getInt64(baseOffsetPosition) }

// GetEndOffset returns the offset that follows the batch. After a compaction, some or all offsets before it have no record.
func (h Header) GetEndOffset() int64 {
	return h.GetBaseOffset() + int64(h.getInt32(lastOffsetDeltaPosition)) + 1
}

// GetSizeBytes returns the size of the whole batch according to its length field.
func (h Header) GetSizeBytes() int { return leaderEpochPosition + int(h.getInt32(lengthPosition)) }

// GetLeaderEpoch returns the partition leader epoch.
func (h Header) GetLeaderEpoch() int32 { return h.getInt32(leaderEpochPosition) }

// GetChecksum returns the checksum field.
func (h Header) GetChecksum() uint32 { return binary.BigEndian.Uint32(h[checksumPosition:]) }

// GetCompression returns the codec of the records.
func (h Header) GetCompression() Compression { return Compression(h.getAttributes() & compressionMask) }

// GetMaxTimestamp returns the highest record timestamp, in Unix milliseconds.
func (h Header) GetMaxTimestamp() int64 { return h.getInt64(maxTimestampPosition) }

// IsIdempotent reports whether the batch has a producer ID, epoch and sequence.
func (h Header) IsIdempotent() bool { return h.GetProducerID() >= 0 }

// GetProducerID returns the producer ID.
func (h Header) GetProducerID() int64 { return h.getInt64(producerIDPosition) }

// GetProducerEpoch returns the producer epoch.
func (h Header) GetProducerEpoch() int16 {
	return int16(binary.BigEndian.Uint16(h[producerEpochPosition:]))
}

// GetBaseSequence returns the sequence number of the first record.
func (h Header) GetBaseSequence() int32 { return h.getInt32(baseSequencePosition) }

// GetEndSequence returns the sequence number that follows the last record.
// Sequence numbers wrap from math.MaxInt32 to 0.
func (h Header) GetEndSequence() int32 {
	return (h.GetBaseSequence() + h.GetRecordCount()) & math.MaxInt32
}

// GetRecordCount returns the number of records.
func (h Header) GetRecordCount() int32 { return h.getInt32(recordCountPosition) }

// GetUnprotectedPrefix returns the fields that the batch's checksum does not
// cover: base offset, length, leader epoch and magic.
func (h Header) GetUnprotectedPrefix() []byte { return h[:checksumPosition] }

// SetBaseOffset sets the offset of the first record. The checksum stays valid.
func (h Header) SetBaseOffset(offset int64) {
	binary.BigEndian.PutUint64(h[baseOffsetPosition:], uint64(offset))
}

// SetLeaderEpoch sets the partition leader epoch. The checksum stays valid.
func (h Header) SetLeaderEpoch(epoch int32) {
	binary.BigEndian.PutUint32(h[leaderEpochPosition:], uint32(epoch))
}

// SetChecksum sets the checksum field.
func (h Header) SetChecksum(checksum uint32) {
	binary.BigEndian.PutUint32(h[checksumPosition:], checksum)
}

// ComputeChecksum returns the value that the checksum field of batch must have.
func ComputeChecksum(batch []byte) uint32 { return codec.Checksum(batch[attributesPosition:]) }

func (h Header) setMaxTimestamp(timestampMillis int64) {
	binary.BigEndian.PutUint64(h[maxTimestampPosition:], uint64(timestampMillis))
}

func (h Header) setInt32(position int, value int32) {
	binary.BigEndian.PutUint32(h[position:], uint32(value))
}

func (h Header) getAttributes() uint16 { return binary.BigEndian.Uint16(h[attributesPosition:]) }

func (h Header) getInt32(position int) int32 { return int32(binary.BigEndian.Uint32(h[position:])) }

func (h Header) getInt64(position int) int64 { return int64(binary.BigEndian.Uint64(h[position:])) }
