package tcpnet

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// FuzzReadFrame reads a stream whose header has valid checksums and any declared
// size, and then the same stream with one flipped bit.
func FuzzReadFrame(f *testing.F) {
	const limitBytes = 64
	f.Add(uint32(0), []byte{}, uint16(0))
	f.Add(uint32(7), []byte("payload and the next frame"), uint16(8*headerBytes))
	f.Add(uint32(limitBytes), []byte("truncated"), uint16(32))
	f.Add(uint32(limitBytes+1), make([]byte, limitBytes+1), uint16(64))
	f.Fuzz(func(t *testing.T, lengthField uint32, body []byte, bitIndex uint16) {
		declaredBytes := lengthField &^ proofFlag
		readFrame := func(source *bytes.Reader) ([]byte, error) {
			reader := frameReader{source: source}
			reader.frameLimit.Store(limitBytes)
			if reader.readHeader(); reader.err == nil {
				reader.readPayload()
			}
			return reader.payload, reader.err
		}
		expected := body[:min(int(declaredBytes), len(body))]
		stream := binary.LittleEndian.AppendUint32(nil, lengthField)
		stream = binary.LittleEndian.AppendUint32(stream, codec.Checksum(expected))
		stream = append(binary.LittleEndian.AppendUint32(stream, codec.Checksum(stream)), body...)

		reader := bytes.NewReader(stream)
		switch actual, err := readFrame(reader); {
		case declaredBytes > limitBytes:
			require.ErrorIs(t, err, network.ErrFrameTooLarge)
		case int(declaredBytes) > len(body):
			require.Error(t, err)
		default:
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "expected payload %x, actual %x", expected, actual)
			require.Equal(t, len(body)-len(expected), reader.Len())

			stream[int(bitIndex/8)%(headerBytes+len(expected))] ^= 1 << (bitIndex % 8)
			_, err = readFrame(bytes.NewReader(stream))
			require.ErrorIs(t, err, codec.ErrCorruption)
		}
	})
}
