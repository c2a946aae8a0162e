package osfs

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func TestPacedOSFreesRemovedFilesInStepsAndKeepsLinkedOnes(t *testing.T) {
	directory, backupDirectory := t.TempDir()+"/replica", t.TempDir()
	expected := bytes.Repeat([]byte("v"), 2*freeStepBytes+1)
	require.NoError(t, FS.MkdirAll(directory))
	for _, path := range []string{directory + "/segment", backupDirectory + "/hard", backupDirectory + "/symbolic"} {
		require.NoError(t, os.WriteFile(path, expected, fileMode))
	}
	require.NoError(t, os.Link(backupDirectory+"/hard", directory+"/a-hard"))
	require.NoError(t, os.Symlink(backupDirectory+"/symbolic", directory+"/a-symbolic"))
	segment, err := FS.Open(directory + "/segment")
	require.NoError(t, err)
	defer segment.Close()

	synctest.Test(t, func(t *testing.T) {
		fileSystem := NewPacedFS(DefaultMaxRemovedFileCount)
		defer fileSystem.Close()
		require.NoError(t, fileSystem.RemoveAll(directory))
		require.NoDirExists(t, directory)
		for _, expectedBytes := range []int64{2 * freeStepBytes, freeStepBytes, 0} {
			synctest.Wait()
			actualBytes, err := segment.Size()
			require.NoError(t, err)
			require.Equal(t, expectedBytes, actualBytes)
			time.Sleep(freeStepDelay) // advances the simulated clock
		}
		synctest.Wait()
		freedCount, isFreeing := fileSystem.ObserveRemovals()
		require.EqualValues(t, 2, freedCount)
		require.False(t, isFreeing)
		require.NoError(t, fileSystem.RemoveAll(directory))
		require.ErrorIs(t, fileSystem.Remove(directory), fs.ErrNotExist)
	})
	for _, name := range []string{"hard", "symbolic"} {
		actual, err := os.ReadFile(filepath.Join(backupDirectory, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), name)
	}
}

func TestPacedOSBoundsItsDescriptorsAndClosesWithoutDelay(t *testing.T) {
	directory := t.TempDir()
	for index := range 2 * DefaultMaxRemovedFileCount {
		path := filepath.Join(directory, strconv.Itoa(index))
		require.NoError(t, os.WriteFile(path, nil, fileMode))
		require.NoError(t, os.Truncate(path, 2*freeStepBytes))
	}
	synctest.Test(t, func(t *testing.T) {
		fileSystem, startTime := NewPacedFS(DefaultMaxRemovedFileCount), time.Now()
		require.NoError(t, fileSystem.RemoveAll(directory))
		require.NoDirExists(t, directory)
		require.InDelta(t, DefaultMaxRemovedFileCount, len(fileSystem.removedFiles), 1)
		fileSystem.Close()
		require.Empty(t, fileSystem.removedFiles)
		require.Zero(t, time.Since(startTime))
	})
}

func TestPacedOSAlsoFreesInStepsAtClose(t *testing.T) {
	path := t.TempDir() + "/segment"
	require.NoError(t, os.WriteFile(path, make([]byte, 8*freeStepBytes), fileMode))
	segment, err := FS.Open(path)
	require.NoError(t, err)
	defer segment.Close()
	synctest.Test(t, func(t *testing.T) {
		fileSystem := NewPacedFS(DefaultMaxRemovedFileCount)
		require.NoError(t, fileSystem.Remove(path))
		fileSystem.Close()
	})
	// Closing the descriptor instead would have left the blocks to segment.
	sizeBytes, err := segment.Size()
	require.NoError(t, err)
	require.Zero(t, sizeBytes)
}

// slowWriter completes each write at once, and reports serviceTime.
type slowWriter struct {
	vfs.AsyncWriter
	serviceTime time.Duration
}

func (w slowWriter) StartSyncedWrite(_ vfs.File, _ []byte, _ int64, done vfs.Completion) {
	done(w.serviceTime, nil)
}

func TestPacedOSPostponesFreeingWhileCommitsAreSlow(t *testing.T) {
	path := t.TempDir() + "/segment"
	segment, err := FS.OpenOrCreate(path)
	require.NoError(t, err)
	defer segment.Close()
	require.NoError(t, segment.Truncate(500*freeStepBytes))
	synctest.Test(t, func(t *testing.T) {
		fileSystem := NewPacedFS(DefaultMaxRemovedFileCount)
		defer fileSystem.Close()
		writer := fileSystem.NewAsyncWriter(nil, slowWriter{serviceTime: 50 * time.Millisecond})
		measureSizeAfter := func(duration time.Duration) int64 {
			for range duration / (50 * time.Millisecond) {
				writer.StartSyncedWrite(nil, nil, 0, func(time.Duration, error) {})
				time.Sleep(50 * time.Millisecond)
			}
			sizeBytes, err := segment.Size()
			require.NoError(t, err)
			return sizeBytes
		}
		measureSizeAfter(time.Second)
		require.NoError(t, fileSystem.Remove(path))
		require.Greater(t, measureSizeAfter(maxPostponement-time.Second), int64(400*freeStepBytes))
		require.Zero(t, measureSizeAfter(2*time.Second))
	})
}
