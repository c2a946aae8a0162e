package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/metadata"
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
