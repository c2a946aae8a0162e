package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeartbeatLeavesWithASmallFrameShortlyBeforeItsTick(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		c.RunFor(time.Second)
		c.RunFor(local.starvation.nextTickAt.Sub(local.config.Loop.Now()) + defaultHeartbeatInterval/10)
		// countFrames sends two messages, and counts the frames at that time and until just after the next tick.
		countFrames := func(timeBeforeTick time.Duration, sizeBytes int) []uint64 {
			c.RunFor(local.starvation.nextTickAt.Sub(local.config.Loop.Now()) - timeBeforeTick)
			startCount := local.GetStats().SentFrameCount
			for range 2 {
				require.True(t, local.sendMessage(remote, slices.Repeat([]byte{'x'}, sizeBytes)))
				local.Flush()
			}
			sentCount := local.GetStats().SentFrameCount
			c.RunFor(timeBeforeTick + defaultHeartbeatInterval/10)
			return []uint64{sentCount - startCount, local.GetStats().SentFrameCount - sentCount}
		}
		for range 2 {
			require.Equal(t, []uint64{3, 0}, countFrames(defaultHeartbeatInterval/5, 1))
		}
		require.Equal(t, []uint64{2, 1}, countFrames(defaultHeartbeatInterval/3, 1))
		require.Equal(t, []uint64{2, 1}, countFrames(defaultHeartbeatInterval/5, maxSharingFrameBytes))
	})
}
