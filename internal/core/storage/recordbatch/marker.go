package recordbatch

import "encoding/binary"

// A marker is a control batch with one record, which ends the transaction of its producer. The key is a version and
// the decision (2 bytes each). The value is a version (2 bytes) and a coordinator epoch (4 bytes), both 0, as in Kafka.
// The offset of the transaction's first record (8 bytes) follows. Consumers ignore it, and it lets the index of a
// segment be derived from its batches.
const (
	markerKeyBytes   = 4
	markerValueBytes = 14
	// The record is its length, attributes, two deltas, key length, key, value length, value and header count.
	markerDecisionPosition    = HeaderBytes + 5 + markerKeyBytes - 1
	markerFirstOffsetPosition = markerDecisionPosition + 2 + markerValueBytes - 8
	markerBytes               = markerFirstOffsetPosition + 8 + 1
)

// Marker is the content of a control batch.
type Marker struct {
	ProducerID      int64
	Epoch           int16
	IsCommit        bool
	FirstOffset     int64
	TimestampMillis int64
}

// Encode returns the batch in wire format.
func (m Marker) Encode() []byte {
	batch := make([]byte, HeaderBytes, markerBytes)
	batch = append(binary.AppendVarint(batch, markerBytes-HeaderBytes-1), 0, 0, 0)
	batch = append(binary.AppendVarint(batch, markerKeyBytes), make([]byte, markerKeyBytes)...)
	batch = binary.AppendVarint(batch, markerValueBytes)[:markerBytes]
	if m.IsCommit {
		batch[markerDecisionPosition] = 1
	}
	binary.BigEndian.PutUint64(batch[markerFirstOffsetPosition:], uint64(m.FirstOffset))

	header := Header(batch)
	header[magicPosition] = supportedMagic
	binary.BigEndian.PutUint16(header[attributesPosition:], transactionalFlag|controlFlag)
	binary.BigEndian.PutUint64(header[baseTimestampPosition:], uint64(m.TimestampMillis))
	header.setMaxTimestamp(m.TimestampMillis)
	binary.BigEndian.PutUint64(header[producerIDPosition:], uint64(m.ProducerID))
	binary.BigEndian.PutUint16(header[producerEpochPosition:], uint16(m.Epoch))
	header.setInt32(baseSequencePosition, -1)
	header.seal(0, 1, 1)
	return batch
}

// IsTransactional reports whether the batch belongs to a transaction. That includes its marker.
func (h Header) IsTransactional() bool { return h.getAttributes()&transactionalFlag != 0 }

// IsMarker reports whether the batch ends a transaction.
func (h Header) IsMarker() bool { return h.getAttributes()&controlFlag != 0 }

// GetAbortedOffset returns Marker.FirstOffset if the whole batch h is the marker of an abort.
func (h Header) GetAbortedOffset() (firstOffset int64, isAbort bool) {
	if !h.IsMarker() || h.GetSizeBytes() != markerBytes || h[markerDecisionPosition] != 0 {
		return 0, false
	}
	return h.getInt64(markerFirstOffsetPosition), true
}
