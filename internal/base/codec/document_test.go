package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
)

type olderDocument struct {
	Name string `cbor:"1,keyasint"`
}

type newerDocument struct {
	Name string `cbor:"1,keyasint"`
	Data []byte `cbor:"2,keyasint"`
}

func requireDecodesAs[T any](t *testing.T, expected T, document any) {
	t.Helper()
	encoded := codec.Marshal(document)
	actual, err := codec.Unmarshal[T](encoded)
	require.NoError(t, err)
	clear(encoded) // the result must not alias it
	require.Equal(t, expected, actual)
}

func TestDocumentKeepsBytesAndInvalidUTF8(t *testing.T) {
	document := newerDocument{Name: "\xff", Data: []byte{1, 2}}
	requireDecodesAs(t, document, document)
}

func TestDocumentFormatCanGainFields(t *testing.T) {
	requireDecodesAs(t, olderDocument{Name: "a"}, newerDocument{Name: "a", Data: []byte{1}})
	requireDecodesAs(t, newerDocument{Name: "a"}, olderDocument{Name: "a"})
}

func TestDocumentMayExceedDefaultElementLimitOfLibrary(t *testing.T) {
	document := make([]bool, 200_000)
	requireDecodesAs(t, document, document)
}

func TestMarshalSortsMapKeys(t *testing.T) {
	const keyCount = 20
	document, expected := map[uint8]uint8{}, []byte{0xa0 + keyCount}
	for key := range uint8(keyCount) {
		document[key] = 0
		expected = append(expected, key, 0)
	}
	require.Equal(t, expected, codec.Marshal(document))
}

func TestMarshalPanicsOnTypeWithoutEncoding(t *testing.T) {
	require.Panics(t, func() { codec.Marshal(func() {}) })
}

func TestUnmarshalRefusesMalformedInput(t *testing.T) {
	for name, input := range map[string][]byte{
		"empty":          nil,
		"truncated":      {0x82, 1},
		"trailing byte":  {0x81, 1, 1},
		"wrong type":     codec.Marshal("text"),
		"2^31 elements":  {0x9a, 0x80, 0, 0, 0},
		"value overflow": codec.Marshal([]uint32{1 << 16}),
	} {
		_, err := codec.Unmarshal[[]uint16](input)
		require.ErrorIs(t, err, codec.ErrMalformed, name)
	}
}
