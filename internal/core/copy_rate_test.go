package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

const reservedBytesPerSecond = 250e6

// rateFixture is a cluster of 7 nodes whose moves stay open.
type rateFixture struct {
	*coretest.Cluster
	t *testing.T
}

func newRateFixture(t *testing.T, replicaCount int) rateFixture {
	t.Parallel()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 7, Configure: func(config *core.Config) {
		config.DeadNodeTimeout, config.CatchUpBytesPerSecond = 10*time.Second, 1
	}})
	topic := cluster.CreateTopic("events", 70, metadata.TopicSettings{ReplicaCount: replicaCount})
	cluster.WaitUntilBalanced()
	for _, groupID := range topic.Groups {
		require.NoError(t, cluster.WaitForLeader(groupID).Append(groupID, "value").Err)
	}
	cluster.Simulator.RunFor(time.Minute) // the logs are compacted, so every move needs a transfer
	return rateFixture{cluster, t}
}

// requireDivisor checks by how much the reserved rate of each of targets is below that of a refill.
func (f rateFixture) requireDivisor(expected int, targets []*coretest.Node) {
	f.t.Helper()
	f.Simulator.RunFor(15 * time.Second)
	for _, target := range targets {
		require.InEpsilon(f.t, reservedBytesPerSecond/float64(expected), target.CatchUp.GetStats().ReservedBytesPerSecond, 0.001)
	}
}

func TestTargetsOfADrainShareTheMinimumRateUnlessAGroupIsAtRisk(t *testing.T) {
	f := newRateFixture(t, 3)
	drained := f.Nodes[6]
	_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: drained.Agent.GetNodeID()}})
	require.NoError(t, err)
	f.Simulator.RunFor(time.Second)
	var targets []*coretest.Node
	for group := range f.GetView().GroupsOnNode(drained.Agent.GetNodeID()) {
		if target := f.FindNode(group.Move.Add.NodeID); !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	require.Greater(t, len(targets), 1)
	f.requireDivisor(len(targets), targets)
	drained.Kill()
	f.requireDivisor(1, targets)
}

func TestTargetsOfARepairShareTheMinimumRate(t *testing.T) {
	f := newRateFixture(t, 5)
	f.Nodes[6].Kill()
	f.requireDivisor(6, f.Nodes[:6])
}

func TestReplacementGetsTheWholeMinimumRate(t *testing.T) {
	f := newRateFixture(t, 5)
	f.Nodes[6].Kill()
	f.Nodes[6].Wipe()
	f.Nodes[6].Start()
	f.requireDivisor(1, f.Nodes[6:])
}

func TestRefillKeepsTheWholeMinimumRateAfterARestartInItsLastFifth(t *testing.T) {
	f := newRateFixture(t, 5)
	added := f.AddNode("added")
	added.Config.CatchUpBytesPerSecond = 100 // about one group per second
	added.Start()
	f.requireDivisor(1, f.Nodes[7:])
	f.requireDivisor(1, f.Nodes[7:])
	f.WaitUntil("three moves remain", func() bool { return added.Agent.GetView().CountMoves() <= 3 })

	added.Kill()
	f.Simulator.RunFor(6 * time.Second)
	added.Config.CatchUpBytesPerSecond = 1
	added.Start()
	f.requireDivisor(1, f.Nodes[7:])
}

func TestNodeWithoutAViewCopiesAtTheWholeMinRate(t *testing.T) {
	node := coretest.NewEmptyCluster(t, coretest.Config{Seed: 1}).AddNode("unjoined")
	node.Start()
	require.Nil(t, node.Agent.GetView())
	require.Equal(t, []pacing.Policy{{ReservedFraction: 1}}, core.ListCopyPolicies(node.Core, []identity.GroupID{identity.ControllerGroupID}))
}
