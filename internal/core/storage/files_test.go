package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestRestoredFilesSurviveAPowerLoss(t *testing.T) {
	for name, useDirectory := range map[string]func(*testNode){
		"start with a proof": (*testNode).startProcess,
		"start without a proof": func(node *testNode) {
			node.fileSystem.Wipe(vfstest.RuntimeDirectory)
			node.startProcess()
		},
		"fork": func(node *testNode) {
			_, _, err := Fork(node.fileSystem, dataDirectory, "restore")
			require.NoError(node.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := buildMultiFileWAL(t)
			node.startProcess()
			node.store.SaveView(func() []byte { return []byte("view") }, func() {})
			node.finishBackgroundWork()
			node.killProcess()
			node.fileSystem.RestoreUnsynced(node.fileSystem.Backup(dataDirectory))
			useDirectory(node)
			node.fileSystem.LosePower(nil)

			node.restartProcess()
			require.Equal(t, "view", string(node.store.TakeView()))
			for _, replica := range node.replicas {
				replica.openStorage()
			}
		})
	}
}

func listModelFiles(state []byte) []statemachine.File {
	return []statemachine.File{{Name: string(state), SizeBytes: int64(len(state))}}
}

func TestSingleNodeStartsAfterReplicaDeletion(t *testing.T) {
	node := startJoinedNode(t)
	node.addReplica(1)
	deleted := node.addReplica(2)
	node.store.SaveView(func() []byte { return []byte{byte(deleted.id)} }, deleted.storage.Delete)
	node.finishBackgroundWork()
	node.killProcess()

	config := node.newConfig()
	config.ListFiles = listModelFiles
	_, err := Open(config)
	require.ErrorIs(t, err, ErrRefusedCopy)
	config.NewRetiredPredicate = func(view []byte, _ [][]byte) func(identity.ReplicaID) bool {
		return func(id identity.ReplicaID) bool { return id == identity.ReplicaID(view[0]) }
	}
	_, err = Open(config)
	require.NoError(t, err)
}

func TestCopyThatLacksCheckpointedBytesNeedsConsent(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	open := func() (err error) {
		node.killProcess()
		config := node.newConfig()
		config.ListFiles = listModelFiles
		node.store, err = Open(config)
		return err
	}
	node.fileSystem.LosePower(nil)
	require.NoError(t, open())
	require.Empty(t, node.store.TakeShortFiles(replica.id))

	for range 2 {
		require.NoError(t, vfs.ReplaceFile(node.fileSystem, replica.newSnapshot(1).getPath(), nil))
		require.ErrorIs(t, open(), ErrRefusedCopy)
		require.ErrorContains(t, open(), consentFileName)
		require.NoError(t, vfs.ReplaceFile(node.fileSystem, dataDirectory+"/"+consentFileName, nil))
		require.NoError(t, open())
		require.Equal(t, []string{"1"}, node.store.TakeShortFiles(replica.id))
		require.NoError(t, replica.newSnapshot(1).Sync())
		require.NoError(t, open()) // deletes the consent
	}
}

func TestEmptyFileWithATombstoneCountsAsDeleted(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.killProcess()
	require.NoError(t, vfs.ReplaceFile(node.fileSystem, replica.newSnapshot(1).getPath(), nil))

	config := node.newConfig()
	config.ListFiles = listModelFiles
	_, err := Open(config)
	require.ErrorIs(t, err, ErrRefusedCopy)
	config.HasTombstone = func(vfs.FS, string) bool { return true }
	store, err := Open(config)
	require.NoError(t, err)
	require.Empty(t, store.TakeShortFiles(replica.id))
}
