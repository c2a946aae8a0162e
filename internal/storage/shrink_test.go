package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/storage/vfs/vfstest"
)

func TestReplayDoesNotGrowWithAgeBelowBudget(t *testing.T) {
	// The same load is idle for large files, but not for small ones.
	for name, fileBytes := range map[string]int64{"idle": defaultWALFileBytes, "not idle": testFileBytes} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, 1, vfstest.New())
			config := node.newConfig()
			config.WALFileBytes, config.WALBudgetBytes = fileBytes, defaultWALBudgetBytes
			var err error
			node.store, err = Open(config)
			require.NoError(t, err)
			node.joinCluster(testNodeID)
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
