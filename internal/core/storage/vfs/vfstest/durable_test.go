package vfstest_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestDurableViewShowsWhatAPowerLossKeeps(t *testing.T) {
	fileSystem := vfstest.New()
	file, err := fileSystem.OpenOrCreate("/file")
	require.NoError(t, err)
	writeContent := func(content string) {
		_, err := file.WriteAt([]byte(content), 0)
		require.NoError(t, err)
	}
	requireDurable := func(expected string) {
		t.Helper()
		rebooted := fileSystem.Clone()
		rebooted.LosePower(nil)
		for _, source := range []vfs.FS{fileSystem.NewDurableView(), rebooted} {
			actual, err := vfs.ReadFile(source, "/file")
			require.NoError(t, err)
			require.Equal(t, expected, string(actual))
		}
	}

	writeContent("old")
	require.NoError(t, file.Sync())
	_, err = fileSystem.NewDurableView().Open("/file")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, fileSystem.SyncDirectory("/"))
	writeContent("newer")
	requireDurable("old")

	fileSystem.AbandonWrites("/file")
	require.NoError(t, file.Sync())
	requireDurable("old\x00\x00")

	writeContent("newer")
	require.NoError(t, file.Sync())
	requireDurable("newer")
}
