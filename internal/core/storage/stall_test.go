package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungSaveOfTheViewIsAStallWhileTheWALIsIdle(t *testing.T) {
	node := startJoinedNode(t)
	require.NoError(t, node.store.WriteWithReserve(func() error {
		require.Zero(t, node.store.MeasureStall())
		node.simulator.RunFor(3 * time.Second)
		require.Equal(t, 3*time.Second, node.store.MeasureStall())
		return nil
	}))
	require.Zero(t, node.store.MeasureStall())
}
