package relay

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// The values of the peer protocol; see docs/formats.md.
const (
	headerBytes      = 12
	helloPrefixBytes = 8
	purposeLink      = 1
	kindSelect       = 1
	kindMessages     = 2
)

// frame is a header followed by its payload.
type frame []byte

func readFrame(input io.Reader) (frame, error) {
	result := make(frame, headerBytes)
	if _, err := io.ReadFull(input, result); err != nil {
		return nil, err
	}
	result = append(result, make(frame, binary.LittleEndian.Uint32(result))...)
	_, err := io.ReadFull(input, result[headerBytes:])
	return result, err
}

// encodeMessages returns no bytes if messages is empty.
func encodeMessages(messages []*raft.Message) frame {
	if len(messages) == 0 {
		return nil
	}
	gather := codec.Gather{Tail: []byte{kindMessages}}
	for _, message := range messages {
		raft.AppendMessage(&gather, message)
	}
	payload := slices.Concat(gather.TakeBuffers()...)
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, codec.Checksum(payload))
	header = binary.LittleEndian.AppendUint32(header, codec.Checksum(header))
	return append(header, payload...)
}

// splitPayload returns the parts of a link's frame. For a hello, kind is a byte of the magic.
func (f frame) splitPayload() (kind byte, body []byte) {
	reader := codec.NewReader(f[headerBytes:])
	return reader.ReadUint8(), reader.ReadFixed(reader.Len())
}

func (f frame) isLinkHello() bool {
	type hello struct {
		Purpose int `cbor:"1,keyasint"`
	}
	decoded, err := codec.Unmarshal[hello](f[min(headerBytes+helloPrefixBytes, len(f)):])
	return err == nil && decoded.Purpose == purposeLink
}
