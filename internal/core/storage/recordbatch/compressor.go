package recordbatch

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// compressorWindowBytes limits the memory of the zstd encoder, and of each consumer's decoder.
const compressorWindowBytes = 1 << 20

// compressor holds the reusable state of the codecs that it has used. The zero value is ready for use.
type compressor struct {
	gzipWriter  *gzip.Writer
	lz4Writer   *lz4.Writer
	zstdEncoder *zstd.Encoder
}

// appendCompressed appends records in a form that passes validateCompressedFraming.
func (c *compressor) appendCompressed(destination []byte, compression Compression, records []byte) []byte {
	switch compression {
	case CompressionGzip:
		if c.gzipWriter == nil {
			c.gzipWriter = gzip.NewWriter(nil)
		}
		return appendStream(destination, c.gzipWriter, records)
	case CompressionSnappy:
		destination = slices.Grow(destination, snappy.MaxEncodedLen(len(records)))
		return append(destination, snappy.Encode(destination[len(destination):cap(destination)], records)...)
	case CompressionLZ4:
		if c.lz4Writer == nil {
			c.lz4Writer = lz4.NewWriter(nil)
			mustSucceed(c.lz4Writer.Apply(lz4.BlockSizeOption(lz4.Block64Kb), lz4.ChecksumOption(false)))
		}
		return appendStream(destination, c.lz4Writer, records)
	case CompressionZstd:
		if c.zstdEncoder == nil {
			var err error
			c.zstdEncoder, err = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressorWindowBytes), zstd.WithEncoderCRC(false))
			mustSucceed(err)
		}
		return c.zstdEncoder.EncodeAll(records, destination)
	default:
		return append(destination, records...)
	}
}

type streamWriter interface {
	io.WriteCloser
	Reset(io.Writer)
}

func appendStream(destination []byte, writer streamWriter, records []byte) []byte {
	output := bytes.NewBuffer(destination)
	writer.Reset(output)
	_, err := writer.Write(records)
	mustSucceed(errors.Join(err, writer.Close()))
	return output.Bytes()
}

// mustSucceed takes an error that no input can cause.
func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}
