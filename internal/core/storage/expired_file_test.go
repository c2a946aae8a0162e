package storage

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

func TestFileDeletedOnAFullDiskIsNotReportedAsDamaged(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	directory := replica.storage.Directory()
	node.fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.OperationWrite && strings.HasPrefix(path, directory) {
			return syscall.ENOSPC
		}
		return nil
	})
	replica.appliedIndex = replica.getLastIndex()
	replica.storage.RequestCheckpoint()
	node.finishBackgroundWork()
	node.killProcess()

	config := node.newConfig()
	config.ListFiles = listModelFiles
	store, err := Open(config)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "expired-segment-reported-damaged", `Should be empty, but was \[1\]`, func(t require.TestingT) {
		require.Empty(t, store.TakeShortFiles(replica.id))
	})
}
