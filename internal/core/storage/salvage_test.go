package storage

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/salvage"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// findInWAL returns the file and the byte offset of the first occurrence of text.
func (n *testNode) findInWAL(text string) (path string, offset int64) {
	for _, path := range n.listPaths(walDirectory) {
		content, err := vfs.ReadFile(n.fileSystem, path)
		require.NoError(n.t, err)
		if index := bytes.Index(content, []byte(text)); index >= 0 {
			return path, int64(index)
		}
	}
	n.t.Fatalf("the WAL does not contain %q", text)
	return "", 0
}

func TestDamageToReleasedOrUnusedWALBytesCostsNothing(t *testing.T) {
	for name, damage := range map[string]func(*vfstest.FS, string, int64) error{
		"flipped bit": (*vfstest.FS).FlipBit, "unreadable sector": (*vfstest.FS).MakeUnreadable,
	} {
		t.Run(name, func(t *testing.T) {
			node := startNodeWithFileBytes(t, defaultWALFileBytes)
			replica := node.addReplica(1)
			replica.generateLoad(3 * vfs.PageBytes)
			replica.storage.RequestCheckpoint()
			node.simulator.RunFor(10 * maintenanceInterval)
			replica.appendEntries(1) // its frame records the release
			node.syncWAL()
			node.killProcess()
			paths := node.listPaths(walDirectory)
			require.Len(t, paths, 2)
			for _, path := range paths {
				for _, offset := range []int64{0, 500, node.fileSystem.CountBytes(path) - 1} {
					require.NoError(t, damage(node.fileSystem, path, offset))
				}
			}
			for range 2 {
				node.restartProcess()
				require.False(t, replica.openStorage().State.HardState.IsRecovering)
			}
		})
	}
}

func TestUnreadableEndOfTheWALIsNotTakenForATornFrame(t *testing.T) {
	node := startNodeWithFileBytes(t, defaultWALFileBytes)
	replica := node.addReplica(1)
	node.syncWAL()
	replica.appendEntries(100)
	node.syncWAL()
	require.NoError(t, node.fileSystem.MakeUnreadable(node.findInWAL("1/101/1;")))
	node.restartProcess()
	require.True(t, node.store.replicas[1].MayBeTruncated(0))
	require.Positive(t, node.fileSystem.CountBytes(dataDirectory+"/wal.damaged"))
}

func TestUnreadableViewAndShutdownRecordAreTreatedAsAbsent(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.store.SaveView(func() []byte { return []byte("view") }, func() {})
	node.finishBackgroundWork()
	require.NoError(t, node.shutDown())
	require.NoError(t, node.fileSystem.MakeUnreadable(viewPath, 0))
	require.NoError(t, node.fileSystem.MakeUnreadable(dataDirectory+"/"+shutdownFileName, 0))
	node.startProcess()
	require.Nil(t, node.store.TakeView())
	replica.requireRecovering(t, raft.Position{})
}

func TestDamagedFrameTruncatesOnlyTheLogThatItBelongsTo(t *testing.T) {
	node := startJoinedNode(t)
	damaged, other := node.addReplica(1), node.addReplica(2)
	for range 5 {
		for _, replica := range node.replicas {
			replica.appendEntries(1)
			node.syncWAL()
		}
	}
	require.NoError(t, node.fileSystem.FlipBit(node.findInWAL("1/4/1;")))
	var interrupted []*vfstest.FS
	node.fileSystem.SetFault(func(vfstest.Operation, string) error {
		interrupted = append(interrupted, node.fileSystem.Clone())
		return nil
	})
	node.restartProcess()

	for _, node.fileSystem = range interrupted {
		node.fileSystem.LosePower(node.random)
		node.restartProcess()
		require.Equal(t, damaged.buildState(damaged.getLatest(), 1).Entries[:2], node.loadStored(1).State.Entries)
		require.True(t, node.store.replicas[1].MayBeTruncated(0))
		require.True(t, other.openStorage().State.HardState.IsRecovering)
		require.False(t, other.storage.MayBeTruncated(0))
	}
}

