package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/sched/schedtest"
	"github.com/churnlog/churnlog/internal/storage/vfs"
)

// Real files use direct writes, which repeat the part of a page that precedes a frame.
func TestRestartInsideAPageKeepsEarlierFramesOfRealFiles(t *testing.T) {
	log := &testLog{
		t: t, simulator: schedtest.NewSimulator(1), payloads: rand.NewChaCha8([32]byte{}),
		directory: t.TempDir(), fileBytes: firstFileBytes,
	}
	// The largest record exceeds the write buffer, and extends its file to an unaligned size.
	for _, recordBytes := range []int{1, 300, vfs.PageBytes, 100_000, 100_000, 2 * firstFileBytes, 1} {
		log.openLog(vfs.OS)
		log.commitRecord(recordBytes)
		log.commitRecord(100)
		require.NotZero(t, log.writer.file.offset%vfs.PageBytes)
		require.NoError(t, log.Close())

		history, start, err := log.replayStream(vfs.OS)
		require.NoError(t, err)
		require.Zero(t, start)
		require.Equal(t, log.durableEnd, history.GetEnd())
	}
}

func TestWriterUsesTheSpaceOfAPartialPreallocation(t *testing.T) {
	log := newTestLog(t, 1)
	log.fileBytes = firstFileBytes
	log.restartProcess()
	log.fileSystem.LimitCapacity(testFileBytes + firstFileBytes/2)
	for range 20 {
		log.commitRecord(3000)
	}
}
