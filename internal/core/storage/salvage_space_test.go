package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

func TestSalvageSucceedsAtThreeQuartersDiskUsage(t *testing.T) {
	node := newTestNode(t, 1, vfstest.New())
	openStore := func() (err error) {
		config := node.newConfig()
		config.WALBudgetBytes = defaultWALBudgetBytes
		node.store, err = Open(config)
		return err
	}
	require.NoError(t, openStore())
	node.joinCluster(testNodeID)
	damaged, other := node.addReplica(1), node.addReplica(2)
	node.syncWAL()
	damaged.appendEntries(1)
	for range 100 {
		node.syncWAL()
		other.appendEntries(10)
	}
	node.killProcess()
	require.NoError(t, node.fileSystem.FlipBit(node.findInWAL("1/2/1;")))
	usedBytes := node.fileSystem.CountBytes("/")
	node.fileSystem.LimitCapacity(usedBytes * 4 / 3)
	err := openStore()
	for retryCount := 0; err != nil && retryCount < 3; retryCount++ {
		node.killProcess()
		err = openStore()
	}
	knownbug.ExpectFailure(t, "wal-salvage-needs-space", "no space left", func(t require.TestingT) { require.NoError(t, err) })

	node.killProcess()
	node.fileSystem.LimitCapacity(usedBytes * 4)
	require.NoError(t, openStore())
	other.openStorage()
}
