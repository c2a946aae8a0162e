package storage

import (
	"bytes"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const (
	damagedWALDirectory  = dataDirectory + "/wal.damaged"
	salvagedWALDirectory = dataDirectory + "/wal.salvaged"
)

// openWithRetries repeats Open while it lacks space, as a node does. No checkpoint becomes due.
func (n *testNode) openWithRetries() {
	const maxAttemptCount = 4
	var err error
	for range maxAttemptCount {
		config := n.newConfig()
		config.WALBudgetBytes = defaultWALBudgetBytes
		if n.store, err = Open(config); !vfs.IsNoSpace(err) {
			break
		}
		n.killProcess()
	}
	require.NoError(n.t, err)
}

// damageWALAtThreeQuartersUsage leaves a stopped node whose disk has mostly unapplied entries. Replica 1
// has lost entry 2 and keeps entry 3. Replica 2 is intact, and has replaced entries in several terms.
func damageWALAtThreeQuartersUsage(t *testing.T, writeCount int) (node *testNode, intact *modelReplica) {
	node = newTestNode(t, 1, vfstest.New())
	node.openWithRetries()
	node.joinCluster(testNodeID)
	damaged, intact := node.addReplica(1), node.addReplica(2)
	for range 2 {
		node.syncWAL()
		damaged.appendEntries(1)
	}
	for number := range writeCount {
		node.syncWAL()
		if intact.appendEntries(10); number%10 == 5 {
			intact.castVote()
			intact.replaceEntries(intact.getLastIndex()-3, 2)
			intact.appliedIndex = intact.getLastIndex() - 5
		}
	}
	node.syncWAL()
	node.killProcess()
	require.NoError(t, node.fileSystem.FlipBit(node.findInWAL("1/2/1;")))
	node.fileSystem.LimitCapacity(node.fileSystem.CountBytes("/") * 4 / 3)
	return node, intact
}

func (n *testNode) requireSalvagedLogs(intact *modelReplica) {
	expected, actual := intact.buildState(intact.getLatest(), 1), n.loadStored(intact.id).State
	expected.HardState.IsRecovering, expected.CommitIndex = true, intact.appliedIndex
	require.Equal(n.t, expected, actual)
	require.False(n.t, n.store.replicas[intact.id].MayBeTruncated(0))
	require.Empty(n.t, n.loadStored(1).State.Entries)
	require.True(n.t, n.store.replicas[1].MayBeTruncated(0))
	require.True(n.t, n.damagedWALContains([]byte("1/3/1;")), "the entry after the damage was deleted")
}

func (n *testNode) damagedWALContains(data []byte) bool {
	return slices.ContainsFunc(n.listPaths(damagedWALDirectory), func(path string) bool {
		content, err := vfs.ReadFile(n.fileSystem, path)
		return err == nil && bytes.Contains(content, data)
	})
}

func TestSalvageSucceedsAtThreeQuartersDiskUsage(t *testing.T) {
	node, intact := damageWALAtThreeQuartersUsage(t, 100)
	node.openWithRetries()
	node.requireSalvagedLogs(intact)

	node.killProcess()
	node.openWithRetries()
	intact.openStorage()
	intact.appendEntries(10)
	node.syncWAL()
	node.killProcess()
	node.openWithRetries()
	intact.openStorage()
}

func TestSalvageMoveSurvivesACrashAtEveryOperation(t *testing.T) {
	node, intact := damageWALAtThreeQuartersUsage(t, 30)
	var interrupted []*vfstest.FS
	node.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		if operation != vfstest.OperationRead && operation != vfstest.OperationOpen {
			interrupted = append(interrupted, node.fileSystem.Clone())
		}
		return nil
	})
	node.openWithRetries()
	require.Contains(t, node.listPaths(damagedWALDirectory), filepath.Join(damagedWALDirectory, movePlanFileName))

	for _, fileSystem := range interrupted {
		for _, losesPower := range []bool{false, true} {
			node.fileSystem = fileSystem.Clone()
			if node.killProcess(); losesPower {
				node.fileSystem.LosePower(node.random)
			}
			node.openWithRetries()
			node.requireSalvagedLogs(intact)
		}
	}
}

