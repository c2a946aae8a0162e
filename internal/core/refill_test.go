package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestNodeReportsTheBytesAndTimeOfEachRefill(t *testing.T) {
	t.Parallel()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5})
	topic := cluster.CreateTopic("events", 30, metadata.TopicSettings{ReplicaCount: 3})
	cluster.WaitUntilBalanced()
	for _, groupID := range topic.Groups {
		require.NoError(t, cluster.WaitForLeader(groupID).Append(groupID, strings.Repeat("v", 10_000)).Err)
	}
	cluster.Simulator.RunFor(time.Minute) // the logs are compacted, so every move needs a transfer

	added := cluster.AddNode("added")
	added.Config.CatchUpBytesPerSecond = 50_000
	added.Start()
	expectedDuration := cluster.WaitUntil("the refill has begun", func() bool { return added.GetRefillStats().IsRefilling })
	expectedDuration += cluster.WaitUntil("no move is open", func() bool { return added.Agent.GetView().CountMoves() == 0 })
	first := added.GetRefillStats()
	require.EqualValues(t, 1, first.CompletedCount)
	require.InEpsilon(t, expectedDuration, first.Duration, 0.01)
	require.InEpsilon(t, 15*10_000, first.CopiedBytes, 0.1)

	_, err := cluster.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: added.Agent.GetNodeID()}})
	require.NoError(t, err)
	cluster.Simulator.RunFor(time.Minute)
	_, err = cluster.Submit(controller.Request{UndrainNode: &controller.UndrainNode{NodeID: added.Agent.GetNodeID()}})
	require.NoError(t, err)
	expectedDuration = cluster.WaitUntil("the second refill has ended", func() bool { return added.GetRefillStats().CompletedCount == 2 })
	require.InEpsilon(t, expectedDuration, added.GetRefillStats().Duration-first.Duration, 0.1)
	for _, node := range cluster.Nodes[:5] {
		require.Zero(t, node.GetRefillStats(), "the targets of a drain do not refill")
	}
}

// No node may exceed the reserved rate, as under a load that leaves no spare capacity.
func TestThreeRebuildsAtOnceAmong120NodesKeepTheGuaranteedRate(t *testing.T) {
	const (
		scale                    = 4096 // of all sizes and rates
		groupBytes               = 80_000_000
		guaranteedBytesPerSecond = 10e9 / 60
	)
	t.Parallel()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 120, Configure: func(config *core.Config) {
		config.CatchUpChunkBytes, config.CatchUpBytesPerSecond = 1<<20/scale, int64(reservedBytesPerSecond)/scale
	}})
	topic := cluster.CreateTopic("events", 400, metadata.TopicSettings{ReplicaCount: 5})
	cluster.WaitUntilBalanced()
	for _, groupID := range topic.Groups {
		require.NoError(t, cluster.WaitForLeader(groupID).Append(groupID, strings.Repeat("v", groupBytes/scale)).Err)
	}
	cluster.Simulator.RunFor(12 * time.Second) // the logs are compacted, so every move needs a transfer
	removeNodes := func(nodes []*coretest.Node) {
		for _, node := range nodes {
			_, err := cluster.Submit(controller.Request{RemoveNode: &controller.RemoveNode{NodeID: node.Agent.GetNodeID()}})
			require.NoError(t, err)
		}
	}

	rebuilt := cluster.Nodes[10:13]
	removeNodes(rebuilt)
	cluster.WaitUntil("the nodes are retired", func() bool { return cluster.GetView().CountNodes() == 117 })
	for _, node := range rebuilt {
		if node.IsRunning() {
			node.Kill()
		}
		node.Wipe()
		node.Start()
	}
	cluster.Simulator.RunFor(time.Second)
	removeNodes(cluster.Nodes[13:16])
	for _, node := range rebuilt {
		cluster.WaitUntil("the refill has ended", func() bool {
			for _, receiver := range rebuilt {
				if receiver.GetRefillStats().IsRefilling {
					require.Contains(t, []float64{0, reservedBytesPerSecond}, receiver.CatchUp.GetStats().ReservedBytesPerSecond)
				}
			}
			return node.GetRefillStats().CompletedCount > 0
		})
		refill := node.GetRefillStats()
		require.Greater(t, refill.CopiedBytes*scale, uint64(1e9))
		require.Greater(t, float64(refill.CopiedBytes*scale)/refill.Duration.Seconds(), guaranteedBytesPerSecond)
	}
}
