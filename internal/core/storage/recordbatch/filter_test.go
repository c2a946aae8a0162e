package recordbatch_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func newKeyedRecords(count int) []recordbatchtest.Record {
	records := make([]recordbatchtest.Record, count)
	for index := range records {
		records[index] = recordbatchtest.Record{Key: fmt.Append(nil, index), Value: bytes.Repeat([]byte{byte(index)}, 100), TimestampMillis: int64(5000 + index%7*100)}
	}
	return records
}

// requireFiltered compares the result of a Filter with the records of batch as a consumer decodes them.
func requireFiltered(t *testing.T, filter *recordbatch.Filter, batch []byte, isKept func(offset int64) bool) []byte {
	t.Helper()
	expected, err := recordbatchtest.Decode(batch)
	require.NoError(t, err)
	require.NoError(t, filter.Load(batch))
	filtered, hasPrefix := bytes.CutPrefix(filter.AppendKept([]byte("prefix"), func(index int) bool { return isKept(expected[index].Offset) }), []byte("prefix"))
	require.True(t, hasPrefix)
	actual, err := recordbatchtest.Decode(filtered)
	require.NoError(t, err)
	require.Equal(t, slices.DeleteFunc(expected, func(record recordbatchtest.Record) bool { return !isKept(record.Offset) }), actual)
	return filtered
}

func TestFilterKeepsOffsetsContentAndCodec(t *testing.T) {
	var filter recordbatch.Filter
	for compression := range recordbatch.CompressionZstd + 1 {
		batch := recordbatchtest.Batch{Records: newKeyedRecords(2000), Compression: compression}.Encode()
		recordbatch.Header(batch).SetBaseOffset(1000)

		// A producer's validation accepts the framing, if the kept offsets have no gap.
		prefix := requireFiltered(t, &filter, batch, func(offset int64) bool { return offset < 2500 })
		require.NoError(t, recordbatch.Validate(recordbatchtest.Modify(prefix, func(modified *kmsg.RecordBatch) { modified.LastOffsetDelta = 1499 })))

		for _, divisor := range []int64{3, 7} {
			batch = requireFiltered(t, &filter, batch, func(offset int64) bool { return offset%divisor == 0 })
			header := recordbatch.Header(batch)
			require.Equal(t, []int64{1000, 3000}, []int64{header.GetBaseOffset(), header.GetEndOffset()})
			require.Equal(t, compression, header.GetCompression())
		}
		require.EqualValues(t, 5000+(1008-1000)%7*100, recordbatch.Header(batch).GetMaxTimestamp())
	}
}

func TestFilterDividesABatchThatItCompressesWorse(t *testing.T) {
	// The values repeat at a distance that exceeds the window of the filter's encoder.
	records, random := newKeyedRecords(41), rand.NewChaCha8([32]byte{})
	for index := range records {
		if records[index].Value = make([]byte, 100_000); index < 20 {
			_, _ = random.Read(records[index].Value)
		} else {
			records[index].Value = records[index-20].Value
		}
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	require.NoError(t, err)
	batch := recordbatchtest.Modify(recordbatchtest.Batch{Records: records, Producer: &recordbatchtest.Producer{ID: 1, Sequence: 10}}.Encode(), func(modified *kmsg.RecordBatch) {
		modified.Attributes, modified.Records = int16(recordbatch.CompressionZstd), encoder.EncodeAll(modified.Records, nil)
	})
	parts, err := recordbatch.Split(requireFiltered(t, new(recordbatch.Filter), batch, func(offset int64) bool { return offset > 0 }))
	require.NoError(t, err)
	require.Greater(t, len(parts), 1)
	var offset int64
	for _, part := range parts {
		require.LessOrEqual(t, len(part), len(batch))
		require.Equal(t, offset, recordbatch.Header(part).GetBaseOffset())
		require.EqualValues(t, 10+offset, recordbatch.Header(part).GetBaseSequence())
		offset = recordbatch.Header(part).GetEndOffset()
	}
	require.EqualValues(t, 41, offset)
}

func TestEmptyBatchSpansItsOffsets(t *testing.T) {
	batch := recordbatch.Header(recordbatch.AppendEmpty(nil, 5, 5+recordbatch.MaxOffsetSpan, 3))
	require.EqualValues(t, 5+recordbatch.MaxOffsetSpan, batch.GetEndOffset())
	require.False(t, batch.IsIdempotent())
	records, err := recordbatchtest.Decode(batch)
	require.NoError(t, err)
	require.Empty(t, records)
	require.ErrorIs(t, recordbatch.Validate(batch), recordbatch.ErrInvalidRecord)
}

func TestNullAndEmptyKeysDiffer(t *testing.T) {
	records := []recordbatchtest.Record{{Key: []byte{}, Value: []byte{}}, {Key: []byte("k")}}
	keyed, unkeyed := recordbatchtest.Batch{Records: records}.Encode(), recordbatchtest.Batch{Records: append(records, recordbatchtest.Record{})}.Encode()
	var actual []recordbatch.Record
	var filter recordbatch.Filter
	require.NoError(t, filter.Load(unkeyed))
	require.NoError(t, filter.VisitKeys(func(record recordbatch.Record) bool {
		actual = append(actual, record)
		return true
	}))
	require.Equal(t, []recordbatch.Record{{Key: []byte{}}, {Offset: 1, Key: []byte("k"), IsTombstone: true}, {Offset: 2, IsTombstone: true}}, actual)
	_, err := recordbatch.Rules{RequiresKeys: true}.Validate(keyed, nil)
	require.NoError(t, err)
	_, err = recordbatch.Rules{RequiresKeys: true}.Validate(unkeyed, nil)
	require.ErrorIs(t, err, recordbatch.ErrInvalidRecord)
}
