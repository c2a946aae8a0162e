package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/osfs"
)

func TestFramesOfManyOverlappedWritesAreIntact(t *testing.T) {
	source, directory := rand.NewChaCha8([32]byte{}), t.TempDir()
	random, id := rand.New(source), fileID{number: 1, salt: 7}
	file, err := openLogFile(osfs.FS, directory, id)
	require.NoError(t, err)
	defer file.Close()
	head, overflow := make([]byte, 3*vfs.PageBytes), make([]byte, 3*vfs.PageBytes)
	var expected [][]byte
	for range 50 {
		payload := make([]byte, 1+random.IntN(40*vfs.PageBytes))
		_, _ = source.Read(payload) // never fails
		next := &frame{frameHeader: frameHeader{payloadBytes: uint64(len(payload))}, payload: slices.Collect(slices.Chunk(payload, 1+random.IntN(10_000)))}
		data, offset, err := file.prepareLastWrite(next, head, overflow)
		require.NoError(t, err)
		_, err = file.WriteAt(data, offset)
		require.NoError(t, err)
		file.finishFrame(next)
		expected = append(expected, payload)
	}

	content, err := vfs.ReadFile(osfs.FS, id.getPath(directory))
	require.NoError(t, err)
	for _, payload := range expected {
		header, isIntact := parseHeader(content, id.salt)
		require.True(t, isIntact)
		actual, isIntact := parsePayload(content, header)
		require.True(t, isIntact)
		require.Equal(t, payload, actual)
		content = content[header.getFrameBytes():]
	}
}
