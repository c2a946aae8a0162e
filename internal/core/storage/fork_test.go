package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestForkCanBeRepeatedAfterAPowerLossAtAnyOperation(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	expected := node.store.GetIdentity()
	expected.ClusterID = testClusterID.DeriveFork("drill")
	require.NoError(t, node.shutDown())
	var interrupted []*vfstest.FS
	node.fileSystem.SetFault(func(vfstest.Operation, string) error {
		interrupted = append(interrupted, node.fileSystem.Clone())
		return nil
	})
	_, _, err := Fork(node.fileSystem, dataDirectory, "drill")
	require.NoError(t, err)

	for _, node.fileSystem = range append(interrupted, node.fileSystem.Clone()) {
		node.fileSystem.LosePower(node.random)
		_, _, err := Fork(node.fileSystem, dataDirectory, "drill")
		require.NoError(t, err)
		node.fileSystem.LosePower(nil)
		actual, err := ReadIdentity(node.fileSystem, dataDirectory)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		node.startProcess()
		replica.requireRecovering(t, raft.Position{})
		node.killProcess()
	}
}

func TestForkLeavesTheMarkerOfTheOriginalValid(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.killProcess()
	original := node.fileSystem.Backup(dataDirectory)
	_, _, err := Fork(node.fileSystem, dataDirectory, "drill")
	require.NoError(t, err)
	node.startProcess()
	replica.requireRecovering(t, raft.Position{})

	node.killProcess()
	node.fileSystem.Restore(original)
	node.startProcess()
	require.False(t, replica.openStorage().State.HardState.IsRecovering)
}

func TestForkDependsOnlyOnTheLastLabel(t *testing.T) {
	node := startJoinedNode(t)
	node.killProcess()
	_, misspelled, err := Fork(node.fileSystem, dataDirectory, "dril")
	require.NoError(t, err)
	_, corrected, err := Fork(node.fileSystem, dataDirectory, "drill")
	require.NoError(t, err)
	require.NotEqual(t, misspelled.ClusterID, corrected.ClusterID)
	require.Equal(t, testClusterID.DeriveFork("drill"), corrected.ClusterID)
}

func TestForkRefusesADirectoryInUseOrWithoutACluster(t *testing.T) {
	node := newTestNode(t, 1, vfstest.New())
	requireRefusal := func(expected error) {
		t.Helper()
		_, _, actual := Fork(node.fileSystem, dataDirectory, "drill")
		require.ErrorIs(t, actual, expected)
	}
	requireRefusal(ErrNoCluster)
	require.NoError(t, node.fileSystem.MkdirAll(dataDirectory))
	requireRefusal(ErrNoCluster)
	require.Empty(t, node.listPaths(dataDirectory))

	node.startProcess()
	node.killProcess()
	requireRefusal(ErrNoCluster)

	node.startProcess()
	node.joinCluster(testNodeID)
	requireRefusal(vfs.ErrLocked)
	node.restartProcess()
	require.Equal(t, testClusterID, node.store.GetIdentity().ClusterID)
}
