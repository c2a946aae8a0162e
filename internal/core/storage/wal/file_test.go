package wal

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/platform/osfs"
)

// Real files use direct writes, which repeat the part of a page that precedes a frame.
func TestRestartInsideAPageKeepsEarlierFramesOfRealFiles(t *testing.T) {
	log := &testLog{
		t: t, simulator: schedtest.NewSimulator(1), payloads: rand.NewChaCha8([32]byte{}),
		directory: t.TempDir(), fileBytes: firstFileBytes,
	}
	// The largest record exceeds the write buffer, and extends its file to an unaligned size.
	for _, recordBytes := range []int{1, 300, vfs.PageBytes, 100_000, 100_000, 2 * firstFileBytes, 1} {
		log.openLog(osfs.FS)
		log.commitRecord(recordBytes)
		log.commitRecord(100)
		require.NotZero(t, log.writer.file.offset%vfs.PageBytes)
		require.NoError(t, log.Close())

		history, start, err := log.replayStream(osfs.FS)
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

func TestOnlyASlowLogFillsNewFilesWithZeros(t *testing.T) {
	const fileBytes = 4 * fillStepBytes
	// The simulated file system counts an allocation as one write.
	for bytesPerSecond, expectedWriteCount := range map[time.Duration]int{maxFillBytesPerSecond / 2: 4, maxFillBytesPerSecond * 2: 1} {
		log, writeCount := newTestLog(t, 1), 0
		log.fileBytes = fileBytes
		log.restartProcess()
		log.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
			if operation == vfstest.OperationWrite {
				writeCount++
			}
			return nil
		})
		log.allocator.requestSuccessor(fileBytes, fileBytes*time.Second/bytesPerSecond)
		require.True(t, log.simulator.RunUntil(time.Second, func() bool { return log.allocator.getReadyFileBytes() == fileBytes }))
		require.Equal(t, expectedWriteCount, writeCount)
		log.fileSystem.LosePower(nil)
		require.EqualValues(t, testFileBytes+fileBytes, log.fileSystem.CountBytes(testDirectory))
	}
}