func TestSalvageJoinsNoLogsAcrossALostTruncation(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	expected := replica.buildState(replica.getLatest(), 1).Entries
	replica.castVote()
	replica.replaceEntries(2, 2)
	for range 2 {
		node.syncWAL()
		replica.appendEntries(1)
	}
	require.NoError(t, node.fileSystem.FlipBit(node.findInWAL("1/3/2;")))
	node.restartProcess()
	require.Equal(t, expected, node.loadStored(1).State.Entries)
}

func TestDamagedTruncationListMarksAllLogsAsTruncated(t *testing.T) {
	for name, damage := range map[string]func(*vfstest.FS, string, int64) error{
		"flipped bit": (*vfstest.FS).FlipBit, "unreadable sector": (*vfstest.FS).MakeUnreadable,
	} {
		t.Run(name, func(t *testing.T) {
			node := startNodeWithTruncatedLog(t)
			require.NoError(t, damage(node.fileSystem, truncatedCopyPath, 10))
			for range 2 {
				node.restartProcess()
				require.True(t, node.store.replicas[1].MayBeTruncated(0))
				require.False(t, node.store.replicas[1].MayBeTruncated(1), "a disaster recovery must end the wait")
			}
		})
	}
}

// startNodeWithTruncatedLog returns a node whose replica 1 has kept entries 2 and 3, and has lost entry 4.
func startNodeWithTruncatedLog(t *testing.T) *testNode {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	for range 5 {
		replica.appendEntries(1)
		node.syncWAL()
	}
	require.NoError(t, node.fileSystem.FlipBit(node.findInWAL("1/4/1;")))
	node.restartProcess()
	return node
}

func TestLogStaysTruncatedAfterTheDamagedWALIsRemoved(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"own salvage": false, "salvage of an earlier release": true} {
		t.Run(name, func(t *testing.T) {
			node := startNodeWithTruncatedLog(t)
			if isUpgraded {
				require.NoError(t, node.fileSystem.RemoveAll(dataDirectory+"/"+salvage.TruncatedFileName))
				node.restartProcess()
			}
			require.NoError(t, node.fileSystem.RemoveAll(damagedWALDirectory))
			node.restartProcess()
			require.True(t, node.store.replicas[1].MayBeTruncated(0))

			node.store.DeleteDamagedWAL()
			node.finishBackgroundWork()
			node.restartProcess()
			require.False(t, node.store.replicas[1].MayBeTruncated(0))
		})
	}
}

func TestSecondSalvageKeepsTheEntriesOfTheFirstDamagedWAL(t *testing.T) {
	node := startNodeWithTruncatedLog(t)
	expected := node.loadStored(1).State.Entries
	require.Len(t, expected, 2)
	node.restartProcess()
	other := node.addReplica(2)
	node.syncWAL()
	node.killProcess()
	require.NoError(t, node.fileSystem.FlipBit(node.findInWAL("1/2/1;")))
	var interrupted []*vfstest.FS
	node.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		if operation != vfstest.OperationRead && operation != vfstest.OperationOpen {
			interrupted = append(interrupted, node.fileSystem.Clone())
		}
		return nil
	})
	node.startProcess()

	for _, node.fileSystem = range interrupted {
		node.fileSystem.LosePower(node.random)
		node.restartProcess()
		require.Equal(t, expected, node.loadStored(1).State.Entries)
		require.True(t, node.store.replicas[1].MayBeTruncated(0))
		require.False(t, node.store.replicas[other.id].MayBeTruncated(0))
	}
	node.restartProcess()
	node.store.DeleteDamagedWAL()
	node.finishBackgroundWork()
	require.NotContains(t, strings.Join(node.listPaths(dataDirectory), " "), salvage.DirectoryName)
}
