package storage

import (
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestMarkerThatIsDeletedWhileTheNodeRunsIsWrittenAgain(t *testing.T) {
	for _, restoresBackup := range []bool{false, true} {
		node := startJoinedNode(t)
		replica := node.addReplica(1)
		require.NoError(t, node.fileSystem.RemoveAll(node.store.marker.GetWrittenPath()))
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

func TestRuntimeDirectoryThatFailsItsCheckIsRefused(t *testing.T) {
	config := newTestNode(t, 1, vfstest.New()).newConfig()
	config.CheckRuntimeDirectory = func(string) error { return fs.ErrPermission }
	_, err := Open(config)
	require.ErrorIs(t, err, fs.ErrPermission)
}

// renameHookFS calls beforeRename within each Rename.
func TestMarkerOnADiskIsWrittenOffTheLoopBeforeTheAcknowledgement(t *testing.T) {
	node := newTestNode(t, 1, vfstest.New())
	node.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationMap {
			return errors.ErrUnsupported
		}
		return nil
	})
	node.startProcess()
	node.joinCluster(testNodeID)
	replica := node.addReplica(1)
	node.syncWAL()
	node.restartProcess()
	require.False(t, replica.openStorage().State.HardState.IsRecovering)

	backup := node.fileSystem.Backup(dataDirectory)
	replica.appendEntries(1)
	node.syncWAL()
	expectedCount := replica.durableCount
	node.store.markerQueue.Close() // no write completes
	replica.appendEntries(1)
	node.finishBackgroundWork()
	require.Equal(t, expectedCount, replica.durableCount)
	require.Equal(t, time.Second, node.store.MeasureStall())

	node.fileSystem.Restore(backup)
	node.restartProcess()
	require.True(t, node.loadStored(1).State.HardState.IsRecovering)
}
