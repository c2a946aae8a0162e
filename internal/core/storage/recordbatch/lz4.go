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

// The LZ4 block format: sequences of a token with two lengths, literals, and the offset of a match.
// The last sequence has only literals.
const (
	lz4MinMatchBytes = 4
	lz4LongLength    = 15
	// The decoders in C and Java copy whole words, so they need this many literals after the last match,
	// and this much space in their buffer from the start of that match.
	lz4LastLiteralBytes = 5
	lz4LastMatchBytes   = 12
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
		length := reader.ReadUint32() // 0 after an error
		if length&^lz4UncompressedFlag == 0 {
			break
		}
		block, maxBlockBytes := reader.ReadFixed(int(length&^lz4UncompressedFlag)), 1<<(8+2*(blockSize>>4))
		if length&lz4UncompressedFlag == 0 && !hasValidLZ4BlockEnd(block, maxBlockBytes) {
			return fmt.Errorf("an LZ4 block is empty, or has a match in its last bytes: %w", ErrInvalidRecord)
		}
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

// hasValidLZ4BlockEnd checks the rules for the end of a block, which lz4.Reader does not.
func hasValidLZ4BlockEnd(block []byte, maxBlockBytes int) bool {
	position, decodedBytes, lastMatchStart := 0, 0, -1
	readLength := func(length int) int {
		for isContinued := length == lz4LongLength; isContinued && position < len(block); position++ {
			length += int(block[position])
			isContinued = block[position] == 0xff
		}
		return length
	}
	for position < len(block) {
		token := int(block[position])
		position++
		literalBytes := readLength(token >> 4)
		if position += literalBytes; position >= len(block) {
			if lastMatchStart < 0 {
				return literalBytes > 0
			}
			return literalBytes >= lz4LastLiteralBytes && lastMatchStart <= maxBlockBytes-lz4LastMatchBytes
		}
		position += 2 // the offset of the match
		lastMatchStart = decodedBytes + literalBytes
		decodedBytes = lastMatchStart + lz4MinMatchBytes + readLength(token&lz4LongLength)
	}
	return false
}
