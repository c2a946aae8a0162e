package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// startLoadedCluster returns five nodes, each of which leads a partition under load.
func startLoadedCluster(t *testing.T) (*coretest.Cluster, *coretest.Workload) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5})
	topic := cluster.CreateTopic("events", 5, metadata.TopicSettings{ReplicaCount: 5})
	cluster.WaitUntilBalanced()
	return cluster, cluster.StartWorkload(topic.Groups)
}

func delayMessages(cluster *coretest.Cluster, delay time.Duration, senders ...*coretest.Node) {
	for _, from := range senders {
		for _, to := range cluster.Nodes {
			cluster.Fabric.SetDelay(from.HostName, to.HostName, delay)
		}
	}
}

func countSlowNodes(cluster *coretest.Cluster) (count int) {
	for _, node := range cluster.Nodes {
		if node.Host.GetStats().IsSlow {
			count++
		}
	}
	return count
}

func TestNodeThatLosesResponsesLeadsNothingUntilOneArrives(t *testing.T) {
	t.Parallel()
	cluster, _ := startLoadedCluster(t)
	node, sample := cluster.Nodes[2], health.ClientSample{StalledCount: 4}
	node.Health.Sensors.SampleClients = func() health.ClientSample { return sample }
	isLeading := func() bool { return node.Host.GetStats().LeaderCount > 0 }
	require.Less(t, cluster.WaitUntil("the node leads nothing", func() bool { return !isLeading() }), 15*time.Second)
	sample = health.ClientSample{}
	require.False(t, cluster.Simulator.RunUntil(30*time.Second, isLeading))
	sample = health.ClientSample{DeliveredCount: 1}
	cluster.WaitUntil("the node leads again", isLeading)
}

func TestSlowNodeLeadsNothingForAsLongAsItIsSlow(t *testing.T) {
	t.Parallel()
	cluster, workload := startLoadedCluster(t)
	slowNode := cluster.Nodes[2]
	isLeading := func() bool { return slowNode.Host.GetStats().LeaderCount > 0 }
	hasHandedOver := func() bool { return !isLeading() }

	delayMessages(cluster, 70*time.Millisecond, slowNode)
	require.InDelta(t, 5.5, cluster.WaitUntil("the node leads nothing", hasHandedOver).Seconds(), 1.5)
	cluster.WaitUntilBalanced()
	require.False(t, cluster.Simulator.RunUntil(30*time.Second, isLeading))

	require.Less(t, workload.Finish(), 500*time.Millisecond)
	cluster.Fabric.Heal()
	require.InDelta(t, 12, cluster.WaitUntil("a leader returns", isLeading).Seconds(), 2)
}

func TestNodesThatAreEquallySlowKeepTheirLeaders(t *testing.T) {
	t.Parallel()
	cluster, workload := startLoadedCluster(t)
	delayMessages(cluster, 35*time.Millisecond, cluster.Nodes...)
	require.False(t, cluster.Simulator.RunUntil(10*time.Second, func() bool { return countSlowNodes(cluster) > 0 }))
	workload.Finish()
}

func TestSecondSlowNodeOfFiveKeepsItsLeaders(t *testing.T) {
	t.Parallel()
	cluster, workload := startLoadedCluster(t)
	delayMessages(cluster, 70*time.Millisecond, cluster.Nodes[1])
	cluster.WaitUntil("one node is slow", func() bool { return countSlowNodes(cluster) == 1 })
	delayMessages(cluster, 70*time.Millisecond, cluster.Nodes[2])
	require.False(t, cluster.Simulator.RunUntil(9*time.Second, func() bool { return countSlowNodes(cluster) > 1 }))
	workload.Finish()
}

// newSmallWindowFixture returns a group whose leader sends each follower one entry per round trip.
func newSmallWindowFixture(t *testing.T, limits *raft.Limits) *fixture {
	t.Helper()
	limits.MaxMessageBytes, limits.MaxInflightBytes = 1, 1
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: func(config *core.Config) {
		config.Instrumentation.RaftLimits = limits
	}})}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	return f
}

