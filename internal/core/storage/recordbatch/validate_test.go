package recordbatch_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// codecNames is indexed by recordbatch.Compression.
var codecNames = []string{"none", "gzip", "snappy", "lz4", "zstd"}

func encodeCompressed(compression recordbatch.Compression, recordCount, valueBytes int) []byte {
	values := slices.Repeat([]string{strings.Repeat("v", valueBytes)}, recordCount)
	return recordbatchtest.Batch{Records: recordbatchtest.NewRecords(values...), Compression: compression}.Encode()
}

func compressWith(compression recordbatch.Compression, compress func(records []byte) []byte) []byte {
	return recordbatchtest.Modify(encodeCompressed(recordbatch.CompressionNone, 1500, 1000), func(batch *kmsg.RecordBatch) {
		batch.Attributes, batch.Records = int16(compression), compress(batch.Records)
	})
}

func TestValidateAcceptsFranzGoBatches(t *testing.T) {
	for compression, name := range codecNames {
		for _, recordCount := range []int{1, 100, 1039, 1040, 5000} { // around and above the initial output buffer
			batch := encodeCompressed(recordbatch.Compression(compression), recordCount, 1000)
			original := bytes.Clone(batch)
			require.NoError(t, recordbatch.Validate(batch), "%s with %d records", name, recordCount)
			require.Equal(t, original, batch)
		}
	}
}

func TestValidateWithinSpendsItsBudgetOnDecompression(t *testing.T) {
	plainBytes := len(encodeCompressed(recordbatch.CompressionNone, 10, 1000)) - recordbatch.HeaderBytes
	for compression := recordbatch.CompressionGzip; compression <= recordbatch.CompressionZstd; compression++ {
		batch, budget := encodeCompressed(compression, 10, 1000), recordbatch.Budget{RemainingBytes: plainBytes + 5000}
		require.NoError(t, validateWithin(batch, &budget), codecNames[compression])
		require.Equal(t, 5000, budget.RemainingBytes)
		require.ErrorIs(t, validateWithin(batch, &budget), recordbatch.ErrOverBudget, codecNames[compression])
		require.NoError(t, recordbatch.Validate(batch))
	}
	require.NoError(t, validateWithin(encodeCompressed(recordbatch.CompressionNone, 10, 1000), &recordbatch.Budget{}))
}

// The files hold what kcat 1.7.1 with librdkafka 2.0.2 sent: 40 records with a key and a header.
func TestValidateAcceptsLibrdkafkaBatches(t *testing.T) {
	for compression, name := range codecNames {
		batch, err := os.ReadFile("testdata/librdkafka-" + name + ".batch")
		require.NoError(t, err)
		original := bytes.Clone(batch)
		require.NoError(t, recordbatch.Validate(batch), name)
		require.Equal(t, original, batch)
		require.EqualValues(t, compression, recordbatch.Header(batch).GetCompression())
		require.EqualValues(t, 40, recordbatch.Header(batch).GetRecordCount())
	}
}

func TestValidateAcceptsXerialFraming(t *testing.T) {
	batch := compressWith(recordbatch.CompressionSnappy, func(records []byte) []byte { return xerial.Encode(nil, records) })
	require.NoError(t, recordbatch.Validate(batch))
	for _, sizeChange := range []int{-1, 2} {
		require.ErrorIs(t, recordbatch.Validate(recordbatchtest.Modify(batch, func(batch *kmsg.RecordBatch) {
			batch.Records = append(batch.Records, 0, 0)[:len(batch.Records)+sizeChange]
		})), recordbatch.ErrInvalidRecord)
	}
}

func TestValidateAcceptsZstdStreamWithoutContentSize(t *testing.T) {
	require.NoError(t, recordbatch.Validate(compressWith(recordbatch.CompressionZstd, func(records []byte) []byte {
		var compressed bytes.Buffer
		writer, err := zstd.NewWriter(&compressed)
		require.NoError(t, err)
		_, err = writer.Write(records)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		const windowDescriptorPosition, windowOf128MiB = 5, (27 - 10) << 3
		compressed.Bytes()[windowDescriptorPosition] = windowOf128MiB
		return compressed.Bytes()
	})))
}

func TestValidateRefusesS2Extensions(t *testing.T) {
	batch := compressWith(recordbatch.CompressionSnappy, func(records []byte) []byte { return s2.Encode(nil, records) }) //nolint:staticcheck // the test needs this format
	require.ErrorIs(t, recordbatch.Validate(batch), recordbatch.ErrInvalidRecord)
}

