package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// churnSteps change the nodes of a cluster, and return the number of copies and that of the replicas of the leaving and joining nodes.
var churnSteps = map[string]func(c *testCluster) (copyCount, minCopyCount int){
	"serial": func(c *testCluster) (copyCount, minCopyCount int) {
		for range min(c.view.CountNodes(), 60) {
			moveCount, minMoveCount := c.rebuildNode(c.pickNode())
			copyCount, minCopyCount = copyCount+moveCount, minCopyCount+minMoveCount
		}
		return copyCount, minCopyCount
	},
	"overlapping": func(c *testCluster) (copyCount, minCopyCount int) {
		var returning []metadata.Node
		for range min(c.view.CountNodes(), 60) {
			row := c.pickNode()
			minCopyCount += 2 * c.view.CountReplicas(row.ID)
			c.exchangeNodes(returning, []metadata.Node{row})
			copyCount, returning = copyCount+c.copyCount, []metadata.Node{row}
		}
		c.exchangeNodes(returning, nil)
		return copyCount + c.copyCount, minCopyCount
	},
	"tenth": func(c *testCluster) (copyCount, minCopyCount int) {
		for range 3 {
			rows := slices.Collect(c.view.Nodes())
			c.random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			rows = rows[:len(rows)/10]
			for _, row := range rows {
				minCopyCount += 2 * c.view.CountReplicas(row.ID)
				c.setState(row.ID, metadata.NodeRemoving)
			}
			c.settle()
			copyCount += c.copyCount
			c.exchangeNodes(rows, nil)
			copyCount += c.copyCount
		}
		return copyCount, minCopyCount
	},
}

func TestRefillsRestoreCopysetsWithoutFurtherCopies(t *testing.T) {
	c := clusterShape{45, 3, 450, 3}.buildCluster(t)
	c.setNoisyLoad(c.drawZipfShares(), 20e6, 1e9)
	c.settle()
	initialPeerCount := c.summarizeNodes(c.countPeers).mean
	copyCount, minCopyCount := churnSteps["serial"](c)
	require.LessOrEqual(t, c.summarizeNodes(c.countPeers).mean, initialPeerCount+1)
	require.LessOrEqual(t, float64(copyCount), 1.05*float64(minCopyCount))
}

// BenchmarkMesh reports the links of a cluster after churn. Run it with -benchtime 1x.
func BenchmarkMesh(b *testing.B) {
	for _, shape := range []clusterShape{{300, 3, 3000, 3}, {120, 3, 400, 5}, {60, 1, 600, 3}, {30, 3, 3000, 3}} {
		for _, name := range []string{"serial", "overlapping", "tenth"} {
			b.Run(fmt.Sprint(shape, "/", name), func(b *testing.B) {
				for b.Loop() {
					c := shape.buildCluster(b)
					c.setNoisyLoad(c.drawZipfShares(), 20e6, 1e9)
					c.settle()
					b.ReportMetric(c.measureFollowers(), "followers-before")
					copyCount, minCopyCount := churnSteps[name](c)
					b.ReportMetric(c.measureFollowers(), "followers-after")
					b.ReportMetric(float64(c.summarizeNodes(c.countPeers).mean), "peers")
					b.ReportMetric(float64(copyCount)/float64(minCopyCount), "copies/minimum")
				}
			})
		}
	}
}

// measureFailoverShare returns the largest fraction of a node's leaders that one other node receives when it fails.
func (c *testCluster) measureFailoverShare() (maxShare float64) {
	followedCounts, leaderCounts := map[[2]identity.NodeID]float64{}, map[identity.NodeID]float64{}
	for g := range c.view.Groups() {
		leaderCounts[g.PreferredLeader]++
		for _, voter := range g.Voters {
			if voter.NodeID != g.PreferredLeader {
				followedCounts[[2]identity.NodeID{g.PreferredLeader, voter.NodeID}] += 1 / float64(len(g.Voters)-1)
			}
		}
	}
	for link, count := range followedCounts {
		maxShare = max(maxShare, count/leaderCounts[link[0]])
	}
	return maxShare
}

func TestLeadersOfADenseNodeFailOverToManyNodes(t *testing.T) {
	for _, shape := range [][2]int{{12, 3}, {12, 1}, {30, 3}, {31, 1}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			c := newDenseCluster(t, shape[0], shape[1], 25*shape[0])
			require.Zero(t, c.settle())
			require.Less(t, c.measureFailoverShare(), 0.25)
		})
	}
}
