package catchup

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestCursorOfAnotherGenerationIsDiscarded(t *testing.T) {
	const directory = replicasDirectory + "/1"
	for generation, expectedBytes := range map[raft.Generation]int64{1: 5, 2: 0} {
		disk := vfstest.New()
		d := newDestination(&Config{FS: disk, Logger: slog.New(slog.DiscardHandler)}, directory, generation)
		require.NoError(t, disk.MkdirAll(directory))
		require.NoError(t, vfs.ReplaceFile(disk, d.getPath("file"), make([]byte, 5)))
		stored := cursor{Generation: 1, Files: map[string]fileProgress{"file": {SizeBytes: 5}}}
		require.NoError(t, vfs.WriteDocument(disk, d.getPath(cursorFileName), cursorFormatVersion, stored))

		require.NoError(t, d.loadCursor())
		require.Equal(t, expectedBytes, d.progress.Files["file"].SizeBytes, "generation %d", generation)
	}
}
