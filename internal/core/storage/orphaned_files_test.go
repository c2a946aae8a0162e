package storage

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestOrphanedFilesAreKeptBesideEarlierOnesOfTheSameReplica(t *testing.T) {
	disk := vfstest.New()
	replica := &Replica{id: 20, store: &Store{config: Config{FS: disk, DataDirectory: "/data", Logger: slog.New(slog.DiscardHandler)}}}
	names := []string{"20", "20.1", "20.2"}
	for _, name := range names {
		require.NoError(t, vfs.CreateDirectory(disk, replica.Directory()))
		require.NoError(t, vfs.ReplaceFile(disk, replica.Directory()+"/segment", []byte(name)))
		require.NoError(t, replica.keepOrphanedFiles())
	}
	for _, name := range names {
		content, err := vfs.ReadFile(disk, "/data/replicas.orphaned/"+name+"/segment")
		require.NoError(t, err)
		require.Equal(t, name, string(content))
	}
}
