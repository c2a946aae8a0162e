package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestRecyclingKeepsVoteAndEntriesOfStalledReplica(t *testing.T) {
	node := startJoinedNode(t)
	stalled := node.addReplica(1)
	stalled.castVote()
	stalled.appendEntries(5)
	node.syncWAL()
	firstFile := node.listPaths(walDirectory)[0]

	node.addReplica(2).generateLoad(4 * testBudgetBytes)
	require.NotContains(t, node.listPaths(walDirectory), firstFile)
	node.restartProcess()
	require.Len(t, stalled.openStorage().State.Entries, 5)
}

func TestRecyclingKeepsUnopenedAndEmptyReplicas(t *testing.T) {
	node := startJoinedNode(t)
	unopened := node.addReplica(1)
	unopened.appendEntries(5)
	node.syncWAL()
	node.killProcess()
	node.fileSystem.LosePower(nil)
	node.startProcess()
	empty := node.openEmptyReplica(2)
	empty.castVote()

	node.store.DeleteRetired(func(identity.ReplicaID) bool { return false })
	node.addReplica(3).generateLoad(4 * testBudgetBytes)
	require.Less(t, node.store.GetStats().RetainedBytes, int64(2*testBudgetBytes))
	node.restartProcess()
	require.True(t, unopened.openStorage().State.HardState.IsRecovering)
	require.EqualValues(t, 1, empty.openStorage().State.HardState.Term)
}

func TestObsoleteFileIsUnlinkedOnlyAfterDurableCheckpoint(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	replica.appendEntries(9)
	node.syncWAL()

	var afterUnlink *vfstest.FS
	node.fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.OperationRemove {
			afterUnlink = node.fileSystem.Clone()
			afterUnlink.Wipe(path)
		}
		return nil
	})
	replica.appliedIndex = 10
	replica.storage.RequestCheckpoint()
	node.waitUntil(func() bool { return afterUnlink != nil })

	node.killProcess()
	node.fileSystem = afterUnlink
	node.fileSystem.LosePower(nil)
	node.startProcess()
	require.EqualValues(t, 10, replica.openStorage().State.Checkpoint.Position.Index)
}

func TestLateInstallationKeepsAcknowledgedEntries(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	replica.installCheckpoint(100)
	replica.appendEntries(20)
	node.syncWAL()
	replica.installCheckpoint(110)
	node.syncWAL()

	node.restartProcess()
	state := replica.openStorage().State
	require.EqualValues(t, 110, state.Checkpoint.Position.Index)
	require.Len(t, state.Entries, 10)
}

// startCheckpoint returns between the capture of a checkpoint and its sync.
func startCheckpoint(replica *modelReplica) {
	isCaptured := false
	replica.onCapture = func() { isCaptured = true }
	replica.storage.RequestCheckpoint()
	replica.node.waitUntil(func() bool { return isCaptured })
}

func TestInstallationOvertakesRunningCheckpoint(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	replica.appendEntries(5)
	replica.appliedIndex = 3
	startCheckpoint(replica)
	replica.installCheckpoint(50)
	replica.appendEntries(1)
	node.finishBackgroundWork()
	require.EqualValues(t, 1, node.store.GetStats().CheckpointCount)

	node.restartProcess()
	require.EqualValues(t, 50, replica.openStorage().State.Checkpoint.Position.Index)
}

func TestRequestDuringCheckpointCausesAnother(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	startCheckpoint(replica)
	replica.onCapture = func() {
		replica.appendEntries(2)
		replica.appliedIndex = 2
	}
	replica.storage.RequestCheckpoint()
	node.finishBackgroundWork()
	require.EqualValues(t, 2, node.store.GetStats().CheckpointCount)

	node.restartProcess()
	require.EqualValues(t, 2, replica.openStorage().State.Checkpoint.Position.Index)
}

func TestWALStaysBoundedWithIdleAndStalledReplicas(t *testing.T) {
	node := startJoinedNode(t)
	for id := range identity.ReplicaID(20) {
		node.addReplica(id + 1).appendEntries(int(id % 2))
	}
	busy := node.addReplica(100)
	for range 200 {
		busy.generateLoad(testFileBytes)
		require.LessOrEqual(t, node.fileSystem.CountBytes(walDirectory), int64(2*testBudgetBytes))
	}
}

func TestCheckpointsOfReplicasCreatedTogetherAreSpreadOut(t *testing.T) {
	const idleCount = 64
	node := startJoinedNode(t)
	captureCount := 0
	for id := range identity.ReplicaID(idleCount) {
		replica := node.openEmptyReplica(id + 1)
		replica.castVote()
		replica.onCapture = func() { captureCount++ }
	}
	busy := node.addReplica(100)
	for range 48 {
		previousCount := captureCount
		busy.generateLoad(testBudgetBytes / 32)
		require.LessOrEqual(t, captureCount-previousCount, idleCount/8)
	}
	require.GreaterOrEqual(t, captureCount, idleCount)
}

func TestStateLargerThanBudgetIsNotRewrittenForever(t *testing.T) {
	node := startJoinedNode(t)
	node.addReplica(1).appendEntries(400)
	node.addReplica(2).appendEntries(400)
	node.syncWAL()
	node.simulator.RunFor(time.Minute)
	expected := node.store.GetStats()
	require.Greater(t, expected.RetainedBytes, int64(2*testBudgetBytes))
	node.simulator.RunFor(time.Minute)
	require.Equal(t, expected, node.store.GetStats())
}

func TestEntriesThatARestartHoldsStayWithinHalfTheBudget(t *testing.T) {
	node := startJoinedNode(t)
	node.store.config.WALBudgetBytes = 1 << 20
	for id := range identity.ReplicaID(8) { // each stays below its own limit for a whole budget
		node.addReplica(id + 1)
	}
	for range 100 {
		for _, replica := range node.replicas {
			replica.generateLoad(1 << 10)
		}
		restarted, replayBytes := newTestNode(t, 1, node.fileSystem.Clone()), int64(0)
		restarted.startProcess()
		for _, replica := range node.replicas {
			replayBytes += countReplayBytes(restarted.loadStored(replica.id).State.Entries)
		}
		require.Less(t, replayBytes, node.store.config.WALBudgetBytes*51/100)
		require.False(t, node.store.IsOverBudget())
	}
}

func TestIdleWALShrinks(t *testing.T) {
	node := startJoinedNode(t)
	idle := node.addReplica(1)
	node.addReplica(2).generateLoad(3 * testBudgetBytes)
	require.Greater(t, node.fileSystem.CountBytes(walDirectory), int64(5*testFileBytes))
	node.simulator.RunFor(time.Minute)
	require.LessOrEqual(t, node.fileSystem.CountBytes(walDirectory), int64(3*testFileBytes))
	node.restartProcess()
	require.False(t, idle.openStorage().State.HardState.IsRecovering)
}
