package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultRuntimeDirectoryChangesWithTheBootAndFallsBackToMemory(t *testing.T) {
	parent, memoryParent := t.TempDir(), t.TempDir()
	selectConfig := func(parent, bootName string) (config Config) {
		config.selectRuntimeDirectory(parent, memoryParent, bootName)
		return config
	}
	first := selectConfig(parent, "first")
	require.Equal(t, parent, filepath.Dir(first.RuntimeDirectory))
	require.NotEqual(t, first.RuntimeDirectory, selectConfig(parent, "second").RuntimeDirectory)

	memoryDirectory := selectConfig(parent, "").RuntimeDirectory
	require.Equal(t, memoryParent, filepath.Dir(memoryDirectory))
	require.Equal(t, memoryDirectory, selectConfig(filepath.Join(parent, "absent"), "first").RuntimeDirectory)

	require.NoError(t, os.Mkdir(memoryDirectory, 0o700))
	require.NoError(t, first.CheckRuntimeDirectory(memoryDirectory))
	require.NoError(t, os.Chmod(memoryDirectory, 0o777))
	require.Error(t, first.CheckRuntimeDirectory(memoryDirectory), "another user could forge its markers")

	require.NoError(t, os.Symlink(t.TempDir(), first.RuntimeDirectory))
	require.ErrorContains(t, first.CheckRuntimeDirectory(first.RuntimeDirectory), "expected a directory that only user")
}
