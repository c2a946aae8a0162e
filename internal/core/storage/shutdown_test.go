package storage

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func (n *testNode) shutDown() error {
	n.hasShutDown = true
	n.store.RecordShutdownOnClose()
	defer n.killProcess()
	return n.store.Close()
}

func (r *modelReplica) getLastPosition() raft.Position {
	return raft.Position{Index: r.getLastIndex(), Term: r.getLatest().terms[r.getLastIndex()-1]}
}

func (r *modelReplica) requireRecovering(t *testing.T, expectedShutdownPosition raft.Position) {
	t.Helper()
	actual := r.openStorage().State.HardState
	require.True(t, actual.IsRecovering)
	require.Equal(t, expectedShutdownPosition, actual.ShutdownPosition)
}

func startNodeWithEntries(t *testing.T) (*testNode, *modelReplica) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	replica.appendEntries(3)
	node.syncWAL()
	return node, replica
}

func TestShutdownRecordLastsUntilTheRecoveryEnds(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	expected := replica.getLastPosition()
	require.NoError(t, node.shutDown())
	node.startProcess() // without a reboot
	replica.requireRecovering(t, expected)

	replica.appendEntries(1)
	node.syncWAL()
	require.NoError(t, node.shutDown())
	node.fileSystem.LosePower(nil)
	node.startProcess()
	replica.requireRecovering(t, expected)

	replica.castVote()
	node.syncWAL()
	node.killProcess()
	node.fileSystem.LosePower(nil)
	node.startProcess()
	replica.requireRecovering(t, raft.Position{})
}

func TestOldWALGainsNoShutdownRecord(t *testing.T) {
	const shutdownPath = dataDirectory + "/" + shutdownFileName
	node, replica := startNodeWithEntries(t)
	backup := node.fileSystem.Backup(dataDirectory)
	replica.appendEntries(1)
	node.syncWAL()
	require.NoError(t, node.shutDown())
	content, err := vfs.ReadFile(node.fileSystem, shutdownPath)
	require.NoError(t, err)

	node.fileSystem.Restore(backup)
	require.NoError(t, vfs.ReplaceFile(node.fileSystem, shutdownPath, content))
	node.startProcess()
	require.NoError(t, node.shutDown()) // while it is recovering
	node.startProcess()
	actual := node.loadStored(replica.id).State.HardState
	require.True(t, actual.IsRecovering)
	require.Zero(t, actual.ShutdownPosition)
}

func TestFailedStoreWritesNoShutdownRecord(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.store.Fail(syscall.EIO)
	require.NoError(t, node.shutDown())
	node.startProcess()
	replica.requireRecovering(t, raft.Position{})
}

func TestShutdownRecordNeverCoexistsWithTheMarker(t *testing.T) {
	node, _ := startNodeWithEntries(t)
	markerPath := node.listPaths(vfstest.RuntimeDirectory)[0]
	node.fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.OperationRemove && path == markerPath {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, node.shutDown(), syscall.EIO)
	require.NotContains(t, node.listPaths(dataDirectory), dataDirectory+"/"+shutdownFileName)
}
