package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowFollowsTheAchievedRate(t *testing.T) {
	for roundTrip, expectedChunks := range map[time.Duration]int64{
		400 * time.Millisecond:  maxWindowChunks,
		1800 * time.Millisecond: minWindowChunks,
	} {
		runSeeds(t, 1, func(t *testing.T, c *testCluster) {
			c.receiver.config.MaxBytesPerSecond = 1 << 40
			groups := []*testGroup{c.addGroup(2, 500*testChunkBytes).startTransfer(), c.addGroup(3, 500*testChunkBytes).startTransfer()}
			c.waitForChunks(1)
			c.setRoundTrip(firstFollowerID, roundTrip)
			c.setRoundTrip(secondFollowerID, roundTrip)
			c.RunFor(windowTime)
			maxBytes := int64(0)
			c.waitUntil(2*testTimeout, func() bool {
				maxBytes = max(maxBytes, c.receiver.admission.window.inFlightBytes)
				return groups[0].isDone() && groups[1].isDone()
			})
			require.Equal(t, expectedChunks, maxBytes/testChunkBytes)
		})
	}
}
