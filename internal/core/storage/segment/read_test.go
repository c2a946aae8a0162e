package segment

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestTailingReaderIsServedFromMemory(t *testing.T) {
	f := newFixture()
	counts := f.countOperations(func() {
		for offset := range int64(1000) {
			f.appendBatches(1, 1000)
			f.simulator.RunFor(5 * time.Millisecond)
			batch, err := f.readFrom(offset)
			require.NoError(t, err)
			require.Len(t, batch, len(encodeBatch(1000)))
		}
	})
	require.NotZero(t, counts[vfstest.OperationWrite])
	require.Zero(t, counts[vfstest.OperationRead])
}

func TestReadBufferedServesTailingReaderAcrossFlushesAndRolls(t *testing.T) {
	const valueBytes, lagCount = 1000, 20
	for _, appendInterval := range []time.Duration{100 * time.Microsecond, flushInterval / (2 * lagCount)} {
		f := newFixture()
		f.appendBatches(lagCount, valueBytes)
		for offset := range int64(3 * maxReaderLagBytes / valueBytes) {
			if offset == 100 {
				f.log.Roll()
			}
			f.appendBatches(1, valueBytes)
			f.simulator.RunFor(appendInterval)
			batch, err := f.log.ReadBuffered(nil, offset, offset+1, 2*valueBytes, false)
			require.NoError(t, err, "offset %d", offset)
			require.Equal(t, offset, recordbatch.Header(batch).GetBaseOffset())
			require.Less(t, f.store.GetStats().BufferedBytes, int64(maxReaderLagBytes+2*flushThresholdBytes))
		}
		require.Greater(t, f.store.GetStats().WriteCount, uint64(10))
		f.waitUntilUnbuffered(t)
	}
}

func TestReadBufferedDoesNoIO(t *testing.T) {
	f := newFixture()
	f.appendBatches(3, 100)
	f.log.Roll()
	f.appendBatches(3, 100)
	f.waitUntilUnbuffered(t)
	require.Empty(t, f.countOperations(func() {
		for offset := range int64(6) {
			actual, err := f.log.ReadBuffered([]byte("prefix"), offset, 6, 1<<20, true)
			require.ErrorIs(t, err, ErrNotBuffered, "offset %d", offset)
			require.Equal(t, "prefix", string(actual))
		}
	}))
	require.Zero(t, f.store.GetStats().CorruptionCount)
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	const batchCount, valueBytes = 3, 10
	f := newFixture()
	f.appendBatches(batchCount, valueBytes)
	f.log.Roll()
	f.waitUntilUnbuffered(t)
	expected, err := f.readFrom(0)
	require.NoError(t, err)
	path, batchBytes := f.log.files.getPath(fileKey{baseOffset: 0}), int64(len(encodeBatch(valueBytes)))

	for position := range f.log.GetFileBytes() {
		require.NoError(t, f.fileSystem.FlipBit(path, position))
		require.ErrorIs(t, f.log.ReadFile(formatFileName(0), position, make([]byte, 1)), codec.ErrCorruption, "position %d", position)
		if damagedOffset := (position - fileHeaderBytes) / batchBytes; position >= fileHeaderBytes && damagedOffset < batchCount {
			prefix, _ := f.readFrom(0)
			require.True(t, bytes.Equal(expected[:damagedOffset*batchBytes], prefix), "position %d", position)
			_, err = f.readFrom(damagedOffset)
			require.ErrorIs(t, err, codec.ErrCorruption, "position %d", position)
		}
		require.NoError(t, f.fileSystem.FlipBit(path, position))
		require.NoError(t, f.log.ReadFile(formatFileName(0), 0, make([]byte, f.log.GetFileBytes())))
	}
	require.NotZero(t, f.store.GetStats().CorruptionCount)
}

func TestMissingBytesAreCorruption(t *testing.T) {
	for name, damage := range map[string]func(vfs.FS, string) error{
		"deleted": vfs.FS.Remove,
		"truncated": func(fileSystem vfs.FS, path string) error {
			return vfs.ReplaceFile(fileSystem, path, encodeFileHeader(0))
		},
	} {
		f := newFixture()
		f.appendBatches(3, 100)
		f.simulator.RunFor(time.Minute)
		require.NoError(t, damage(f.fileSystem, f.log.files.getPath(fileKey{baseOffset: 0})))
		_, err := f.readFrom(0)
		require.ErrorIs(t, err, codec.ErrCorruption, name)
		_, _, err = f.log.FindOffsetByTime(0)
		require.ErrorIs(t, err, codec.ErrCorruption, name)
		err = f.log.ReadFile(formatFileName(0), 0, make([]byte, 100))
		require.ErrorIs(t, err, codec.ErrCorruption, name)
		require.NotErrorIs(t, err, fs.ErrNotExist, name)
	}
}

func TestReadFileReturnsAnyRange(t *testing.T) {
	f, random := newFixture(), rand.New(rand.NewPCG(1, 0))
	f.appendBatches(100, 1000)
	f.appendBatches(2, 2*maxBlockBytes)
	f.log.Roll()
	f.appendBatches(200, 1000)
	f.waitUntilUnbuffered(t)
	for _, file := range f.log.TakeSnapshot().Files() {
		expected, err := vfs.ReadFile(f.fileSystem, logDirectory+"/"+file.Name)
		require.NoError(t, err)
		for range 200 {
			// Small distances reach into the header and the index.
			distance := random.IntN(min(1<<random.IntN(20), len(expected)))
			start := []int{distance, len(expected) - distance}[random.IntN(2)]
			actual := make([]byte, random.IntN(min(1<<random.IntN(20), len(expected)-start+1)))
			require.NoError(t, f.log.ReadFile(file.Name, int64(start), actual))
			require.Equal(t, expected[start:start+len(actual)], actual)
		}
		require.ErrorIs(t, f.log.ReadFile(file.Name, file.SizeBytes, make([]byte, 1)), errcode.ErrInvalidArgument)
	}
}

func TestReadThatRacesWithDeletionIsOutOfRange(t *testing.T) {
	f := newFixture()
	f.appendBatches(3, 100)
	f.simulator.RunFor(time.Minute)
	f.fileSystem.SetFault(func(vfstest.Operation, string) error {
		f.log.TrimBefore(3)
		return fs.ErrNotExist
	})
	_, err := f.readFrom(0)
	require.ErrorIs(t, err, ErrOffsetOutOfRange)
	require.Zero(t, f.store.GetStats().CorruptionCount)
}
