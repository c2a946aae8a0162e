package recordbatch

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/churnlog/churnlog/internal/base/codec"
)

// The header of a zstd block has 3 bytes: the flag of the last block, 2 bits of type, and the size.
const (
	zstdBlockHeaderBytes = 3
	zstdRunLengthBlock   = 1
)

// validateCompressedFraming refuses what the decoders of this package accept and some consumers
// misread. It applies only to new batches, so stored ones stay readable. compressed must decode.
// journal/compression-framing.md has each client's behavior.
func validateCompressedFraming(compression Compression, compressed []byte) error {
	switch compression {
	case CompressionSnappy:
		// kafka-python 2.0 takes any other versions for a raw block.
		if isXerial(compressed) && !bytes.HasPrefix(compressed[len(xerialMagic):], []byte(xerialVersions)) {
			return fmt.Errorf("expected xerial versions %x, actual %x: %w", xerialVersions, compressed[len(xerialMagic):xerialHeaderBytes], ErrInvalidRecord)
		}
	case CompressionLZ4:
		return validateLZ4Frame(compressed)
	case CompressionZstd:
		return validateZstdFrame(compressed)
	case CompressionNone, CompressionGzip: // only decoding finds the end of a gzip member
	}
	return nil
}

// validateZstdFrame requires exactly one frame, because kafka-python decodes only the first.
func validateZstdFrame(frame []byte) error {
	var header zstd.Header
	blocks, err := header.DecodeAndStrip(frame)
	if err != nil || header.Skippable {
		return fmt.Errorf("expected a zstd frame with data first: %w", ErrInvalidRecord)
	}
	reader := codec.NewReader(blocks)
	for isLast := false; !isLast && reader.Err() == nil; {
		var bits int
		for index, value := range reader.ReadFixed(zstdBlockHeaderBytes) {
			bits |= int(value) << (8 * index)
		}
		sizeBytes := bits >> 3
		if isLast = bits&1 != 0; bits>>1&3 == zstdRunLengthBlock {
			sizeBytes = 1
		}
		reader.ReadFixed(sizeBytes)
	}
	if header.HasCheckSum {
		reader.ReadUint32()
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("expected exactly one zstd frame: %w: %w", err, ErrInvalidRecord)
	}
	return nil
}
