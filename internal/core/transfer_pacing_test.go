package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

const manyLeaderCount = 200

// newClusterWithManyLeaders has three nodes that lead manyLeaderCount partitions each, of which a few are busy.
func newClusterWithManyLeaders(t *testing.T) *stalledCluster {
	c := &stalledCluster{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})}
	c.groupIDs = c.CreateTopic("events", 3*manyLeaderCount, metadata.TopicSettings{ReplicaCount: 3}).Groups
	c.WaitUntilBalanced()
	c.workload = c.StartWorkload(c.groupIDs[:10])
	c.Simulator.RunFor(3 * time.Second)
	return c
}

// measureTransfers returns the time from the first to the last of manyLeaderCount further transfers of node, which start causes.
func (c *stalledCluster) measureTransfers(node *coretest.Node, start func()) time.Duration {
	initialCount := node.Host.GetStats().LeaderTransferCount
	start()
	c.WaitUntil("a transfer has started", func() bool { return node.Host.GetStats().LeaderTransferCount > initialCount })
	return c.WaitUntil("all transfers have started", func() bool { return node.Host.GetStats().LeaderTransferCount >= initialCount+manyLeaderCount })
}

func TestPlannedTransfersTakeTurnsAndThoseOfAnExitDoNot(t *testing.T) {
	c := newClusterWithManyLeaders(t)
	node := c.Nodes[1]
	require.Greater(t, c.measureTransfers(node, func() {
		_, err := c.Submit(controller.Request{StartMaintenance: &controller.StartMaintenance{NodeID: node.Agent.GetNodeID(), TTL: time.Hour}})
		require.NoError(t, err)
	}), 100*time.Millisecond)
	c.WaitUntil("the node leads no partition", func() bool { return c.countLedPartitions(node) == 0 })

	c.Simulator.RunFor(2 * time.Second)
	node = c.Nodes[2]
	require.Less(t, c.measureTransfers(node, func() { node.Host.HandOverLeadership(func() {}) }), 20*time.Millisecond)
	c.workload.Finish()
}
