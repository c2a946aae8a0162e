package marker

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

type renameHookFS struct {
	vfs.FS
	beforeRename func()
}

func (f renameHookFS) Rename(oldPath, newPath string) error {
	f.beforeRename()
	return f.FS.Rename(oldPath, newPath)
}

// The loop advances the marker, so a wait for the rewrite would stop it for as long as that disk stalls.
func TestMarkerAdvancesDuringItsRewrite(t *testing.T) {
	fileSystem := vfstest.New()
	require.NoError(t, fileSystem.MkdirAll("/run"))
	marker := New(fileSystem, "/run", "/data", 1)
	require.NoError(t, marker.Create(Node{NodeID: 1}, 0))
	expected := marker.end + 1
	marker.fileSystem = renameHookFS{fileSystem, func() { marker.Advance(expected) }}
	require.NoError(t, marker.Rewrite())
	content, err := vfs.ReadFile(fileSystem, marker.GetWrittenPath())
	require.NoError(t, err)
	require.EqualValues(t, expected, binary.NativeEndian.Uint64(content[markerEndOffset:]))
}
