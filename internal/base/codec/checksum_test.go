package codec_test

import (
	"math/rand/v2"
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

func TestCombinedChecksumsEqualThatOfTheConcatenation(t *testing.T) {
	input := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(input) // never fails
	for _, secondBytes := range []int{0, 1, 2, 255, 4096, 512 << 10, 1<<21 - 1, len(input)} {
		first, second := input[:len(input)-secondBytes], input[len(input)-secondBytes:]
		actual := codec.CombineChecksums(codec.Checksum(first), codec.Checksum(second), secondBytes)
		require.Equal(t, codec.Checksum(input), actual, "second part of %d bytes", secondBytes)
	}
}
