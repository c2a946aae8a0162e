package recordbatch_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy/xerial"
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

// Earlier releases have stored such batches, so time lookups must still decode them.
func TestEncodingsThatAConsumerMisreadsAreRefusedButStayReadable(t *testing.T) {
	const gzip, snappy, zstd = recordbatch.CompressionGzip, recordbatch.CompressionSnappy, recordbatch.CompressionZstd
	plain := recordbatchtest.EncodeValues(strings.Repeat("z", 70_000))
	records, compress := plain[recordbatch.HeaderBytes:], recordbatchtest.Compress
	skippable := []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}
	// Each LZ4 frame has a block with the record's fields and first "z", the given blocks, and the remaining bytes.
	prefixBytes := bytes.IndexByte(records, 'z') + 1
	buildLZ4Frame := func(block []byte, decodedBytes int) []byte {
		frame := []byte{0x04, 0x22, 0x4d, 0x18, 0x60, 0x40, 0x82}
		appendBlock := func(data []byte, flag uint32) {
			frame = append(binary.LittleEndian.AppendUint32(frame, uint32(len(data))|flag), data...)
		}
		appendBlock(records[:prefixBytes], 1<<31)
		appendBlock(block, 0)
		for rest := range slices.Chunk(records[prefixBytes+decodedBytes:], 1<<16) {
			appendBlock(rest, 1<<31)
		}
		return append(frame, 0, 0, 0, 0)
	}
	encodeRun := func(sizeBytes int) []byte { // one literal and a match
		extra := sizeBytes - 20
		return slices.Concat([]byte{0x1f, 'z', 1, 0}, bytes.Repeat([]byte{0xff}, extra/0xff), []byte{byte(extra % 0xff)})
	}
	encodeBatch := func(compression recordbatch.Compression, encoded []byte) []byte {
		return recordbatchtest.Modify(plain, func(batch *kmsg.RecordBatch) { batch.Attributes, batch.Records = int16(compression), encoded })
	}
	const shortMatch, lastLiterals = "\x00\x01\x00", "\x50zzzzz"
	require.NoError(t, recordbatch.Validate(encodeBatch(recordbatch.CompressionLZ4,
		buildLZ4Frame(append(encodeRun(1<<16-12), shortMatch+lastLiterals...), 1<<16-3))))

	for name, batch := range map[string][]byte{
		"padded record length":     encodeBatch(recordbatch.CompressionNone, slices.Concat(records[:2], []byte{records[2] | 0x80, 0}, records[3:])),
		"two gzip members":         encodeBatch(gzip, slices.Concat(compress(gzip, records[:5]), compress(gzip, records[5:]))),
		"empty last gzip member":   encodeBatch(gzip, slices.Concat(compress(gzip, records), compress(gzip, nil))),
		"xerial version 2":         encodeBatch(snappy, bytes.Replace(xerial.Encode(nil, records), []byte{0, 0, 0, 1}, []byte{0, 0, 0, 2}, 1)),
		"two zstd frames":          encodeBatch(zstd, slices.Concat(compress(zstd, records[:5]), compress(zstd, records[5:]))),
		"skippable zstd first":     encodeBatch(zstd, slices.Concat(skippable, compress(zstd, records))),
		"skippable zstd last":      encodeBatch(zstd, slices.Concat(compress(zstd, records), skippable)),
		"empty LZ4 block":          encodeBatch(recordbatch.CompressionLZ4, buildLZ4Frame([]byte{0}, 0)),
		"LZ4 block ends in match":  encodeBatch(recordbatch.CompressionLZ4, buildLZ4Frame(encodeRun(100), 100)),
		"four last LZ4 literals":   encodeBatch(recordbatch.CompressionLZ4, buildLZ4Frame(append(encodeRun(100), "\x40zzzz"...), 104)),
		"late match in full block": encodeBatch(recordbatch.CompressionLZ4, buildLZ4Frame(append(encodeRun(1<<16-11), shortMatch+lastLiterals...), 1<<16-2)),
	} {
		assert.ErrorIs(t, recordbatch.Validate(batch), recordbatch.ErrInvalidRecord, name)
		assert.NoError(t, recordbatch.VisitRecords(batch, func(_, _ int64) bool { return true }), name)
	}
}

func TestBatchesOfARealLZ4EncoderAreValid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for iteration := range 400 {
		value := make([]byte, []int{0, 1<<16 - 40}[iteration%2]+random.IntN(60))
		for index := range value {
			value[index] = byte(random.IntN(8) / 7)
		}
		records := recordbatchtest.EncodeValues(string(value))[recordbatch.HeaderBytes:]
		var frame bytes.Buffer
		writer, level := lz4.NewWriter(&frame), []lz4.CompressionLevel{lz4.Fast, lz4.Level1}[random.IntN(2)]
		require.NoError(t, writer.Apply(lz4.BlockSizeOption(lz4.Block64Kb), lz4.CompressionLevelOption(level)))
		_, err := writer.Write(records)
		require.NoError(t, errors.Join(err, writer.Close()))
		require.NoError(t, recordbatch.Validate(encodePayload(recordbatch.CompressionLZ4, 1, frame.Bytes())), "%d bytes", len(value))
	}
}
