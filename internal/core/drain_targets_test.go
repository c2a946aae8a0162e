package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/controller"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
)

func TestOnlyTheTargetsOfALiveDrainShareTheMinimumRate(t *testing.T) {
	t.Parallel()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5})
	cluster.CreateTopic("events", 60, metadata.TopicSettings{ReplicaCount: 3})
	cluster.WaitUntilBalanced()
	cluster.Simulator.RunFor(time.Minute) // the logs are compacted, so every move needs a transfer
	drained, targets := cluster.Nodes[4], cluster.Nodes[:4]
	for _, target := range targets {
		target.StallQueues(time.Hour, "catchup-write")
	}
	_, err := cluster.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: drained.Agent.GetNodeID()}})
	require.NoError(t, err)
	cluster.Simulator.RunFor(time.Second)

	incoming := map[*coretest.Node][]identity.GroupID{} // nil has the groups without a target
	for group := range cluster.GetView().Groups() {
		target := cluster.FindNode(group.Move.Add.NodeID)
		incoming[target] = append(incoming[target], group.ID)
	}
	for _, target := range targets {
		require.Equal(t, len(targets), core.CountDrainTargets(target.Core, incoming[target]))
		require.Equal(t, 1, core.CountDrainTargets(target.Core, slices.Concat(incoming[target], incoming[nil][:1])), "with an unrelated transfer")
		require.Equal(t, 1, core.CountDrainTargets(target.Core, nil), "without a transfer")
	}

	drained.Kill()
	cluster.Simulator.RunFor(5 * time.Second)
	for _, target := range targets {
		require.Equal(t, 1, core.CountDrainTargets(target.Core, incoming[target]), "the groups of a dead node lack a replica")
	}
}
