package recordbatch

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
)

// The LZ4 frame format: a magic number, flags, a block size, optional fields, a header checksum,
// blocks that each follow their length, a length of 0, and an optional checksum.
const (
	lz4Magic = 0x184D2204
	// lz4RequiredFlags is format version 1 with independent blocks.
	lz4RequiredFlags       = 0x60
	lz4BlockChecksumFlag   = 0x10
	lz4ContentSizeFlag     = 0x08
	lz4ContentChecksumFlag = 0x04
	lz4OptionalFlags       = lz4BlockChecksumFlag | lz4ContentSizeFlag | lz4ContentChecksumFlag
	lz4BlockSizeMask       = 0x70
	lz4UncompressedFlag    = 1 << 31
)

// validateLZ4Frame requires what the Java client reads: exactly one frame, with independent blocks
// and no dictionary. lz4.Reader also accepts linked blocks, and legacy, skippable and further frames.
func validateLZ4Frame(frame []byte) error {
	reader := codec.NewReader(frame)
	magic, flags, blockSize := reader.ReadUint32(), reader.ReadUint8(), reader.ReadUint8()
	if magic != lz4Magic || flags&^lz4OptionalFlags != lz4RequiredFlags || blockSize&^lz4BlockSizeMask != 0 {
		return fmt.Errorf("expected an LZ4 frame with independent blocks, actual magic %08x and descriptor %02x%02x: %w",
			magic, flags, blockSize, ErrInvalidRecord)
	}
	if flags&lz4ContentSizeFlag != 0 {
		reader.ReadUint64()
	}
	reader.ReadUint8() // header checksum
	for {
		sizeBytes := reader.ReadUint32() &^ lz4UncompressedFlag // 0 after an error
		if sizeBytes == 0 {
			break
		}
		reader.ReadFixed(int(sizeBytes))
		if flags&lz4BlockChecksumFlag != 0 {
			reader.ReadUint32()
		}
	}
	if flags&lz4ContentChecksumFlag != 0 {
		reader.ReadUint32()
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("expected exactly one LZ4 frame: %w: %w", err, ErrInvalidRecord)
	}
	return nil
}
