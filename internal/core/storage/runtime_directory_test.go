package storage

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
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

func TestRuntimeDirectoryThatFailsItsCheckIsRefused(t *testing.T) {
	config := newTestNode(t, 1, vfstest.New()).newConfig()
	config.CheckRuntimeDirectory = func(string) error { return fs.ErrPermission }
	_, err := Open(config)
	require.ErrorIs(t, err, fs.ErrPermission)
}

// renameHookFS calls beforeRename within each Rename.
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
	node := startJoinedNode(t)
	marker := node.store.marker
	expected := marker.end + 1
	marker.fileSystem = renameHookFS{node.fileSystem, func() { marker.advance(expected) }}
	require.NoError(t, marker.rewrite())
	content, err := vfs.ReadFile(node.fileSystem, marker.path)
	require.NoError(t, err)
	require.EqualValues(t, expected, binary.NativeEndian.Uint64(content[markerEndOffset:]))
}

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
