package storage

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestMarkerThatIsDeletedWhileTheNodeRunsIsWrittenAgain(t *testing.T) {
	for _, restoresBackup := range []bool{false, true} {
		node := startJoinedNode(t)
		replica := node.addReplica(1)
		require.NoError(t, node.fileSystem.RemoveAll(node.store.marker.path))
		node.syncWAL()
		node.simulator.RunFor(2 * maintenanceInterval)
		backup := node.fileSystem.Backup(dataDirectory)
		replica.castVote()
		node.syncWAL()

		node.killProcess()
		if restoresBackup {
			node.fileSystem.Restore(backup)
		}
		node.startProcess()
		require.Equal(t, restoresBackup, node.loadStored(1).State.HardState.IsRecovering)
	}
}

func TestMarkerThatAFailureHasDeletedStaysDeleted(t *testing.T) {
	node := startJoinedNode(t)
	node.store.Fail(errors.New("sync failed"))
	node.simulator.RunFor(2 * maintenanceInterval)
	require.Empty(t, node.listPaths(vfstest.RuntimeDirectory))
}

func TestMarkerInThePreviousRuntimeDirectoryIsMovedAndKeepsItsProof(t *testing.T) {
	node := startJoinedNode(t)
	node.addReplica(1)
	node.syncWAL()
	for range 2 {
		node.killProcess()
		config := node.newConfig()
		config.RuntimeDirectory, config.PreviousRuntimeDirectory = "/tmp/runtime", vfstest.RuntimeDirectory
		var err error
		node.store, err = Open(config)
		require.NoError(t, err)
		require.False(t, node.loadStored(1).State.HardState.IsRecovering)
		require.Empty(t, node.listPaths(vfstest.RuntimeDirectory))
	}
}

func TestRuntimeDirectoryThatFailsItsCheckIsRefused(t *testing.T) {
	config := newTestNode(t, 1, vfstest.New()).newConfig()
	config.CheckRuntimeDirectory = func(string) error { return fs.ErrPermission }
	_, err := Open(config)
	require.ErrorIs(t, err, fs.ErrPermission)
}
