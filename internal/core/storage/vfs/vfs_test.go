package vfs_test

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/platform/osfs"
)

// runOnBothFileSystems keeps the simulation consistent with the operating system.
func runOnBothFileSystems(t *testing.T, test func(t *testing.T, fileSystem vfs.FS, directory string)) {
	for name, fileSystem := range map[string]vfs.FS{"os": osfs.FS, "memory": vfstest.New()} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir() + "/parent/child"
			require.NoError(t, vfs.CreateDirectory(fileSystem, directory))
			test(t, fileSystem, directory)
		})
	}
}

func TestFileContent(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		path := directory + "/file"
		_, err := fileSystem.Open(path)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, vfs.ReplaceFile(fileSystem, path, []byte("abc")))

		file, err := fileSystem.OpenOrCreate(path)
		require.NoError(t, err)
		require.NoError(t, file.Truncate(2))
		_, err = file.WriteAt([]byte("z"), 4)
		require.NoError(t, err)
		require.NoError(t, file.StartWriteback(0, 5))
		require.NoError(t, fileSystem.Remove(path))

		buffer := make([]byte, 8)
		byteCount, err := file.ReadAt(buffer, 0)
		require.Equal(t, io.EOF, err)
		require.Equal(t, "ab\x00\x00z", string(buffer[:byteCount]))
		require.NoError(t, file.Close())
		_, err = file.ReadAt(buffer, 0)
		require.ErrorIs(t, err, fs.ErrClosed)
		require.Error(t, file.Sync())
	})
}

func TestDirectoryEntries(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		for _, name := range []string{"c", "a", "b"} {
			require.NoError(t, vfs.ReplaceFile(fileSystem, directory+"/"+name, nil))
		}
		require.NoError(t, fileSystem.Rename(directory+"/b", directory+"/c"))
		require.ErrorIs(t, fileSystem.Rename(directory+"/b", directory+"/c"), fs.ErrNotExist)
		names, err := fileSystem.List(directory)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "c"}, names)

		require.Error(t, fileSystem.Remove(directory))
		require.NoError(t, fileSystem.RemoveAll(directory))
		require.NoError(t, fileSystem.RemoveAll(directory))
		_, err = fileSystem.OpenOrCreate(directory + "/a")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

func TestLockIsExclusive(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		for range 2 {
			lock, err := fileSystem.Lock(directory + "/lock")
			require.NoError(t, err)
			_, err = fileSystem.Lock(directory + "/lock")
			require.ErrorIs(t, err, vfs.ErrLocked)
			require.NoError(t, lock.Close())
		}
	})
}

func TestStoreToMappingIsVisibleInFile(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		path := directory + "/file"
		require.NoError(t, vfs.ReplaceFile(fileSystem, path, make([]byte, 16)))
		_, err := fileSystem.Map(path, 24)
		require.ErrorIs(t, err, fs.ErrInvalid)
		mapping, err := fileSystem.Map(path, 16)
		if errors.Is(err, errors.ErrUnsupported) { // package osfs tests a file in memory
			require.Equal(t, osfs.FS, fileSystem)
			return
		}
		require.NoError(t, err)
		mapping.StoreUint64(8, 42)
		content, err := vfs.ReadFile(fileSystem, path)
		require.NoError(t, err)
		require.EqualValues(t, 42, binary.NativeEndian.Uint64(content[8:]))
		require.NoError(t, mapping.Close())
	})
}

func TestUsageIsWithinCapacity(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		usage, err := fileSystem.GetUsage(directory)
		require.NoError(t, err)
		require.Positive(t, usage.AvailableBytes)
		require.LessOrEqual(t, usage.AvailableBytes, usage.TotalBytes)
	})
}

func TestDocumentIsReplacedAtomicallyAndDurably(t *testing.T) {
	const path = "/parent/child/document"
	fileSystem, random := vfstest.New(), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, vfs.CreateDirectory(fileSystem, "/parent/child"))
	require.NoError(t, vfs.WriteDocument(fileSystem, path, 1, 0))
	acknowledged := 0
	fileSystem.SetFault(func(vfstest.Operation, string) error {
		crashed := fileSystem.Clone()
		crashed.LosePower(random)
		actual, err := vfs.ReadDocument[int](crashed, path, 1)
		require.NoError(t, err)
		require.Contains(t, []int{acknowledged, acknowledged + 1}, actual)
		return nil
	})
	for ; acknowledged < 100; acknowledged++ {
		require.NoError(t, vfs.WriteDocument(fileSystem, path, 1, acknowledged+1))
	}
}

func TestDamagedDocumentDiffersFromNewerOne(t *testing.T) {
	fileSystem := vfstest.New()
	require.NoError(t, vfs.WriteDocument(fileSystem, "/document", 2, "text"))
	_, err := vfs.ReadDocument[string](fileSystem, "/document", 1)
	require.ErrorIs(t, err, vfs.ErrUnsupportedVersion)
	for offset := range fileSystem.CountBytes("/document") {
		damaged := fileSystem.Clone()
		require.NoError(t, damaged.FlipBit("/document", offset))
		_, err := vfs.ReadDocument[string](damaged, "/document", 2)
		require.ErrorIs(t, err, codec.ErrCorruption)
	}
	require.NoError(t, vfs.ReplaceFile(fileSystem, "/document", nil))
	_, err = vfs.ReadDocument[string](fileSystem, "/document", 2)
	require.ErrorIs(t, err, codec.ErrCorruption)
}
