package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneLongOperationIsAStallOnlyAfterItsTimeout(t *testing.T) {
	node := startJoinedNode(t)
	store := node.store
	for _, tracker := range []*operationTracker{&store.reads, &store.syncs} {
		long := tracker.startOperation()
		for range hungOperationTimeout / time.Second {
			short := store.reads.startOperation()
			require.Zero(t, store.MeasureStall())
			node.simulator.RunFor(time.Second)
			short.finishOperation()
		}
		require.Equal(t, hungOperationTimeout, store.MeasureStall())
		long.finishOperation()
		require.Zero(t, store.MeasureStall())
	}
}

func TestHungSaveOfTheViewIsAStallWhileTheWALIsIdle(t *testing.T) {
	node := startJoinedNode(t)
	require.NoError(t, node.store.writeWithReserve(func() error {
		require.Zero(t, node.store.MeasureStall())
		node.simulator.RunFor(3 * time.Second)
		require.Equal(t, 3*time.Second, node.store.MeasureStall())
		return nil
	}))
	require.Zero(t, node.store.MeasureStall())
}
