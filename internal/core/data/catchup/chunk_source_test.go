package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func (c *testCluster) setLoad(nodeID identity.NodeID, loadBytes int64) {
	c.nodes[nodeID].config.Replicas = loadedReplicas{c.nodes[nodeID].replicas, loadBytes}
}

// measureShare returns the part of the next 400 chunks that nodeID sends.
func (c *testCluster) measureShare(nodeID identity.NodeID) float64 {
	const chunkCount = 400
	startBytes := c.nodes[nodeID].stats.SentBytes
	c.waitForChunks(c.getReceivedBytes()/testChunkBytes + chunkCount)
	return float64(c.nodes[nodeID].stats.SentBytes-startBytes) / (chunkCount * testChunkBytes)
}

func TestLoadedFollowerServesNothingUntilItsLoadEnds(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		c.setLoad(firstFollowerID, 100<<10)
		c.setLoad(secondFollowerID, 20<<10)
		g := c.addGroup(2, 2000*testChunkBytes).startTransfer()
		require.Less(t, c.measureShare(firstFollowerID), 0.05, "only the chunks before the second manifest")
		require.Zero(t, c.measureShare(firstFollowerID))

		c.setLoad(secondFollowerID, 80<<10)
		c.RunFor(2 * loadRefreshInterval)
		require.InDelta(t, 0.5, c.measureShare(firstFollowerID), 0.1, "both are equally loaded")
		g.requireDone(testTimeout)
		c.requireNoResources()
	})
}

func TestLoadedFollowerServesIfTheOthersMissThePromisedRate(t *testing.T) {
	runSeeds(t, 3, func(_ *testing.T, c *testCluster) {
		c.setLoad(firstFollowerID, 100<<10)
		c.setRoundTrip(secondFollowerID, 400*time.Millisecond)
		c.addGroup(2, 2000*testChunkBytes).requirePromisedRate()
	})
}

func TestLeaderServesOnlyInsteadOfALoadedFollower(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		c.setLoad(secondFollowerID, 100<<10)
		g := c.addGroup(2, 2000*testChunkBytes)
		g.target.Sources = g.target.Sources[1:]
		g.startTransfer()
		require.Greater(t, c.measureShare(leaderID), 0.95)

		c.setLoad(leaderID, 60<<10)
		c.RunFor(2 * loadRefreshInterval)
		require.Zero(t, c.measureShare(leaderID))
		g.requireDone(testTimeout)
	})
}
