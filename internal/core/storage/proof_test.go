package storage

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestRestoredBackupIsRecovering(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	node.syncWAL()
	backup := node.fileSystem.Backup(dataDirectory)
	replica.castVote()
	node.syncWAL()

	node.killProcess()
	node.fileSystem.Restore(backup)
	node.startProcess()
	actual := node.loadStored(1).State.HardState
	require.True(t, actual.IsRecovering)
	require.EqualValues(t, 1, actual.Term)
}

func TestRecoveringFlagSurvivesRestartWithValidMarker(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	node.syncWAL()
	node.killProcess()
	node.fileSystem.LosePower(nil)
	node.startProcess()

	node.restartProcess()
	require.True(t, replica.openStorage().State.HardState.IsRecovering)

	replica.castVote()
	node.syncWAL()
	node.restartProcess()
	require.False(t, replica.openStorage().State.HardState.IsRecovering)
}

func TestLongerWALFromAnotherHistoryIsRecovering(t *testing.T) {
	node := startJoinedNode(t)
	ancestor := node.fileSystem.Backup(dataDirectory)
	node.addReplica(1).generateLoad(testFileBytes)
	longHistory := node.fileSystem.Backup(dataDirectory)

	node.killProcess()
	node.fileSystem.Restore(ancestor)
	node.startProcess()

	node.killProcess()
	node.fileSystem.Restore(longHistory)
	node.startProcess()
	require.True(t, node.loadStored(1).State.HardState.IsRecovering)
}

func TestMarkerOfEarlierProcessProvesNothing(t *testing.T) {
	node := startJoinedNode(t)
	earlierMarker := node.fileSystem.Backup(vfstest.RuntimeDirectory)
	node.restartProcess()
	node.addReplica(1)
	node.syncWAL()

	node.killProcess()
	node.fileSystem.Restore(earlierMarker)
	node.startProcess()
	require.True(t, node.loadStored(1).State.HardState.IsRecovering)
}

func TestDamagedMarkerProvesNothing(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	node.syncWAL()
	require.NoError(t, node.fileSystem.FlipBit(node.listPaths(vfstest.RuntimeDirectory)[0], markerVersionOffset))
	node.restartProcess()
	require.True(t, replica.openStorage().State.HardState.IsRecovering)
}

// buildMultiFileWAL returns a killed node whose replay reads several files.
func buildMultiFileWAL(t *testing.T) *testNode {
	node := startJoinedNode(t)
	node.addReplica(1).appendEntries(3)
	node.addReplica(2).generateLoad(3 * testFileBytes)
	node.finishBackgroundWork()
	node.killProcess()
	return node
}

// classifyDamage starts a damaged copy of node. It fails the test if a replica has
// lost a write and is not recovering, or has lost entries before the last frame without a notice.
func classifyDamage(node *testNode, damage func(*vfstest.FS) error) string {
	damaged := newTestNode(node.t, 2, node.fileSystem.Clone())
	require.NoError(node.t, damage(damaged.fileSystem))
	damaged.startProcess()
	damaged.restartProcess() // the new marker must not hide the damage
	isQuarantined := damaged.fileSystem.CountBytes(dataDirectory+"/wal.damaged") > 0
	outcome := "intact"
	for _, replica := range node.replicas {
		switch stored := damaged.loadStored(replica.id); {
		case !stored.State.HardState.IsRecovering:
			require.False(node.t, isQuarantined)
			replica.requireVersion(damaged.fileSystem, stored)
		case stored.State.HardState.Term == 0:
			require.Equal(node.t, Stored{State: emptyState}, stored)
			outcome = "empty"
		default:
			written := replica.buildState(replica.getLatest(), stored.State.Checkpoint.Position.Index).Entries
			require.Subset(node.t, written, stored.State.Entries)
			if isQuarantined && !damaged.store.replicas[replica.id].MayBeTruncated(0) {
				require.Equal(node.t, written, stored.State.Entries)
			}
			if outcome != "empty" {
				outcome = "truncated"
			}
		}
	}
	if isQuarantined && outcome != "empty" {
		return "salvaged"
	}
	return outcome
}

func TestBitFlipInWALIsHarmlessOrDetected(t *testing.T) {
	node := buildMultiFileWAL(t)
	outcomeCounts := map[string]int{}
	for _, path := range node.listPaths(walDirectory) {
		for offset := int64(0); offset < node.fileSystem.CountBytes(path); offset += 31 {
			outcomeCounts[classifyDamage(node, func(fileSystem *vfstest.FS) error { return fileSystem.FlipBit(path, offset) })]++
		}
	}
	require.Len(t, outcomeCounts, 4)
	require.Greater(t, outcomeCounts["salvaged"], 10*outcomeCounts["empty"], "only the loss of a checkpoint empties a replica")
	require.Greater(t, outcomeCounts["salvaged"], 10*outcomeCounts["truncated"], "only the last frame can be torn")
}