// interruptSalvageMove leaves a stopped node whose new WAL has fileCount files.
func (n *testNode) interruptSalvageMove(fileCount int) {
	n.fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.OperationWrite && strings.HasPrefix(path, salvagedWALDirectory) {
			if fileCount--; fileCount < 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	_, err := Open(n.newConfig())
	require.True(n.t, vfs.IsNoSpace(err))
	n.fileSystem.SetFault(nil)
	n.killProcess()
}

func TestDamageDuringASalvageMoveMarksTheLogAsTruncated(t *testing.T) {
	node, intact := damageWALAtThreeQuartersUsage(t, 30)
	node.interruptSalvageMove(1)
	paths := slices.DeleteFunc(node.listPaths(damagedWALDirectory), func(path string) bool { return !strings.HasSuffix(path, ".wal") })
	require.NoError(t, node.fileSystem.Remove(paths[len(paths)/2]))

	node.openWithRetries()
	state := node.loadStored(intact.id).State
	require.Equal(t, intact.buildState(intact.getLatest(), 1).Entries[:len(state.Entries)], state.Entries)
	require.LessOrEqual(t, state.CommitIndex, 1+raft.Index(len(state.Entries)))
	require.True(t, node.store.replicas[intact.id].MayBeTruncated(0))
}

func TestDamageToTheFilesOfASalvageMoveFailsNoStart(t *testing.T) {
	const fileCount = 4
	for index := range fileCount + 1 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			node, intact := damageWALAtThreeQuartersUsage(t, 60)
			node.interruptSalvageMove(fileCount)
			path := append(node.listPaths(salvagedWALDirectory)[:fileCount], filepath.Join(damagedWALDirectory, movePlanFileName))[index]
			sizeBytes, err := vfs.GetFileSize(node.fileSystem, path)
			require.NoError(t, err)
			require.NoError(t, node.fileSystem.FlipBit(path, sizeBytes/2))

			node.openWithRetries()
			node.killProcess()
			node.openWithRetries()
			expected, state := intact.buildState(intact.getLatest(), 1).Entries, node.loadStored(intact.id).State
			require.True(t, state.HardState.IsRecovering)
			if index == 0 { // that file has the checkpoints
				require.Equal(t, emptyState, state)
			} else {
				require.Equal(t, append([]raft.Entry(nil), expected[:len(state.Entries)]...), state.Entries)
				require.Equal(t, index > 1, len(state.Entries) > 0)
				require.True(t, node.store.replicas[intact.id].MayBeTruncated(0))
			}
			require.True(t, node.damagedWALContains(expected[len(expected)-1].Data), "the last entry was deleted")
		})
	}
}

func TestCheckpointOfADormantReplicaWaitsForSpaceForItsEntries(t *testing.T) {
	for name, budgetBytes := range map[string]int64{"idle WAL": defaultWALBudgetBytes, "over budget": testBudgetBytes} {
		t.Run(name, func(t *testing.T) {
			node, intact := damageWALAtThreeQuartersUsage(t, 100)
			node.openWithRetries()
			node.killProcess()
			config := node.newConfig()
			config.WALBudgetBytes = budgetBytes
			var err error
			node.store, err = Open(config)
			require.NoError(t, err)
			node.simulator.RunFor(20 * maintenanceInterval)
			node.addReplica(3)
			node.syncWAL()

			node.fileSystem.LimitCapacity(10 * node.fileSystem.CountBytes("/"))
			node.waitUntil(func() bool { return node.store.replicas[intact.id].checkpoint.pin.intervalNumber > 0 })
			intact.openStorage()
		})
	}
}

func TestSalvageMoveReadsEarlierDamagedWALs(t *testing.T) {
	node, intact := damageWALAtThreeQuartersUsage(t, 60)
	node.fileSystem.LimitCapacity(1 << 40)
	for id := range identity.ReplicaID(2) {
		node.openWithRetries()
		node.addReplica(3 + id)
		node.syncWAL()
		node.killProcess()
		require.NoError(t, node.fileSystem.FlipBit(node.findInWAL("2/2/1;")))
	}
	node.fileSystem.LimitCapacity(node.fileSystem.CountBytes("/") + 4*testFileBytes)
	node.openWithRetries()
	require.Contains(t, node.listPaths(damagedWALDirectory), filepath.Join(damagedWALDirectory, movePlanFileName))
	require.Equal(t, intact.buildState(intact.getLatest(), 1).Entries, node.loadStored(intact.id).State.Entries)
	require.True(t, node.store.replicas[intact.id].MayBeTruncated(0), "the damaged frames may have had later entries")
}
