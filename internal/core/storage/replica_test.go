package storage

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const replicasDirectory = dataDirectory + "/replicas"

func TestOneSyncCommitsAllReplicas(t *testing.T) {
	node := startJoinedNode(t)
	previousCount := node.store.GetStats().WAL.SyncCount
	for id := range identity.ReplicaID(10) {
		node.addReplica(id + 1).appendEntries(1)
		node.store.Flush()
	}
	require.Positive(t, node.store.GetQueuedBytes())
	node.syncWAL()
	require.Equal(t, previousCount+1, node.store.GetStats().WAL.SyncCount)
	for _, replica := range node.replicas {
		require.Equal(t, 1, replica.durableCount)
		require.Len(t, replica.versions, 1)
	}
}

func TestDeleteLeavesNothingOnDiskOrInMemory(t *testing.T) {
	node := startJoinedNode(t)
	var deleted []weak.Pointer[Replica]
	for id := range identity.ReplicaID(300) {
		replica := node.addReplica(id + 1)
		replica.appendEntries(3)
		if id%2 == 0 {
			startCheckpoint(replica)
		}
		node.store.config.FileQueue.Post(func() { require.NoError(t, replica.newSnapshot(2).Sync()) })
		replica.storage.Delete()
		node.finishBackgroundWork()
		require.Zero(t, replica.durableCount)
		deleted = append(deleted, weak.Make(replica.storage))
	}
	node.replicas = nil

	require.Empty(t, node.listPaths(replicasDirectory))
	require.Zero(t, node.store.GetStats().ReplicaCount)
	require.Zero(t, node.store.GetStats().RetainedBytes)
	require.LessOrEqual(t, node.fileSystem.CountBytes(walDirectory), int64(3*testFileBytes))
	runtime.GC()
	for _, pointer := range deleted {
		require.True(t, pointer.Value() == nil)
	}
	require.NoError(t, node.store.Close())
	require.Zero(t, node.fileSystem.CountOpenFiles())
}

func TestDeleteWaitsForRunningCheckpoint(t *testing.T) {
	node := startJoinedNode(t)
	for id := range identity.ReplicaID(100) {
		replica := node.addReplica(id + 1)
		isRemoved := false
		node.fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
			if path == replica.storage.Directory() {
				require.False(t, isRemoved, "%s after the unlink", operation)
				isRemoved = operation == vfstest.OperationRemove
			}
			return nil
		})
		startCheckpoint(replica)
		replica.storage.Delete()
		node.finishBackgroundWork()
		require.True(t, isRemoved)
	}
}

func TestDeleteRetiredKeepsOpenAndCurrentReplicas(t *testing.T) {
	node := startJoinedNode(t)
	open, current, retired := node.addReplica(1), node.addReplica(2), node.addReplica(3)
	node.syncWAL()
	node.addReplica(4) // has a directory but no durable record
	node.restartProcess()

	open.openStorage()
	node.store.DeleteRetired(func(id identity.ReplicaID) bool { return id != current.id })
	node.finishBackgroundWork()
	require.Equal(t, []string{open.storage.Directory(), current.storage.Directory()}, node.listPaths(replicasDirectory))
	require.False(t, current.openStorage().State.HardState.IsRecovering)
	require.Equal(t, Stored{State: emptyState}, node.loadStored(retired.id))
}
