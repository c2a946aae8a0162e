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