func TestValidateRefusesTruncatedCompression(t *testing.T) {
	for compression, name := range codecNames {
		complete := encodeCompressed(recordbatch.Compression(compression), 10, 100)
		for sizeBytes := range len(complete) - recordbatch.HeaderBytes {
			batch := recordbatchtest.Modify(complete, func(batch *kmsg.RecordBatch) { batch.Records = batch.Records[:sizeBytes] })
			require.ErrorIs(t, recordbatch.Validate(batch), recordbatch.ErrInvalidRecord,
				"%s with %d of %d bytes", name, len(batch), len(complete))
		}
	}
}

func TestValidateBoundsDecompression(t *testing.T) {
	const frameBytes = 1 << 20
	for compression := recordbatch.CompressionGzip; compression <= recordbatch.CompressionZstd; compression++ {
		compressed := bytes.Repeat(recordbatchtest.Compress(compression, make([]byte, frameBytes)), recordbatch.MaxDecompressedBytes/frameBytes+1)
		if compression <= recordbatch.CompressionSnappy { // decoding ends with the first gzip member or snappy block
			compressed = recordbatchtest.Compress(compression, make([]byte, recordbatch.MaxDecompressedBytes+1))
		}
		batch := compressWith(compression, func([]byte) []byte { return compressed })
		require.ErrorIs(t, recordbatch.Validate(batch), recordbatch.ErrTooLarge, codecNames[compression])
	}
}

type malformedCase struct {
	name     string
	batch    []byte
	expected error
}

func listMalformedCases() []malformedCase {
	valid := recordbatchtest.EncodeValues("a")
	modify := func(change func(*kmsg.RecordBatch)) []byte { return recordbatchtest.Modify(valid, change) }
	// The fields are attributes, timestamp delta, offset delta, key, value and headers.
	// Varints are in zigzag encoding: 1 is -1, 2 is 1 and 3 is -2.
	replaceRecord := func(fields ...byte) []byte {
		return modify(func(b *kmsg.RecordBatch) { b.Records = append([]byte{byte(2 * len(fields))}, fields...) })
	}
	return []malformedCase{
		{"empty input", nil, recordbatch.ErrCorrupt},
		{"partial header", valid[:30], recordbatch.ErrCorrupt},
		{"partial records", valid[:len(valid)-1], recordbatch.ErrCorrupt},
		{"two batches", slices.Concat(valid, valid), recordbatch.ErrCorrupt},
		{"negative length", slices.Concat(valid[:8], []byte{0xff}, valid[9:]), recordbatch.ErrCorrupt},
		{"wrong checksum", slices.Concat(valid[:len(valid)-1], []byte{1}), recordbatch.ErrCorrupt},
		{"short message of magic 1", modify(func(b *kmsg.RecordBatch) { b.Magic = 1 })[:35], recordbatch.ErrUnsupportedMagic},
		{"codec 5", modify(func(b *kmsg.RecordBatch) { b.Attributes = 5 }), recordbatch.ErrUnsupportedCompression},
		{"transactional", modify(func(b *kmsg.RecordBatch) { b.Attributes = 0x10 }), recordbatch.ErrTransactional},
		{"control", modify(func(b *kmsg.RecordBatch) { b.Attributes = 0x20 }), recordbatch.ErrTransactional},
		{"log append time", modify(func(b *kmsg.RecordBatch) { b.Attributes = 0x08 }), recordbatch.ErrInvalidRecord},
		{"no records", modify(func(b *kmsg.RecordBatch) { b.NumRecords, b.LastOffsetDelta, b.Records = 0, -1, nil }), recordbatch.ErrInvalidRecord},
		{"missing records", modify(func(b *kmsg.RecordBatch) { b.NumRecords, b.LastOffsetDelta = 1<<30+1, 1<<30 }), recordbatch.ErrInvalidRecord},
		{"wrong last offset delta", modify(func(b *kmsg.RecordBatch) { b.LastOffsetDelta = 5 }), recordbatch.ErrInvalidRecord},
		{"negative epoch", modify(func(b *kmsg.RecordBatch) { b.ProducerID, b.FirstSequence = 1, 0 }), recordbatch.ErrInvalidRecord},
		{"negative sequence", modify(func(b *kmsg.RecordBatch) { b.ProducerID, b.ProducerEpoch = 1, 0 }), recordbatch.ErrInvalidRecord},
		{"bytes after the records", modify(func(b *kmsg.RecordBatch) { b.Records = append(b.Records, 0) }), recordbatch.ErrInvalidRecord},
		{"empty record", replaceRecord(), recordbatch.ErrInvalidRecord},
		{"offset gap", replaceRecord(0, 0, 2, 1, 1, 0), recordbatch.ErrInvalidRecord},
		{"key length -2", replaceRecord(0, 0, 0, 3, 1, 0), recordbatch.ErrInvalidRecord},
		{"value beyond the record", replaceRecord(0, 0, 0, 1, 20, 0), recordbatch.ErrInvalidRecord},
		{"negative header count", replaceRecord(0, 0, 0, 1, 1, 1), recordbatch.ErrInvalidRecord},
		{"null header key", replaceRecord(0, 0, 0, 1, 1, 2, 1, 1), recordbatch.ErrInvalidRecord},
		{"bytes after the headers", replaceRecord(0, 0, 0, 1, 1, 0, 0), recordbatch.ErrInvalidRecord},
		{"varint of 6 bytes", replaceRecord(0, 0, 0x80, 0x80, 0x80, 0x80, 0x80, 0, 1, 1, 0), recordbatch.ErrInvalidRecord},
	}
}

