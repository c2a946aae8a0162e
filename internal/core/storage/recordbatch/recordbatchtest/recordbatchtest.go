// Package recordbatchtest builds and decodes record batches for tests. It uses
// franz-go's codec and compressors, so it shares no parsing code with recordbatch.
package recordbatchtest

import (
	"bytes"
	"fmt"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// lengthPrefixBytes is the size of the base offset and length fields of a batch.
const lengthPrefixBytes = 12

const transactionalFlag = 0x10

// Record is one record of a batch.
type Record struct {
	Key, Value      []byte
	TimestampMillis int64
	// Offset and LeaderEpoch are set by Decode and ignored by Encode.
	Offset      int64
	LeaderEpoch int32
}

// Producer holds the header fields of an idempotent batch.
type Producer struct {
	ID       int64
	Epoch    int16
	Sequence int32
}

// Batch describes a batch as a producer sends it.
type Batch struct {
	Records     []Record  // at least one
	Producer    *Producer // nil unless the batch is idempotent
	Compression recordbatch.Compression
	// IsTransactional requires a Producer.
	IsTransactional bool
}

// NewRecords returns one record for each of values.
func NewRecords(values ...string) []Record {
	records := make([]Record, len(values))
	for index, value := range values {
		records[index].Value = []byte(value)
	}
	return records
}

// EncodeValues returns an uncompressed batch without a producer.
func EncodeValues(values ...string) []byte { return Batch{Records: NewRecords(values...)}.Encode() }

// Encode returns the batch in wire format.
func (b Batch) Encode() []byte {
	producer := Producer{ID: -1, Epoch: -1, Sequence: -1}
	if b.Producer != nil {
		producer = *b.Producer
	}
	batch := kmsg.RecordBatch{
		PartitionLeaderEpoch: -1,
		Magic:                2,
		Attributes:           int16(b.Compression),
		LastOffsetDelta:      int32(len(b.Records) - 1),
		FirstTimestamp:       b.Records[0].TimestampMillis,
		MaxTimestamp:         b.Records[0].TimestampMillis,
		ProducerID:           producer.ID,
		ProducerEpoch:        producer.Epoch,
		FirstSequence:        producer.Sequence,
		NumRecords:           int32(len(b.Records)),
	}
	if b.IsTransactional {
		batch.Attributes |= transactionalFlag
	}
	for index, record := range b.Records {
		batch.MaxTimestamp = max(batch.MaxTimestamp, record.TimestampMillis)
		encoded := kmsg.Record{
			TimestampDelta64: record.TimestampMillis - batch.FirstTimestamp,
			OffsetDelta:      int32(index),
			Key:              record.Key,
			Value:            record.Value,
		}
		encoded.Length = int32(len(encoded.AppendTo(nil)) - 1) // a zero length takes one byte
		batch.Records = encoded.AppendTo(batch.Records)
	}
	batch.Records = Compress(b.Compression, batch.Records)
	return encodeFramed(&batch)
}

// Modify returns a copy of encoded with the changes that modify makes, and with a
// matching length and checksum.
func Modify(encoded []byte, modify func(*kmsg.RecordBatch)) []byte {
	var batch kmsg.RecordBatch
	if err := batch.ReadFrom(bytes.Clone(encoded)); err != nil {
		panic(err)
	}
	modify(&batch)
	return encodeFramed(&batch)
}

// Compress compresses records as franz-go's producer does.
func Compress(compression recordbatch.Compression, records []byte) []byte {
	if compression == recordbatch.CompressionNone {
		return records
	}
	compressor, err := kgo.DefaultCompressor([]kgo.CompressionCodec{
		recordbatch.CompressionGzip:   kgo.GzipCompression(),
		recordbatch.CompressionSnappy: kgo.SnappyCompression(),
		recordbatch.CompressionLZ4:    kgo.Lz4Compression(),
		recordbatch.CompressionZstd:   kgo.ZstdCompression(),
	}[compression])
	if err != nil {
		panic(err)
	}
	compressed, _ := compressor.Compress(new(bytes.Buffer), records)
	return compressed
}

// Decode returns the records of concatenated batches as franz-go's consumer reads
// them. It verifies their checksums.
func Decode(batches []byte) ([]Record, error) {
	return decodeFetched(kgo.ProcessFetchPartitionOpts{}, kmsg.FetchResponseTopicPartition{RecordBatches: batches})
}

// DecodeCommitted is Decode with read_committed, for a response that starts at offset and lists aborted.
func DecodeCommitted(batches []byte, offset int64, aborted []kmsg.FetchResponseTopicPartitionAbortedTransaction) ([]Record, error) {
	return decodeFetched(kgo.ProcessFetchPartitionOpts{Offset: offset, IsolationLevel: kgo.ReadCommitted()},
		kmsg.FetchResponseTopicPartition{RecordBatches: batches, AbortedTransactions: aborted})
}

// DecodeWithMarkers is Decode that includes the records of control batches.
func DecodeWithMarkers(batches []byte) ([]Record, error) {
	return decodeFetched(kgo.ProcessFetchPartitionOpts{KeepControlRecords: true}, kmsg.FetchResponseTopicPartition{RecordBatches: batches})
}

func decodeFetched(options kgo.ProcessFetchPartitionOpts, fetched kmsg.FetchResponseTopicPartition) ([]Record, error) {
	batches := fetched.RecordBatches
	if _, err := recordbatch.Split(batches); err != nil { // a consumer ignores a partial batch
		return nil, err
	}
	partition, _ := kgo.ProcessFetchPartition(options, &fetched, kgo.DefaultDecompressor(), nil)
	if partition.Err != nil {
		return nil, fmt.Errorf("decode %d bytes of batches: %w", len(batches), partition.Err)
	}
	var records []Record
	for _, record := range partition.Records {
		records = append(records, Record{
			Key:             record.Key,
			Value:           record.Value,
			TimestampMillis: record.Timestamp.UnixMilli(),
			Offset:          record.Offset,
			LeaderEpoch:     record.LeaderEpoch,
		})
	}
	return records, nil
}

func encodeFramed(batch *kmsg.RecordBatch) []byte {
	batch.Length = int32(recordbatch.HeaderBytes - lengthPrefixBytes + len(batch.Records))
	encoded := batch.AppendTo(nil)
	recordbatch.Header(encoded).SetChecksum(recordbatch.ComputeChecksum(encoded))
	return encoded
}
