package wal

import (
	"bytes"
	"encoding/binary"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// A file is a sequence of frames, followed by zeros or by frames from before it was
// recycled. A frame is a header and a payload. Integers are little-endian.
//
//	offset  size  field
//	     0     8  salt of the file
//	     8     8  position of the payload
//	    16     8  size of the payload
//	    24     8  position at which replay begins
//	    32     8  BootID of the writer
//	    40     4  CRC-32C of the payload
//	    44     4  format version
//	    48     4  CRC-32C of the bytes above
//
// Later versions must keep the offsets of the salt and of the last two fields, so
// that this version refuses their frames instead of taking them for a torn tail.
const (
	formatVersion        = 1
	headerChecksumOffset = 48
	headerBytes          = 52
)

type frameHeader struct {
	position        Position
	payloadBytes    uint64
	replayStart     Position
	bootID          identity.BootID
	payloadChecksum uint32
	version         uint32
}

// frame is the content of one commit. Encoding it sets payloadChecksum.
type frame struct {
	frameHeader
	payload [][]byte
}

func (h frameHeader) getEnd() Position { return h.position + Position(h.payloadBytes) }

func (h frameHeader) getFrameBytes() int64 { return headerBytes + int64(h.payloadBytes) }

func appendHeader(buffer []byte, salt uint64, header frameHeader) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, salt)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.position))
	buffer = binary.LittleEndian.AppendUint64(buffer, header.payloadBytes)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.replayStart))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.bootID))
	buffer = binary.LittleEndian.AppendUint32(buffer, header.payloadChecksum)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.version)
	return binary.LittleEndian.AppendUint32(buffer, codec.Checksum(buffer[start:]))
}

// parseHeader reports whether content begins with an intact header that has salt.
func parseHeader(content []byte, salt uint64) (frameHeader, bool) {
	reader := codec.NewReader(content)
	if len(content) < headerBytes || reader.ReadUint64() != salt {
		return frameHeader{}, false
	}
	header := frameHeader{
		position:        Position(reader.ReadUint64()),
		payloadBytes:    reader.ReadUint64(),
		replayStart:     Position(reader.ReadUint64()),
		bootID:          identity.BootID(reader.ReadUint64()),
		payloadChecksum: reader.ReadUint32(),
		version:         reader.ReadUint32(),
	}
	return header, reader.ReadUint32() == codec.Checksum(content[:headerChecksumOffset])
}

// parsePayload reports whether content, which begins with header, has its payload.
func parsePayload(content []byte, header frameHeader) ([]byte, bool) {
	payload := content[headerBytes:]
	if header.payloadBytes > uint64(len(payload)) {
		return nil, false
	}
	payload = payload[:header.payloadBytes]
	return payload, codec.Checksum(payload) == header.payloadChecksum
}

// findHeader returns the first intact header with salt at or after start, and its offset in content or -1.
func findHeader(content []byte, start int, salt uint64) (frameHeader, int) {
	pattern := binary.LittleEndian.AppendUint64(nil, salt)
	for ; ; start++ {
		distance := bytes.Index(content[start:], pattern)
		if distance < 0 {
			return frameHeader{}, -1
		}
		start += distance
		if header, isIntact := parseHeader(content[start:], salt); isIntact {
			return header, start
		}
	}
}