func TestValidateRefusesMalformedBatches(t *testing.T) {
	for _, test := range listMalformedCases() {
		require.ErrorIs(t, recordbatch.Validate(test.batch), test.expected, test.name)
	}
}

func TestValidateCorrectsMaxTimestamp(t *testing.T) {
	expected := recordbatchtest.Batch{Records: []recordbatchtest.Record{{TimestampMillis: 5}, {TimestampMillis: 9}, {TimestampMillis: 2}}}.Encode()
	actual := recordbatchtest.Modify(expected, func(batch *kmsg.RecordBatch) { batch.MaxTimestamp = -1 })
	require.NoError(t, recordbatch.Validate(actual))
	require.Equal(t, expected, actual)
}

func TestSplitReturnsWholeBatches(t *testing.T) {
	expected := [][]byte{recordbatchtest.EncodeValues("a"), recordbatchtest.EncodeValues("b", "c")}
	records := slices.Concat(expected...)
	actual, err := recordbatch.Split(records)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = recordbatch.Split(records[:len(records)-1])
	require.ErrorIs(t, err, recordbatch.ErrCorrupt)
}

func TestHeaderReadsProducerFields(t *testing.T) {
	expected := recordbatchtest.Producer{ID: 1 << 60, Epoch: 3, Sequence: math.MaxInt32}
	header := recordbatch.Header(recordbatchtest.Batch{Records: recordbatchtest.NewRecords("a", "b"), Producer: &expected}.Encode())
	require.Equal(t, expected, recordbatchtest.Producer{ID: header.GetProducerID(), Epoch: header.GetProducerEpoch(), Sequence: header.GetBaseSequence()})
	require.EqualValues(t, 1, header.GetEndSequence())
}

// FuzzValidate checks that a consumer decodes whatever Validate accepts.
func FuzzValidate(f *testing.F) {
	for _, test := range listMalformedCases() {
		f.Add(test.batch)
	}
	for compression := range codecNames {
		f.Add(encodeCompressed(recordbatch.Compression(compression), 3, 20))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		batch := recordbatch.Header(bytes.Clone(input))
		if len(batch) >= recordbatch.HeaderBytes {
			batch.SetBaseOffset(0)
			batch.SetChecksum(recordbatch.ComputeChecksum(batch))
		}
		if recordbatch.Validate(batch) != nil {
			return
		}
		records, err := recordbatchtest.Decode(batch)
		require.NoError(t, err)
		require.Len(t, records, int(batch.GetRecordCount()))
	})
}

func BenchmarkValidate(b *testing.B) {
	for compression, name := range codecNames {
		for _, recordCount := range []int{1, 100} {
			batch := encodeCompressed(recordbatch.Compression(compression), recordCount, 1024)
			b.Run(fmt.Sprintf("codec=%s/records=%d", name, recordCount), func(b *testing.B) {
				b.ReportAllocs()
				b.SetBytes(int64(recordCount) * 1024)
				for b.Loop() {
					if err := recordbatch.Validate(batch); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func validateWithin(batch []byte, budget *recordbatch.Budget) error {
	_, err := recordbatch.ValidateWithin(batch, budget)
	return err
}
