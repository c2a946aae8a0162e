package codec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestGatherCopiesSmallPayloadsAndReferencesLargeOnes(t *testing.T) {
	small, large := make([]byte, minSharedBytes-1), make([]byte, minSharedBytes)
	gather := Gather{Tail: []byte{1}}
	gather.AppendShared(small)
	gather.AppendShared(large)

	buffers := gather.TakeBuffers()
	require.Len(t, buffers, 2)
	require.Len(t, buffers[0], 1+len(small))
	require.Same(t, &large[0], &buffers[1][0])
	require.Empty(t, gather.TakeBuffers())
}

func TestGatherKeepsOrderAndNeverOverwritesTakenBuffers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			gather     Gather
			expected   []byte
			taken      [][]byte
			takenBytes int
		)
		drawPayload := func(t *rapid.T) []byte {
			size := rapid.SampledFrom([]int{0, 1, 9, minSharedBytes - 1, minSharedBytes}).Draw(t, "size")
			payload := bytes.Repeat([]byte{rapid.Byte().Draw(t, "content")}, size)
			expected = append(expected, payload...)
			return payload
		}
		t.Repeat(map[string]func(*rapid.T){
			"append to Tail": func(t *rapid.T) { gather.Tail = append(gather.Tail, drawPayload(t)...) },
			"AppendShared":   func(t *rapid.T) { gather.AppendShared(drawPayload(t)) },
			"TakeBuffers":    func(*rapid.T) { taken, takenBytes = append(taken, gather.TakeBuffers()...), len(expected) },
			"":               func(t *rapid.T) { require.Equal(t, len(expected)-takenBytes, gather.Len()) },
		})
		require.True(t, bytes.Equal(expected, bytes.Join(append(taken, gather.TakeBuffers()...), nil)))
	})
}
