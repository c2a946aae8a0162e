package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/identity"
)

func TestSlowNetworkBoundsThePendingChunks(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		c.setRoundTrip(firstFollowerID, 400*time.Millisecond)
		c.setRoundTrip(secondFollowerID, 400*time.Millisecond)
		g, maxBytes := c.addGroup(2, 500*testChunkBytes).startTransfer(), int64(0)
		c.waitUntil(testTimeout, func() bool {
			maxBytes = max(maxBytes, c.receiver.admission.pendingBytes)
			return g.isDone()
		})
		require.EqualValues(t, maxPendingChunks, maxBytes/testChunkBytes)
	})
}

func TestStalledDiskBoundsTheChunksInFlight(t *testing.T) {
	for groupCount, expectedChunks := range map[identity.GroupID]int64{1: transferWindowChunks, 3: nodeWindowChunks} {
		runSeeds(t, 1, func(t *testing.T, c *testCluster) {
			for index := range groupCount {
				c.addGroup(2+index, 500*testChunkBytes).startTransfer().log.fileBytes = 20 * testChunkBytes
			}
			c.waitForChunks(10)
			c.receiver.writers.close()
			c.RunFor(testTimeout)
			require.Equal(t, expectedChunks*testChunkBytes, c.receiver.admission.inFlightBytes)
		})
	}
}
