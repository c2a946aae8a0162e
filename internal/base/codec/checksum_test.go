package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
)

func TestChecksumIsCRC32CHoweverTheInputIsSplit(t *testing.T) {
	const expected = uint32(0xe3069283) // the standard check value
	input := []byte("123456789")
	for size := range len(input) + 1 {
		require.Equal(t, expected, codec.ExtendChecksum(codec.Checksum(input[:size]), input[size:]))
	}
}
