package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
