package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestDelayedRefillTakesADrainAtOnceAndOtherReplicasLater(t *testing.T) {
	t.Parallel()
	const delay = 30 * time.Second
	f := newFixture(t, 1, layout{nodeCount: 6, partitionCount: 24, replicaCount: 3})
	f.commitRequest(controller.Request{ChangeSettings: &metadata.ChangeSettings{RefillDelayMillis: new(delay.Milliseconds())}})
	countReplicas := func(node *coretest.Node) int { return f.GetView().CountReplicas(node.Agent.GetNodeID()) }
	addNode := func(name string) *coretest.Node {
		node := f.AddNode(name)
		node.Start()
		node.WaitUntilReady()
		f.Simulator.RunFor(delay / 3)
		require.Zero(t, countReplicas(node))
		require.Contains(t, f.getStatus().Blockers[0], "refill-delay")
		return node
	}

	successor, leaving := addNode("successor"), f.listControllerFollowers()[0]
	expectedCount := countReplicas(leaving)
	f.drainNode(leaving.Agent.GetNodeID())
	require.Less(t, f.WaitUntil("the drain has ended", func() bool { return countReplicas(leaving) == 0 }), delay/3)
	require.InDelta(t, expectedCount, countReplicas(successor), 1)
	f.WaitUntilBalanced()

	last, startTime := addNode("last"), f.Simulator.Now()
	f.WaitUntilBalanced()
	require.InDelta(t, 2*delay/3, f.Simulator.Now().Sub(startTime), float64(delay/4))
	require.GreaterOrEqual(t, countReplicas(last), 10)
}
