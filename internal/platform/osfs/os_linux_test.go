package osfs

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func TestBypassCacheWritesPagesDirectlyAndAcceptsUnalignedWrites(t *testing.T) {
	source := make([]byte, 16*vfs.PageBytes) // an allocation of this size starts at a page boundary
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	for name, write := range map[string]struct {
		data   []byte
		offset int64
	}{
		"address": {source[1:][:vfs.PageBytes], vfs.PageBytes},
		"offset":  {source[:vfs.PageBytes], 1},
		"length":  {source[:vfs.PageBytes+1], vfs.PageBytes},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir() + "/file"
			file, err := FS.OpenOrCreate(path)
			require.NoError(t, err)
			defer file.Close()
			file.BypassCache()
			_, err = file.WriteAt(source, 0)
			require.NoError(t, err)
			flags, err := unix.FcntlInt(file.(osFile).Fd(), unix.F_GETFL, 0)
			require.NoError(t, err)
			require.Equal(t, supportsDirectIO(path), flags&unix.O_DIRECT != 0)

			writtenBytes, err := file.WriteAt(write.data, write.offset)
			require.NoError(t, err)
			require.Len(t, write.data, writtenBytes)
			require.NoError(t, file.Sync())
			expected := slices.Clone(source)
			copy(expected[write.offset:], write.data)
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}

func supportsDirectIO(path string) bool {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_DIRECT, 0)
	return err == nil && file.Close() == nil
}

func TestBlockCountsAreInUnitsOfTheFragmentSize(t *testing.T) {
	require.EqualValues(t, 4096, getBlockBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}))
}

func TestOnlyAFileInMemoryIsMapped(t *testing.T) {
	file, err := os.CreateTemp("/dev/shm", "churnlog-test-")
	require.NoError(t, err)
	defer os.Remove(file.Name())
	require.NoError(t, errors.Join(file.Truncate(16), file.Close()))
	mapping, err := FS.Map(file.Name(), 16)
	require.NoError(t, err)
	mapping.StoreUint64(8, 42)
	content, err := os.ReadFile(file.Name())
	require.NoError(t, errors.Join(err, mapping.Close()))
	require.EqualValues(t, 42, binary.NativeEndian.Uint64(content[8:]))
	require.False(t, isInMemory("/proc"))
}
