package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// BenchmarkCopysets reports what a placement costs in links, drain time and risk, when it
// is new and after every node has been rebuilt once on average. Run it with -benchtime 1x.
func BenchmarkCopysets(b *testing.B) {
	for _, shape := range []clusterShape{{12, 3, 400, 5}, {120, 3, 400, 5}, {1000, 3, 10_000, 5}} {
		for _, rebuildCount := range []int{0, max(shape.nodeCount, 500)} {
			b.Run(fmt.Sprintf("%v/rebuilds=%d", shape, rebuildCount), func(b *testing.B) {
				var c *testCluster
				for b.Loop() {
					c = shape.buildCluster(b)
					for range rebuildCount {
						c.rebuildNode(c.pickNode())
					}
				}
				reportLinks(b, c)
				reportRisk(b, c, 2)
				reportRisk(b, c, 3)
				reportDrains(b, c)
			})
		}
	}
}

func reportLinks(b *testing.B, c *testCluster) {
	followerCount, links := 0, map[[2]identity.NodeID]bool{}
	for g := range c.view.Groups() {
		for _, voter := range g.Voters {
			if voter.NodeID != g.PreferredLeader {
				followerCount++
				links[[2]identity.NodeID{g.PreferredLeader, voter.NodeID}] = true
			}
		}
	}
	peers := c.summarizeNodes(c.countPeers)
	b.ReportMetric(float64(peers.mean), "mean-peers")
	b.ReportMetric(float64(peers.max), "max-peers")
	b.ReportMetric(float64(followerCount)/float64(len(links)), "groups/link")
}

// reportRisk reports how likely failedCount random nodes all belong to some group, and
// to how many groups they then belong.
func reportRisk(b *testing.B, c *testCluster, failedCount int) {
	totalCount, groupCounts := 0, map[string]int{}
	var countSubsets func(chosen, remaining []identity.NodeID)
	countSubsets = func(chosen, remaining []identity.NodeID) {
		if len(chosen) == failedCount {
			totalCount++
			groupCounts[fmt.Sprint(chosen)]++
			return
		}
		for index, nodeID := range remaining {
			countSubsets(append(chosen, nodeID), remaining[index+1:])
		}
	}
	for g := range c.view.Groups() {
		var nodeIDs []identity.NodeID
		for _, voter := range g.Voters {
			nodeIDs = append(nodeIDs, voter.NodeID)
		}
		slices.Sort(nodeIDs)
		countSubsets(nil, nodeIDs)
	}
	subsetCount := 1.0
	for index := range failedCount {
		subsetCount *= float64(c.view.CountNodes()-index) / float64(index+1)
	}
	b.ReportMetric(100*float64(len(groupCounts))/subsetCount, fmt.Sprintf("%d-down-%%-hit", failedCount))
	b.ReportMetric(float64(totalCount)/float64(len(groupCounts)), fmt.Sprintf("%d-down-groups/hit", failedCount))
}

// reportDrains reports the mean number of replicas that the busiest node of a drain receives
// or sends, if the remaining voters share the sending. That determines the drain's duration.
func reportDrains(b *testing.B, c *testCluster) {
	const drainCount = 50
	balanced, total := c.view, 0.0
	for range drainCount {
		drainedID, copyCounts := c.pickNode().ID, map[identity.NodeID]float64{}
		c.setState(drainedID, metadata.NodeDraining)
		c.settle()
		for before := range balanced.Groups() {
			after, _ := c.view.GetGroup(before.ID)
			if slices.Equal(before.Voters, after.Voters) {
				continue
			}
			for _, voter := range after.Voters {
				if slices.Contains(before.Voters, voter) {
					copyCounts[voter.NodeID] += 1 / float64(len(after.Voters)-1)
				} else {
					copyCounts[voter.NodeID]++
				}
			}
		}
		total += slices.Max(slices.Collect(maps.Values(copyCounts)))
		c.view = balanced
	}
	b.ReportMetric(total/drainCount, "drain-copies")
}
