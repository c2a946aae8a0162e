package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// promisedBytesPerSecond is 10 GB per minute at the scale of the tests.
const promisedBytesPerSecond = 10e9 / 60 * testChunkBytes / maxChunkBytes

func (c *testCluster) setRoundTrip(source identity.NodeID, roundTrip time.Duration) {
	c.SetDelay(getHostName(source), getHostName(receiverID), roundTrip/2)
	c.SetDelay(getHostName(receiverID), getHostName(source), roundTrip/2)
}

func (g *testGroup) requirePromisedRate() {
	g.startTransfer().requireDone(time.Duration(float64(g.log.end) / promisedBytesPerSecond * float64(time.Second)))
}

func TestLargeGapIsStripedEvenlyOverFewStreams(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		g := c.addGroup(2, 400*testChunkBytes)
		g.requirePromisedRate()
		for _, nodeID := range []identity.NodeID{firstFollowerID, secondFollowerID} {
			require.InEpsilon(t, g.log.end/2, c.nodes[nodeID].stats.SentBytes, 0.1)
			require.LessOrEqual(t, len(c.nodes[nodeID].server.sessions), 2, "only the initial burst needs a second stream")
		}
	})
}

func TestSlowFollowerDoesNotSlowTheTransfer(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		c.setRoundTrip(firstFollowerID, 200*time.Millisecond)
		g := c.addGroup(2, 2000*testChunkBytes)
		g.requirePromisedRate()
		require.Less(t, int64(c.nodes[firstFollowerID].stats.SentBytes), g.log.end/10)
	})
}

// A testMachine panics if it is read beyond its files.
func TestLaggingFollowerServesOnlyWhatItHas(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		g := c.addGroup(2, 10*testFileBytes)
		g.machines[firstFollowerID].log = &testLog{end: 5*testFileBytes + 1500, fileBytes: testFileBytes}
		g.startTransfer().sources.current = g.target.Sources[1]
		g.requireDone(testTimeout)
		require.NotZero(t, g.machines[firstFollowerID].readCount)
		require.Zero(t, c.receiver.stats.FailedRoundCount)
	})
}

func TestOneDistantSourceKeepsThePromisedRate(t *testing.T) {
	runSeeds(t, 2, func(_ *testing.T, c *testCluster) {
		c.setRoundTrip(leaderID, 80*time.Millisecond)
		g := c.addGroup(2, 2000*testChunkBytes)
		g.target.Sources = g.target.Sources[2:]
		g.requirePromisedRate()
		c.requireNoResources()
	})
}

func TestManyDistantGroupsKeepThePromisedRate(t *testing.T) {
	const groupCount, groupBytes = 200, (smallGapChunks + 1) * testChunkBytes
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		c.setRoundTrip(firstFollowerID, 80*time.Millisecond)
		c.setRoundTrip(secondFollowerID, 80*time.Millisecond)
		startedAt := c.Now()
		for index := range identity.GroupID(groupCount) {
			c.addGroup(2+index, groupBytes).startTransfer()
		}
		c.waitUntil(testTimeout, func() bool { return c.receiver.stats.CompletedTransferCount == groupCount })
		require.Greater(t, groupCount*groupBytes/c.Now().Sub(startedAt).Seconds(), promisedBytesPerSecond)
	})
}

// A new stream needs about eight round trips for its first chunks, and all later chunks wait for those.
func TestNextTransferIsStripedFromItsFirstChunkAndOpensNoFurtherStreams(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster) {
		c.receiver.config.MaxBytesPerSecond = 1 << 40
		c.setRoundTrip(firstFollowerID, 80*time.Millisecond)
		c.setRoundTrip(secondFollowerID, 80*time.Millisecond)
		for index := range identity.GroupID(10) {
			c.addGroup(2+index, 80*testChunkBytes).startTransfer()
		}
		c.waitUntil(testTimeout, func() bool { return len(c.receiver.transfers) == 0 })
		for _, open := range c.receiver.clients {
			require.LessOrEqual(t, len(open.streams), 1+maxStreamCount/2)
		}
	})
}
