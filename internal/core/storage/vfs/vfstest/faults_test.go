package vfstest

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func writeUnsynced(t *testing.T, fileSystem *FS, path string, content []byte) vfs.File {
	file, err := fileSystem.OpenOrCreate(path)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	return file
}

func readText(t *testing.T, fileSystem *FS, path string) string {
	content, err := vfs.ReadFile(fileSystem, path)
	require.NoError(t, err)
	return string(content)
}

func TestProcessCrashKeepsUnsyncedWritesAndClosesHandles(t *testing.T) {
	fileSystem := New()
	file := writeUnsynced(t, fileSystem, "/file", []byte("cached"))
	_, err := fileSystem.Lock("/lock")
	require.NoError(t, err)

	fileSystem.CrashProcess()
	require.ErrorIs(t, file.Sync(), fs.ErrClosed)
	require.Equal(t, "cached", readText(t, fileSystem, "/file"))
	_, err = fileSystem.Lock("/lock")
	require.NoError(t, err)
}

func TestPowerLossDropsUnsyncedChangesAndRuntimeDirectory(t *testing.T) {
	fileSystem := New()
	require.NoError(t, vfs.CreateDirectory(fileSystem, RuntimeDirectory))
	for _, path := range []string{"/removed", "/truncated"} {
		require.NoError(t, vfs.ReplaceFile(fileSystem, path, []byte("synced")))
	}
	require.NoError(t, writeUnsynced(t, fileSystem, "/truncated", []byte("unsynced content")).Truncate(1))
	require.NoError(t, writeUnsynced(t, fileSystem, "/created", []byte("content")).Sync())
	require.NoError(t, fileSystem.Remove("/removed"))

	fileSystem.LosePower(nil)
	names, err := fileSystem.List("/")
	require.NoError(t, err)
	require.Equal(t, []string{"removed", "truncated"}, names)
	require.Equal(t, "synced", readText(t, fileSystem, "/truncated"))
}

func TestPowerLossKeepsAnySubsetOfSectors(t *testing.T) {
	fileSystem, random := New(), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, vfs.ReplaceFile(fileSystem, "/file", bytes.Repeat([]byte("0"), 2*sectorBytes)))
	writeUnsynced(t, fileSystem, "/file", bytes.Repeat([]byte("1"), 2*sectorBytes))
	outcomes := map[string]bool{}
	for range 200 {
		crashed := fileSystem.Clone()
		crashed.LosePower(random)
		outcomes[readText(t, crashed, "/file")] = true
	}
	require.Len(t, outcomes, 4)
}

func TestRestoreAndWipeAreDurableAndLimitedToOneDirectory(t *testing.T) {
	fileSystem := New()
	require.NoError(t, vfs.CreateDirectory(fileSystem, "/data"))
	writeUnsynced(t, fileSystem, "/data/file", []byte("old"))
	backup := fileSystem.Backup("/data")
	for range 2 {
		require.NoError(t, vfs.ReplaceFile(fileSystem, "/data/file", []byte("new")))
		require.NoError(t, vfs.ReplaceFile(fileSystem, "/other", []byte("new")))
		fileSystem.Restore(backup)
		fileSystem.LosePower(nil)
		require.Equal(t, "old", readText(t, fileSystem, "/data/file"))
	}
	fileSystem.Wipe("/data")
	fileSystem.LosePower(nil)
	_, err := fileSystem.List("/data")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Equal(t, "new", readText(t, fileSystem, "/other"))
}
