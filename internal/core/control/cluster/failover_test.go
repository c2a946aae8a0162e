package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// failoverTimes are measured from a failure.
type failoverTimes struct {
	// suspicion ends when every other node suspects the failed ones.
	suspicion time.Duration
	// election ends when every partition has a leader.
	election time.Duration
	// distribution ends when every node knows those leaders.
	distribution time.Duration
}

// failure is a way in which nodes stop.
type failure struct {
	name        string
	hasZones    bool
	chooseNodes func(*coretest.Cluster) []*coretest.Node
	stopNode    func(*coretest.Node)
	// maxDuration bounds all failoverTimes.
	maxDuration time.Duration
}

var failures = []failure{
	{"kill-voter", true, chooseVoters(1), (*coretest.Node).Kill, 40 * time.Millisecond},
	{"silent-two-voters", false, chooseVoters(2), (*coretest.Node).PowerOff, 1300 * time.Millisecond},
	{"silent-zone", true, chooseZone, (*coretest.Node).PowerOff, 1300 * time.Millisecond},
}

// measureFailover uses a cluster with round trips of about 1.5 ms.
func measureFailover(t testing.TB, seed uint64, nodeCount int, failure failure) (times failoverTimes) {
	config := coretest.Config{Seed: seed, NodeCount: nodeCount}
	if failure.hasZones {
		config.Configure = configureZones()
	}
	c := coretest.NewCluster(t, config)
	topic := c.CreateTopic("events", 2*nodeCount, metadata.TopicSettings{ReplicaCount: 5})
	for _, node := range c.Nodes {
		node.SetDelay(450 * time.Microsecond)
	}
	c.WaitUntilBalanced()
	c.Simulator.RunFor(10*time.Second + drawDuration(c, time.Second)) // until the links of the joins have closed

	var failedIDs []identity.NodeID
	for _, node := range failure.chooseNodes(c) {
		failedIDs = append(failedIDs, node.Agent.GetNodeID())
		failure.stopNode(node)
	}
	survivors := c.ListRunningNodes()
	isUnsuspecting := func(node *coretest.Node) bool { return slices.ContainsFunc(failedIDs, node.Agent.IsLive) }
	isLeaderless := func(groupID identity.GroupID) bool { return c.FindLeader(groupID) == nil }
	groupIDs := slices.DeleteFunc(slices.Clone(topic.Groups), func(groupID identity.GroupID) bool { return !isLeaderless(groupID) })
	namesFailedLeader := func(node *coretest.Node) bool {
		return slices.ContainsFunc(groupIDs, func(groupID identity.GroupID) bool {
			return slices.Contains(failedIDs, node.Agent.GetLeader(groupID).NodeID)
		})
	}
	for elapsed := time.Duration(0); elapsed == max(times.suspicion, times.election, times.distribution); c.Simulator.RunFor(time.Millisecond) {
		elapsed += time.Millisecond
		require.Less(t, elapsed, coretest.Timeout)
		if slices.ContainsFunc(survivors, isUnsuspecting) {
			times.suspicion = elapsed
		}
		if slices.ContainsFunc(groupIDs, isLeaderless) {
			times.election = elapsed
		}
		if slices.ContainsFunc(survivors, namesFailedLeader) {
			times.distribution = elapsed
		}
	}
	return times
}

// chooseVoters selects among the voters of the controller group, which are the sources of many nodes.
func chooseVoters(voterCount int) func(*coretest.Cluster) []*coretest.Node {
	return func(c *coretest.Cluster) []*coretest.Node {
		voters := listVoters(c, identity.ControllerGroupID)
		c.Random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		return voters[:voterCount]
	}
}

func chooseZone(c *coretest.Cluster) []*coretest.Node {
	zone := c.Nodes[c.Random.IntN(len(c.Nodes))].Config.Zone
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *coretest.Node) bool { return node.Config.Zone != zone })
}

func TestAllNodesLearnTheNewLeadersRightAfterAFailure(t *testing.T) {
	for _, failure := range failures {
		t.Run(failure.name, func(t *testing.T) {
			coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
				times := measureFailover(t, seed, 30, failure)
				require.Less(t, max(times.suspicion, times.election, times.distribution), failure.maxDuration, "%+v", times)
			})
		})
	}
}

func measureFailureDetection(c *coretest.Cluster, node *coretest.Node, nodeID identity.NodeID) time.Duration {
	startTime := c.Simulator.Now()
	_, _ = coretest.Await(node, func(done func(struct{}, error)) {
		node.Agent.AwaitFailureDetection([]identity.NodeID{nodeID}, func() { done(struct{}{}, nil) })
	})
	return c.Simulator.Now().Sub(startTime)
}

func TestAwaitFailureDetectionCoversACrashAndDelaysNoPlannedChange(t *testing.T) {
	const socketCloseDelay, maxRoundTripTime = 10 * time.Millisecond, 2 * time.Millisecond
	c, _ := startSparseCluster(t)
	node, source := findDistantNode(t, c)
	unlinked := c.Nodes[slices.IndexFunc(c.Nodes, func(other *coretest.Node) bool {
		return other != node && len(other.Agent.ListLinkedNodes()) == 1
	})]
	require.Less(t, measureFailureDetection(c, node, source.Agent.GetNodeID()), maxRoundTripTime, "a live node with a link")
	source.Agent.AnnounceDeparture()
	c.Simulator.RunFor(100 * time.Millisecond)
	require.Less(t, measureFailureDetection(c, node, unlinked.Agent.GetNodeID()), maxRoundTripTime, "a node without a link, during a planned change")

	for _, failed := range []*coretest.Node{unlinked, source} {
		c.Simulator.RunFor(2 * time.Second)
		failedID := failed.Agent.GetNodeID()
		failed.SetDelay(socketCloseDelay)
		failed.Kill()
		require.GreaterOrEqual(t, measureFailureDetection(c, node, failedID), socketCloseDelay)
		require.False(t, node.Agent.IsLive(failedID), failed.Config.Name)
	}
}

// BenchmarkFailover reports the median and the maximum, over b.N seeds, of simulated times.
func BenchmarkFailover(b *testing.B) {
	for _, failure := range failures {
		for _, nodeCount := range []int{12, 120} {
			b.Run(fmt.Sprintf("%s/nodes=%d", failure.name, nodeCount), func(b *testing.B) {
				samples := map[string][]time.Duration{}
				for seed := uint64(1); b.Loop(); seed++ {
					times := measureFailover(b, seed, nodeCount, failure)
					samples["suspicion"] = append(samples["suspicion"], times.suspicion)
					samples["election"] = append(samples["election"], times.election)
					samples["distribution"] = append(samples["distribution"], times.distribution)
				}
				for name, durations := range samples {
					slices.Sort(durations)
					b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), name+"-median-ms")
					b.ReportMetric(float64(slices.Max(durations).Milliseconds()), name+"-max-ms")
				}
			})
		}
	}
}
