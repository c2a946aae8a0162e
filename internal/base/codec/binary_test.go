package codec_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/churnlog/churnlog/internal/base/codec"
)

// message has one field of every type that Reader decodes.
type message struct {
	Unsigned uint64
	Signed   int64
	Text     string
	IsSet    bool
	Fixed8   uint8
	Fixed32  uint32
	Fixed64  uint64
}

func encodeMessage(m message) []byte {
	buffer := codec.AppendUvarint(nil, m.Unsigned)
	buffer = binary.AppendVarint(buffer, m.Signed)
	buffer = codec.AppendBytes(buffer, []byte(m.Text))
	buffer = codec.AppendBool(buffer, m.IsSet)
	buffer = append(buffer, m.Fixed8)
	buffer = binary.LittleEndian.AppendUint32(buffer, m.Fixed32)
	return binary.LittleEndian.AppendUint64(buffer, m.Fixed64)
}

func decodeMessage(input []byte) (message, error) {
	reader := codec.NewReader(input)
	decoded := message{
		Unsigned: reader.ReadUvarint(),
		Signed:   reader.ReadVarint(),
		Text:     string(reader.ReadBytes()),
		IsSet:    reader.ReadBool(),
		Fixed8:   reader.ReadUint8(),
		Fixed32:  reader.ReadUint32(),
		Fixed64:  reader.ReadUint64(),
	}
	return decoded, reader.Finish()
}

func TestReaderAcceptsOnlyTheCompleteEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Make[message]().Draw(t, "message")
		encoded := encodeMessage(expected)
		actual, err := decodeMessage(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		for size := range encoded {
			_, err = decodeMessage(encoded[:size])
			require.ErrorIs(t, err, codec.ErrMalformed, "prefix of %d bytes", size)
		}
		_, err = decodeMessage(append(encoded, 0))
		require.ErrorIs(t, err, codec.ErrMalformed)
	})
}

func TestReaderKeepsFirstErrorAndReturnsZeroValues(t *testing.T) {
	reader := codec.NewReader([]byte{1, 1, 1})
	reader.ReadUint8()
	require.Equal(t, 2, reader.Len())
	require.NoError(t, reader.Err())

	require.Zero(t, reader.ReadUint32())
	require.Zero(t, reader.Len())
	require.Zero(t, reader.ReadUvarint())
	require.False(t, reader.ReadBool())
	require.Empty(t, reader.ReadBytes())
	require.EqualError(t, reader.Finish(), "expected 4 bytes at byte offset 1 of 3: malformed encoding")
}

func TestReaderRefusesImpossibleSizes(t *testing.T) {
	for name, input := range map[string][]byte{
		"above the input size": {3, 0, 0},
		"above MaxInt":         codec.AppendUvarint(nil, uint64(math.MaxUint64)),
		"above MaxUint64":      append(bytes.Repeat([]byte{0xff}, binary.MaxVarintLen64), 1),
	} {
		reader := codec.NewReader(input)
		require.Zero(t, reader.ReadCount(), name)
		require.ErrorIs(t, reader.Err(), codec.ErrMalformed, name)
	}
	reader := codec.NewReader([]byte{0})
	require.Nil(t, reader.ReadFixed(-1))
	require.ErrorIs(t, reader.Err(), codec.ErrMalformed)
}

func TestReadBytesAliasesOnlyItsOwnField(t *testing.T) {
	input := []byte{1, 'a', 'b'}
	reader := codec.NewReader(input)
	field := reader.ReadBytes()
	require.Same(t, &input[1], &field[0])
	require.Equal(t, 1, cap(field))
}

func FuzzReader(f *testing.F) {
	f.Add(encodeMessage(message{Unsigned: math.MaxUint64, Signed: math.MinInt64, Text: "text"}))
	f.Add([]byte{0, 0, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, err := decodeMessage(input); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
	})
}
