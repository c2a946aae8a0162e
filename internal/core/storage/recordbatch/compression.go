package recordbatch

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"golang.org/x/sync/semaphore"
)

// Compression is the codec of a batch's records.
type Compression uint8

// The codecs, with their values in the attributes field.
const (
	CompressionNone Compression = iota
	CompressionGzip
	CompressionSnappy
	CompressionLZ4
	CompressionZstd
)

const (
	// MaxDecompressedBytes bounds the records of one compressed batch.
	MaxDecompressedBytes = 64 << 20
	// maxDecompressorCount bounds the concurrent decompressions of the process, and
	// so their memory, however many connections there are.
	maxDecompressorCount = 4
	// An output buffer starts at initialOutputBytes. Whenever it is too small, it
	// grows by outputGrowthFactor and decompression starts again.
	initialOutputBytes = 64 << 10
	outputGrowthFactor = 4
	// maxZstdWindowBytes is the window that the highest compression level declares.
	// The decoder uses the output buffer as its window and allocates no other.
	maxZstdWindowBytes = 128 << 20
)

// The Java client frames snappy blocks as the xerial library does: a header with
// a magic and two version numbers, then blocks that each follow their length.
const (
	xerialMagic       = "\x82SNAPPY\x00"
	xerialVersions    = "\x00\x00\x00\x01\x00\x00\x00\x01"
	xerialHeaderBytes = 16
	xerialLengthBytes = 4
)

var (
	decompressorSlots = semaphore.NewWeighted(maxDecompressorCount)
	decompressorPool  = sync.Pool{New: func() any { return newDecompressor() }}
)

// Budget limits the decompression of a caller that must neither block nor compute for long.
// A nil *Budget is unlimited.
type Budget struct{ RemainingBytes int }

// decompressor holds the reusable state of all codecs. Its decode methods fill
// output, and return io.ErrShortBuffer if it is too small.
type decompressor struct {
	input       bytes.Reader
	output      []byte
	gzipReader  gzip.Reader
	lz4Reader   *lz4.Reader
	zstdDecoder *zstd.Decoder
	// isStrict refuses a second gzip member, whose records librdkafka would skip.
	isStrict bool
}

func newDecompressor() *decompressor {
	zstdDecoder, err := zstd.NewReader(nil,
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(err) // the options are constant
	}
	return &decompressor{output: make([]byte, initialOutputBytes), lz4Reader: lz4.NewReader(nil), zstdDecoder: zstdDecoder}
}

// acquireDecompressor waits only if budget is nil.
func acquireDecompressor(budget *Budget) (*decompressor, error) {
	if budget == nil {
		_ = decompressorSlots.Acquire(context.Background(), 1) // fails only when the context ends
	} else if !decompressorSlots.TryAcquire(1) {
		return nil, ErrOverBudget
	}
	return decompressorPool.Get().(*decompressor), nil
}

func (d *decompressor) release() {
	d.input.Reset(nil)
	if len(d.output) < MaxDecompressedBytes {
		decompressorPool.Put(d)
	}
	decompressorSlots.Release(1)
}

// decompress returns the records in input. They are valid until release.
func (d *decompressor) decompress(compression Compression, input []byte, budget *Budget) ([]byte, error) {
	if budget != nil {
		return d.decompressWithin(compression, input, budget)
	}
	for {
		sizeBytes, err := d.decode(compression, d.output, input)
		switch {
		case err == nil:
			return d.output[:sizeBytes], nil
		case !errors.Is(err, io.ErrShortBuffer):
			return nil, fmt.Errorf("decompress %d bytes with codec %d: %w: %w", len(input), compression, err, ErrInvalidRecord)
		case len(d.output) == MaxDecompressedBytes:
			return nil, fmt.Errorf("decompress %d bytes with codec %d: %w", len(input), compression, ErrTooLarge)
		}
		d.output = make([]byte, min(len(d.output)*outputGrowthFactor, MaxDecompressedBytes))
	}
}

func (d *decompressor) decompressWithin(compression Compression, input []byte, budget *Budget) ([]byte, error) {
	if len(input) > budget.RemainingBytes {
		return nil, ErrOverBudget
	}
	sizeBytes, err := d.decode(compression, d.output[:min(budget.RemainingBytes, len(d.output))], input)
	if err != nil {
		return nil, ErrOverBudget
	}
	budget.RemainingBytes -= sizeBytes
	return d.output[:sizeBytes], nil
}

func (d *decompressor) decode(compression Compression, output, input []byte) (int, error) {
	d.input.Reset(input)
	switch compression {
	case CompressionGzip:
		if err := d.gzipReader.Reset(&d.input); err != nil {
			return 0, err
		}
		d.gzipReader.Multistream(!d.isStrict)
		sizeBytes, err := decodeStream(output, &d.gzipReader)
		if err == nil && d.input.Len() > 0 {
			err = fmt.Errorf("expected one gzip member, but %d bytes follow it", d.input.Len())
		}
		return sizeBytes, err
	case CompressionSnappy:
		if isXerial(input) {
			return decodeXerialBlocks(output, input[xerialHeaderBytes:])
		}
		return decodeSnappyBlock(output, input)
	case CompressionLZ4:
		d.lz4Reader.Reset(&d.input)
		return decodeStream(output, d.lz4Reader)
	case CompressionZstd:
		return d.decodeZstd(output, input)
	default:
		return 0, ErrUnsupportedCompression
	}
}

func isXerial(input []byte) bool {
	return len(input) >= xerialHeaderBytes && bytes.HasPrefix(input, []byte(xerialMagic))
}

func decodeStream(output []byte, stream io.WriterTo) (int, error) {
	writer := boundedWriter{free: output}
	_, err := stream.WriteTo(&writer)
	return len(output) - len(writer.free), err
}

func (d *decompressor) decodeZstd(output, input []byte) (int, error) {
	records, err := d.zstdDecoder.DecodeAll(input, output[:0:len(output)])
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || len(records) > len(output) {
		return 0, io.ErrShortBuffer
	}
	// The decoder reallocates when it nears the capacity. Otherwise this copies nothing.
	return copy(output, records), err
}

func decodeXerialBlocks(output, input []byte) (int, error) {
	totalBytes := 0
	for len(input) > 0 {
		if len(input) < xerialLengthBytes {
			return 0, io.ErrUnexpectedEOF
		}
		blockEnd := xerialLengthBytes + int64(binary.BigEndian.Uint32(input))
		if blockEnd > int64(len(input)) {
			return 0, io.ErrUnexpectedEOF
		}
		sizeBytes, err := decodeSnappyBlock(output[totalBytes:], input[xerialLengthBytes:blockEnd])
		if err != nil {
			return 0, err
		}
		totalBytes += sizeBytes
		input = input[blockEnd:]
	}
	return totalBytes, nil
}

func decodeSnappyBlock(output, block []byte) (int, error) {
	sizeBytes, err := snappy.DecodedLen(block)
	if err != nil {
		return 0, err
	}
	if sizeBytes > len(output) {
		return 0, io.ErrShortBuffer
	}
	// Decode would also accept the S2 extensions, which consumers cannot read.
	_, err = snappy.DecodeStrict(output, block)
	return sizeBytes, err
}

// boundedWriter fills a fixed buffer.
type boundedWriter struct{ free []byte }

func (w *boundedWriter) Write(data []byte) (int, error) {
	if len(data) > len(w.free) {
		return 0, io.ErrShortBuffer
	}
	w.free = w.free[copy(w.free, data):]
	return len(data), nil
}
