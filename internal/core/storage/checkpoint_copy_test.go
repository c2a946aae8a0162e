package storage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const checkpointCopyPath = dataDirectory + "/checkpoints/1"

// replaceCheckpoints recycles every WAL file, and ends with a checkpoint of all entries.
func (r *modelReplica) replaceCheckpoints() {
	r.generateLoad(2 * testBudgetBytes)
	r.storage.RequestCheckpoint()
	r.node.finishBackgroundWork()
}

// damageCheckpoints kills the process after one more entry, and flips a bit of each checkpoint in the WAL.
func (r *modelReplica) damageCheckpoints() {
	node := r.node
	r.appendEntries(1)
	node.syncWAL()
	node.killProcess()
	pattern := codec.Marshal(r.buildState(r.getLatest(), 1).Checkpoint.Configuration)
	for _, path := range node.listPaths(walDirectory) {
		content, err := vfs.ReadFile(node.fileSystem, path)
		require.NoError(node.t, err)
		for offset := range content {
			if bytes.HasPrefix(content[offset:], pattern) {
				require.NoError(node.t, node.fileSystem.FlipBit(path, int64(offset)))
			}
		}
	}
}

func TestSalvageContinuesTheCheckpointCopyWithLaterEntries(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.store.EnableCheckpointCopies()
	replica.replaceCheckpoints()
	replica.damageCheckpoints()
	node.startProcess()
	require.True(t, replica.openStorage().State.HardState.IsRecovering)

	replica.storage.Delete()
	node.finishBackgroundWork()
	require.Empty(t, node.listPaths(dataDirectory+"/checkpoints"))
}

func TestOutdatedCheckpointCopyCountsAsTruncated(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.store.EnableCheckpointCopies()
	replica.replaceCheckpoints()
	outdatedIndex := replica.appliedIndex
	outdatedCopy, err := vfs.ReadFile(node.fileSystem, checkpointCopyPath)
	require.NoError(t, err)
	replica.replaceCheckpoints()
	replica.damageCheckpoints()
	require.NoError(t, vfs.ReplaceFile(node.fileSystem, checkpointCopyPath, outdatedCopy))
	node.startProcess()
	require.Equal(t, outdatedIndex, node.loadStored(1).State.Checkpoint.Position.Index)
	require.True(t, node.store.replicas[1].MayBeTruncated(0))
}

func TestCheckpointIsCopiedOnceCopiesAreEnabled(t *testing.T) {
	for name, restartsFirst := range map[string]bool{"captured checkpoint": false, "replayed checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			node, replica := startNodeWithEntries(t)
			replica.replaceCheckpoints()
			require.Empty(t, node.listPaths(dataDirectory+"/checkpoints"))
			if restartsFirst {
				node.restartProcess()
			}
			node.store.EnableCheckpointCopies()
			node.finishBackgroundWork()
			require.Equal(t, []string{checkpointCopyPath}, node.listPaths(dataDirectory+"/checkpoints"))
		})
	}
}

func TestExistingCheckpointCopyIsUpdatedBeforeCopiesAreEnabled(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.store.EnableCheckpointCopies()
	replica.replaceCheckpoints()
	node.restartProcess()
	replica.openStorage()
	replica.replaceCheckpoints()
	copies, err := node.store.readCheckpointCopies()
	require.NoError(t, err)
	require.Equal(t, replica.appliedIndex, copies[0].Write.Checkpoint.Position.Index)
}
