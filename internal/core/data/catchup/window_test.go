package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestSlowNetworkBoundsThePendingChunks(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		c.setRoundTrip(firstFollowerID, 400*time.Millisecond)
		c.setRoundTrip(secondFollowerID, 400*time.Millisecond)
		g, maxBytes := c.addGroup(2, 500*testChunkBytes).startTransfer(), int64(0)
		c.waitUntil(testTimeout, func() bool {
			maxBytes = max(maxBytes, c.receiver.window.pendingBytes)
			return g.isDone()
		})
		require.EqualValues(t, maxPendingChunks, maxBytes/testChunkBytes)
	})
}

func TestStalledDiskBoundsTheChunksInFlight(t *testing.T) {
	for groupCount, expectedChunks := range map[identity.GroupID]int64{1: transferWindowChunks, 3: nodeWindowChunks - reservedChunks} {
		runSeeds(t, 1, func(t *testing.T, c *testCluster) {
			for index := range groupCount {
				c.addGroup(2+index, 500*testChunkBytes).startTransfer().log.fileBytes = 20 * testChunkBytes
			}
			c.waitForChunks(10)
			c.receiver.writers.Close()
			c.RunFor(testTimeout)
			require.LessOrEqual(t, c.receiver.admission.inFlightBytes, expectedChunks*testChunkBytes)
			require.Greater(t, c.receiver.admission.inFlightBytes, (expectedChunks-1)*testChunkBytes)
		})
	}
}

func TestSilentSourceOfLargeGapsDoesNotDelayASmallGap(t *testing.T) {
	// One source leaves the requests unanswered. With three, the other follower's chunks wait for those.
	for _, sourceCount := range []int{1, 3} {
		runSeeds(t, 1, func(_ *testing.T, c *testCluster) {
			c.receiver.config.MaxBytesPerSecond = 1 << 40
			for groupID := range identity.GroupID(2) {
				large := c.addGroup(2+groupID, 2000*testChunkBytes)
				large.target.Sources = large.target.Sources[:sourceCount]
				large.startTransfer()
			}
			c.waitForChunks(100)
			c.setRoundTrip(firstFollowerID, time.Minute)
			c.RunFor(700 * time.Millisecond)
			small := c.addGroup(4, smallGapChunks*testChunkBytes)
			small.target.Sources = small.target.Sources[1:]
			small.startTransfer().requireDone(50 * time.Millisecond)
		})
	}
}

func TestWindowRecoversAfterTheRoundTripHasGrown(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		c.addGroup(2, 5000*testChunkBytes).startTransfer()
		c.waitForChunks(100)
		c.setRoundTrip(firstFollowerID, 2*maxQueueTime)
		c.setRoundTrip(secondFollowerID, 2*maxQueueTime)
		c.RunFor(15 * time.Second)
		require.EqualValues(t, maxPendingChunks*testChunkBytes, c.receiver.window.limitBytes)
	})
}
