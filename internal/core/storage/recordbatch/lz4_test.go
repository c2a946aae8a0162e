package recordbatch_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestOnlyLZ4FramesThatJavaReadsAreValid(t *testing.T) {
	plain := recordbatchtest.EncodeValues("first", "second")
	records := plain[recordbatch.HeaderBytes:]
	compressFrame := func(input []byte, options ...lz4.Option) []byte {
		var frame bytes.Buffer
		writer := lz4.NewWriter(&frame)
		require.NoError(t, writer.Apply(options...))
		_, err := writer.Write(input)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		return frame.Bytes()
	}
	validateFrame := func(frame []byte) error {
		return recordbatch.Validate(recordbatchtest.Modify(plain, func(batch *kmsg.RecordBatch) {
			batch.Attributes, batch.Records = int16(recordbatch.CompressionLZ4), frame
		}))
	}
	minimal := compressFrame(records, lz4.ChecksumOption(false))
	require.NoError(t, validateFrame(minimal))
	require.NoError(t, validateFrame(compressFrame(records, lz4.BlockChecksumOption(true), lz4.SizeOption(uint64(len(records))))))

	for name, frame := range map[string][]byte{
		"linked":       slices.Concat(minimal[:4], []byte{0x40, 0x40, 0xc0}, minimal[7:]),
		"concatenated": slices.Concat(compressFrame(records[:5]), compressFrame(records[5:])),
		"skippable":    slices.Concat([]byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}, minimal),
		"legacy":       compressFrame(records, lz4.LegacyOption(true)),
	} {
		assert.ErrorIs(t, validateFrame(frame), recordbatch.ErrInvalidRecord, name)
	}
}
