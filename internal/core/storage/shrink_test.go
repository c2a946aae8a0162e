package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func startNodeWithFileBytes(t *testing.T, fileBytes int64) *testNode {
	node := newTestNode(t, 1, vfstest.New())
	config := node.newConfig()
	config.WALFileBytes, config.WALBudgetBytes = fileBytes, defaultWALBudgetBytes
	var err error
	node.store, err = Open(config)
	require.NoError(t, err)
	node.joinCluster(testNodeID)
	return node
}

func TestIdleFootprintDoesNotDependOnPastLoad(t *testing.T) {
	const settleIntervals, minFileBytes = 10, 256 << 10
	for _, loadBytes := range []int64{1 << 10, 100 << 10, 400 << 10, 2 << 20} {
		node := startNodeWithFileBytes(t, defaultWALFileBytes)
		node.addReplica(1)
		node.addReplica(2).generateLoad(loadBytes)
		node.simulator.RunFor(settleIntervals * maintenanceInterval)
		expected := node.store.GetStats()
		require.EqualValues(t, 2*minFileBytes, node.fileSystem.CountBytes(walDirectory), "load of %d bytes", loadBytes)
		require.Less(t, expected.RetainedBytes, int64(2*checkpointOverheadBytes), "load of %d bytes", loadBytes)

		node.simulator.RunFor(2 * maxPinIntervals * maintenanceInterval)
		require.Equal(t, expected, node.store.GetStats(), "load of %d bytes", loadBytes)
	}
}

func TestReplayDoesNotGrowWithAgeBelowBudget(t *testing.T) {
	// The same load is idle for large files, and heavy for small ones.
	for name, fileBytes := range map[string]int64{"idle": defaultWALFileBytes, "light": 256 << 10, "heavy": testFileBytes} {
		t.Run(name, func(t *testing.T) {
			node := startNodeWithFileBytes(t, fileBytes)
			node.addReplica(1)
			active := node.addReplica(2)
			measureMaxRetainedBytes := func(intervalCount int) (maxBytes int64) {
				for range intervalCount {
					active.generateLoad(testFileBytes / 8)
					node.simulator.RunFor(maintenanceInterval)
					maxBytes = max(maxBytes, node.store.GetStats().RetainedBytes)
				}
				return maxBytes
			}
			earlyBytes := measureMaxRetainedBytes(2 * maxPinIntervals)
			require.Less(t, measureMaxRetainedBytes(4*maxPinIntervals), earlyBytes*3/2)
		})
	}
}

func TestFrequentCheckpointsDoNotGrowTheWAL(t *testing.T) {
	node := startJoinedNode(t)
	node.addReplica(1)
	active := node.addReplica(2)
	active.appendEntries(10) // each checkpoint repeats them
	node.syncWAL()
	node.fileSystem.SetCapacity(1)
	for range 300 {
		active.storage.RequestCheckpoint()
		node.simulator.RunFor(maintenanceInterval / 10)
		require.Less(t, node.store.GetStats().RetainedBytes, int64(testBudgetBytes))
	}
	node.simulator.RunFor(2 * maxPinIntervals * maintenanceInterval)
	expectedCount := node.store.GetStats().CheckpointCount
	node.simulator.RunFor(2 * maxPinIntervals * maintenanceInterval)
	require.Equal(t, expectedCount, node.store.GetStats().CheckpointCount)
}