func (f *fixture) appendUntilLeaderChanges() {
	f.WaitUntil("another node leads", func() bool {
		f.startAppend(f.leader, "value", nil)
		f.Simulator.RunFor(100 * time.Millisecond)
		leader := f.FindLeader(f.groupID)
		return leader != nil && leader != f.leader
	})
}

func TestDelayedLeaderHandsOverDespiteAGrowingBacklog(t *testing.T) {
	t.Parallel()
	f := newSmallWindowFixture(t, raft.DefaultLimits())
	f.leader.SetDelay(600 * time.Millisecond)
	f.appendUntilLeaderChanges()
}

func TestDelayedLeaderResignsAlthoughAFollowerNeverCatchesUp(t *testing.T) {
	t.Parallel()
	limits := raft.DefaultLimits()
	limits.MaxLagBytes = 1024
	f := newSmallWindowFixture(t, limits)
	lagging := f.Nodes[(slices.Index(f.Nodes, f.leader)+1)%len(f.Nodes)]
	lagging.CutOffExceptFrom()
	for range 500 {
		require.NoError(t, f.waitForOutcome(f.startAppend(f.leader, "value", nil)))
	}
	f.WaitUntil("the link is down", func() bool { return f.leader.Transport.GetBootID(lagging.Agent.GetNodeID()) == 0 })
	f.Fabric.Heal()
	f.leader.SetDelay(600 * time.Millisecond)
	f.appendUntilLeaderChanges()
}

func TestNodeWithSlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	cluster, workload := startLoadedCluster(t)
	node := cluster.Nodes[2]
	cluster.WaitUntil("the node leads nothing", func() bool {
		// No sync takes long enough to count as a stall.
		cluster.Simulator.RunFor(10 * time.Millisecond)
		stallDisk(node, 990*time.Millisecond)
		cluster.Simulator.RunFor(990 * time.Millisecond)
		return node.Host.GetStats().LeaderCount == 0
	})
	require.Equal(t, health.DiskSlow, node.Health.GetLocalState())
	workload.Finish()
}

func TestThrottledLeaderIsNotSlow(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 1<<20, 16<<20
		config.CatchUpChunkBytes, config.CatchUpBytesPerSecond = 32<<10, 1_500_000
		config.Instrumentation.MaxTailBytes = 256 << 10
	}})}
	groupIDs := f.CreateTopic("events", 4, metadata.TopicSettings{ReplicaCount: 4}).Groups
	f.WaitUntilBalanced()
	f.groupID, f.leader = groupIDs[0], f.WaitForLeader(groupIDs[0])
	follower := f.WaitForLeader(groupIDs[1])
	f.StartWorkload(groupIDs[2:]) // their leaders commit without a wait
	follower.Kill()
	(&fastProducer{fixture: f}).sendBatch()
	f.Simulator.RunFor(time.Second)
	follower.Wipe()
	follower.Start()

	isThrottling := func() bool { return f.leader.Host.GetStats().ThrottledGroupCount == 1 }
	f.WaitUntil("the leader throttles", isThrottling)
	f.Simulator.RunFor(9 * time.Second)
	require.False(t, f.leader.Host.GetStats().IsSlow)
	require.True(t, isThrottling())
}

func TestLeaderWhoseDelayHasEndedDoesNotReelectItself(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		nodeID, initialTerm := f.leader.Agent.GetNodeID(), f.getStatus(f.leader).Term
		f.leader.Health.SetVerdicts(nodeID, []health.Verdict{{NodeID: nodeID, State: health.Delayed}})
		f.Simulator.RunFor(5 * time.Second)
		require.Equal(t, initialTerm+1, f.getStatus(f.leader).Term)
	})
}
