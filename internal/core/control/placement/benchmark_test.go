package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

var benchmarkShapes = []clusterShape{{120, 3, 400, 5}, {1000, 3, 10_000, 5}, {6, 1, 50_000, 3}}

func BenchmarkPlanChanges(b *testing.B) {
	scenarios := []struct {
		name    string
		prepare func(*testCluster)
	}{
		{"balanced", func(c *testCluster) { c.setNoisyLoad(c.drawZipfShares(), 60e6, 7e9); c.settle() }},
		{"drain", func(c *testCluster) { c.setState(3, metadata.NodeDraining) }},
		{"join", func(c *testCluster) { c.addNode("zone-0") }},
		{"double", func(c *testCluster) {
			for i := range c.view.CountNodes() {
				c.addNode(fmt.Sprint("zone-", i%3))
			}
		}},
		{"new zone", func(c *testCluster) { c.addNode("zone-3") }},
		{"outage", func(c *testCluster) {
			for row := range c.view.Nodes() {
				if row.ID%3 == 0 {
					c.stopNode(row.ID, time.Hour)
				}
			}
		}},
		{"skewed", func(c *testCluster) { c.setNoisyLoad(c.drawZipfShares(), 2e9, 30e12) }},
	}
	for _, shape := range benchmarkShapes {
		for _, scenario := range scenarios {
			b.Run(shape.String()+"/"+scenario.name, func(b *testing.B) {
				c := shape.buildCluster(b)
				scenario.prepare(c)
				for b.Loop() {
					PlanChanges(c.getInput())
				}
			})
		}
	}
}

func BenchmarkPlaceGroups(b *testing.B) {
	for _, shape := range benchmarkShapes {
		b.Run(shape.String(), func(b *testing.B) {
			c := newTestCluster(b, 1, shape.nodeCount, shape.zoneCount)
			for b.Loop() {
				_, err := PlaceGroups(c.getInput(), identity.Token{}, min(shape.groupCount, metadata.MaxPartitionCount), shape.replicaCount)
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkRebuild reports the quality of placement after b.N rebuilds.
func BenchmarkRebuild(b *testing.B) {
	for _, shape := range []clusterShape{{8, 1, 400, 5}, {12, 3, 400, 5}, {120, 3, 400, 5}, {1000, 3, 10_000, 5}} {
		b.Run(shape.String(), func(b *testing.B) {
			c := shape.buildCluster(b)
			totalCount, minTotalCount := 0, 0
			for b.Loop() {
				moveCount, minMoveCount := c.rebuildNode(c.pickNode())
				totalCount, minTotalCount = totalCount+moveCount, minTotalCount+minMoveCount
			}
			peers, replicas := c.summarizeNodes(c.countPeers), c.summarizeNodes(c.view.CountReplicas)
			b.ReportMetric(float64(totalCount)/float64(minTotalCount), "moves/minimum")
			b.ReportMetric(float64(peers.mean), "mean-peers")
			b.ReportMetric(float64(peers.max), "max-peers")
			b.ReportMetric(float64(replicas.min), "min-replicas")
			b.ReportMetric(float64(replicas.max), "max-replicas")
		})
	}
}
