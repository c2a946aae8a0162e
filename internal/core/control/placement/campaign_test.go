package placement

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// measureFollowers returns the mean number of nodes to which a leader sends a batch of
// appends, if each partition is in a third of the batches.
func (c *testCluster) measureFollowers() (total float64) {
	partitionCounts, leaders := map[[2]identity.NodeID]float64{}, map[identity.NodeID]bool{}
	for g := range c.view.Groups() {
		for _, voter := range g.Voters {
			if voter.NodeID != g.PreferredLeader && g.Kind == statemachine.KindPartition {
				partitionCounts[[2]identity.NodeID{g.PreferredLeader, voter.NodeID}]++
				leaders[g.PreferredLeader] = true
			}
		}
	}
	for _, count := range partitionCounts {
		total += 1 - math.Pow(2.0/3, count)
	}
	return total / float64(len(leaders))
}

// campaignResult has the means over a series of rebuilds.
type campaignResult struct {
	// The ratios are relative to the replicas and the leaders of the rebuilt nodes.
	copyRatio, leaderChangeRatio, followerCount float64
}

// runCampaign rebuilds nodes zone by zone. If isSerial, each is refilled before the next is removed.
func (c *testCluster) runCampaign(rebuildCount int, isSerial bool) (result campaignResult) {
	var replicaCount, leaderCount float64
	step := func(returning, leaving []metadata.Node) {
		c.exchangeNodes(returning, leaving)
		result.copyRatio += float64(c.copyCount)
		result.leaderChangeRatio += float64(c.leaderChangeCount)
	}
	var returning, remaining []metadata.Node
	for range rebuildCount {
		if len(remaining) == 0 {
			remaining = c.listNodesByZone()
		}
		if isSerial {
			step(returning, nil)
			returning = nil
		}
		result.followerCount += c.measureFollowers()
		replicaCount += float64(c.view.CountReplicas(remaining[0].ID))
		leaderCount += float64(c.countLeaders(remaining[0].ID))
		step(returning, remaining[:1])
		returning, remaining = remaining[:1], remaining[1:]
	}
	step(returning, nil)
	return campaignResult{result.copyRatio / replicaCount, result.leaderChangeRatio / leaderCount, result.followerCount / float64(rebuildCount)}
}

func TestLeadersOfNewTopicsHaveFewFollowers(t *testing.T) {
	for _, shape := range []clusterShape{{8, 1, 400, 5}, {10, 1, 400, 5}, {12, 1, 400, 5}, {12, 3, 400, 5}, {12, 3, 400, 3}, {40, 1, 400, 5}} {
		c := shape.buildCluster(t)
		c.createTopic(shape.groupCount, shape.replicaCount)
		require.InDelta(t, shape.replicaCount-1, c.measureFollowers(), 0.5, shape)
	}
}

func TestCampaignTakesFewCopiesLeaderChangesAndFollowers(t *testing.T) {
	for _, shape := range []clusterShape{{12, 1, 400, 5}, {12, 3, 400, 5}} {
		result := shape.buildCluster(t).runCampaign(10, false)
		require.Less(t, result.copyRatio, 1.2, shape)
		require.Less(t, result.leaderChangeRatio, 2.3, shape) // each leadership leaves and returns
		require.Less(t, result.followerCount, 6.5, shape)
	}
}

// BenchmarkCampaign reports what rebuilds cost, and what they do to the placement. Run it with -benchtime 1x.
func BenchmarkCampaign(b *testing.B) {
	for _, shape := range []clusterShape{{8, 1, 400, 5}, {12, 1, 400, 5}, {12, 3, 400, 5}, {120, 3, 400, 5}} {
		for _, variant := range []string{"even", "skewed", "serial", "topics"} {
			b.Run(fmt.Sprint(shape, "/", variant), func(b *testing.B) {
				for b.Loop() {
					c := newTestCluster(b, 1, shape.nodeCount, shape.zoneCount)
					topicCount := 1
					if variant == "topics" {
						topicCount = 20
					}
					for range topicCount {
						c.createTopic(shape.groupCount/topicCount, shape.replicaCount)
					}
					if variant == "skewed" {
						c.setNoisyLoad(c.drawZipfShares(), 60e6, 7e9)
					}
					c.settle()
					b.ReportMetric(c.measureFollowers(), "followers-before")
					result := c.runCampaign(max(10, shape.nodeCount), variant == "serial")
					b.ReportMetric(result.copyRatio, "copies/replica")
					b.ReportMetric(result.leaderChangeRatio, "changes/leader")
					b.ReportMetric(result.followerCount, "followers-during")
					b.ReportMetric(c.measureFollowers(), "followers-after")
				}
			})
		}
	}
}
