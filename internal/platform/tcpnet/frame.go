package tcpnet

import (
	"encoding/binary"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// headerBytes is the encoded size of a frameHeader: three little-endian uint32
// values, of which the last is the checksum of the first two. Without that
// checksum, a damaged length would make the reader wait for bytes that never come.
const headerBytes = 12

// proofFlag is added to the length of a frame whose payload comes from Security.ProveSecrets.
const proofFlag = 1 << 31

// frameHeader precedes each payload in a byte stream.
type frameHeader struct {
	payloadBytes    int
	payloadChecksum uint32
	isProof         bool
}

// encodeHeader fills destination with the header of the concatenation of parts.
func encodeHeader(destination *[headerBytes]byte, parts [][]byte, flags uint32, omitsChecksum bool) {
	var header frameHeader
	for _, part := range parts {
		header.payloadBytes += len(part)
		if !omitsChecksum {
			header.payloadChecksum = codec.ExtendChecksum(header.payloadChecksum, part)
		}
	}
	binary.LittleEndian.PutUint32(destination[0:], uint32(header.payloadBytes)|flags)
	binary.LittleEndian.PutUint32(destination[4:], header.payloadChecksum)
	binary.LittleEndian.PutUint32(destination[8:], codec.Checksum(destination[:8]))
}

func decodeHeader(encoded *[headerBytes]byte, maxPayloadBytes int64) (frameHeader, error) {
	if err := verifyChecksum("header", encoded[:8], binary.LittleEndian.Uint32(encoded[8:])); err != nil {
		return frameHeader{}, err
	}
	length := binary.LittleEndian.Uint32(encoded[0:])
	payloadBytes := int64(length &^ proofFlag)
	if payloadBytes > maxPayloadBytes {
		return frameHeader{}, fmt.Errorf("payload of %d bytes exceeds the limit of %d: %w",
			payloadBytes, maxPayloadBytes, network.ErrFrameTooLarge)
	}
	return frameHeader{int(payloadBytes), binary.LittleEndian.Uint32(encoded[4:]), length&proofFlag != 0}, nil
}

func verifyChecksum(section string, data []byte, expected uint32) error {
	if actual := codec.Checksum(data); actual != expected {
		return fmt.Errorf("frame %s of %d bytes: expected checksum %08x, actual %08x: %w",
			section, len(data), expected, actual, codec.ErrCorruption)
	}
	return nil
}