func TestMissingWALFilesAreDetected(t *testing.T) {
	node := buildMultiFileWAL(t)
	paths := node.listPaths(walDirectory)
	outcomes := map[string]string{}
	for _, path := range append(paths, walDirectory) {
		outcomes[path] = classifyDamage(node, func(fileSystem *vfstest.FS) error { return fileSystem.RemoveAll(path) })
	}
	require.Equal(t, "empty", outcomes[walDirectory])
	require.Equal(t, "empty", outcomes[paths[0]])
	require.Equal(t, "salvaged", outcomes[paths[1]])
	require.Contains(t, []string{outcomes[paths[len(paths)-2]], outcomes[paths[len(paths)-1]]}, "truncated")
}

func TestOnlyAMemberThatLostItsWALLogsThat(t *testing.T) {
	node := newTestNode(t, 1, vfstest.New())
	captureStartLog := func() string {
		var output strings.Builder
		config := node.newConfig()
		config.Logger = slog.New(slog.NewTextHandler(&output, nil))
		var err error
		node.store, err = Open(config)
		require.NoError(t, err)
		return output.String()
	}
	require.Empty(t, captureStartLog())
	node.joinCluster(testNodeID)
	node.killProcess()
	require.Empty(t, captureStartLog())
	node.killProcess()
	require.NoError(t, node.fileSystem.RemoveAll(walDirectory))
	require.Contains(t, captureStartLog(), "the WAL is missing")
}

func TestDamagedWALIsKeptAndReplacedByUsableOne(t *testing.T) {
	node := buildMultiFileWAL(t)
	walBytes := node.fileSystem.CountBytes(walDirectory)
	require.NoError(t, node.fileSystem.FlipBit(node.listPaths(walDirectory)[1], 100))
	node.startProcess()
	require.Equal(t, walBytes, node.fileSystem.CountBytes(dataDirectory+"/wal.damaged")-node.fileSystem.CountBytes(truncatedCopyPath))

	replica := node.addReplica(3)
	node.syncWAL()
	node.restartProcess()
	require.False(t, replica.openStorage().State.HardState.IsRecovering)
}

func TestFailedSyncDeletesMarkerAndAcknowledgesNothing(t *testing.T) {
	for name, causeSync := range map[string]func(*modelReplica){
		"wal":      func(replica *modelReplica) { replica.appendEntries(1) },
		"replicas": func(replica *modelReplica) { replica.storage.RequestCheckpoint() },
		"view": func(replica *modelReplica) {
			replica.node.store.SaveView(func() []byte { return nil }, func() { replica.node.t.Error("view acknowledged") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startJoinedNode(t)
			replica := node.addReplica(1)
			node.syncWAL()
			node.fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
				if operation != vfstest.OperationSync || !strings.HasPrefix(path, dataDirectory+"/"+name) {
					return nil
				}
				node.fileSystem.SetFault(nil) // a retry would succeed, as on Linux
				return syscall.EIO
			})
			causeSync(replica)
			node.finishBackgroundWork()
			replica.appendEntries(1)
			node.finishBackgroundWork()

			require.Len(t, node.failures, 1)
			require.ErrorIs(t, node.failures[0], syscall.EIO)
			require.Equal(t, 1, replica.durableCount)
			require.Empty(t, node.listPaths(vfstest.RuntimeDirectory))
			node.restartProcess()
			require.True(t, replica.openStorage().State.HardState.IsRecovering)
		})
	}
}

func TestOnlyMarkersOfRetiredNodesAreDeleted(t *testing.T) {
	node := startJoinedNode(t)
	for _, nodeID := range []identity.NodeID{8, 9} {
		node.killProcess()
		node.fileSystem.Wipe(dataDirectory)
		node.startProcess()
		node.joinCluster(nodeID)
	}
	markers := node.listPaths(vfstest.RuntimeDirectory)
	require.Len(t, markers, 3)
	require.NoError(t, vfs.ReplaceFile(node.store.config.FS, markers[0]+vfs.TemporarySuffix, nil))
	node.store.DeleteRetiredMarkers(func(nodeID identity.NodeID) bool { return nodeID == testNodeID })
	node.finishBackgroundWork()
	require.Equal(t, markers[1:], node.listPaths(vfstest.RuntimeDirectory))
}
