package recordbatch_test

import (
	"errors"
	"testing"

	"github.com/klauspost/compress/snappy/xerial"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// encodePayload returns a batch with a valid header, length and checksum around payload.
func encodePayload(compression recordbatch.Compression, recordCount uint8, payload []byte) []byte {
	return recordbatchtest.Modify(recordbatchtest.EncodeValues(""), func(batch *kmsg.RecordBatch) {
		batch.Attributes, batch.Records = int16(compression), payload
		batch.NumRecords, batch.LastOffsetDelta = int32(recordCount), int32(recordCount)-1
	})
}

// FuzzPayload passes any bytes to the decompressors and to the record parser. franz-go
// must decode whatever Validate accepts.
func FuzzPayload(f *testing.F) {
	const recordCount uint8 = 3
	for codecIndex := range uint8(len(codecNames)) {
		f.Add(codecIndex, recordCount, encodeCompressed(recordbatch.Compression(codecIndex), int(recordCount), 20)[recordbatch.HeaderBytes:])
	}
	records := encodeCompressed(recordbatch.CompressionNone, int(recordCount), 20)[recordbatch.HeaderBytes:]
	f.Add(uint8(recordbatch.CompressionSnappy), recordCount, xerial.Encode(nil, records))
	f.Fuzz(func(t *testing.T, codecIndex, recordCount uint8, payload []byte) {
		batch := encodePayload(recordbatch.Compression(int(codecIndex)%len(codecNames)), recordCount, payload)
		if err := recordbatch.Validate(batch); err != nil {
			require.True(t, errors.Is(err, recordbatch.ErrInvalidRecord) || errors.Is(err, recordbatch.ErrTooLarge), err)
			return
		}
		decoded, err := recordbatchtest.Decode(batch)
		require.NoError(t, err)
		require.Len(t, decoded, int(recordCount))
	})
}

func TestDecompressionLimitIsExact(t *testing.T) {
	// The smaller sizes are those at which the output buffer grows. overheadBytes is a record without its value.
	for totalBytes, overheadBytes := range map[int]int{1 << 20: 11, 4 << 20: 13, recordbatch.MaxDecompressedBytes: 13} {
		for _, sizeBytes := range []int{totalBytes, totalBytes + 1} {
			records := encodeCompressed(recordbatch.CompressionNone, 1, sizeBytes-overheadBytes)[recordbatch.HeaderBytes:]
			require.Equal(t, sizeBytes, len(records))
			for compression := recordbatch.CompressionGzip; compression <= recordbatch.CompressionZstd; compression++ {
				var expected error
				if sizeBytes > recordbatch.MaxDecompressedBytes {
					expected = recordbatch.ErrTooLarge
				}
				batch := encodePayload(compression, 1, recordbatchtest.Compress(compression, records))
				require.ErrorIs(t, recordbatch.Validate(batch), expected, "%d bytes with %s", sizeBytes, codecNames[compression])
			}
		}
	}
}
