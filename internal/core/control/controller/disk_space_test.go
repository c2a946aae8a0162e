package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestNewControllerLeaderMovesNothingToAFullDisk(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		f.setDiskUsage(f.FindNode(5), 0.89)
		f.CreateTopic("shipments", 20, metadata.TopicSettings{ReplicaCount: 3})
		f.WaitUntilBalanced()
		lastReplicaID, leader := f.GetView().LastReplicaID, f.getController()
		leader.HandOverLeadership()
		leader.Kill()
		leader.Start()
		f.WaitUntilBalanced()
		require.Equal(t, lastReplicaID, f.GetView().LastReplicaID)
	})
}

func TestControllerGroupGrowsOntoDisksThatTakeNoPartition(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 1})
	for _, nodeID := range []identity.NodeID{2, 3} {
		f.drainNode(nodeID)
		f.WaitUntilBalanced()
		f.setDiskUsage(f.FindNode(nodeID), 0.93)
	}
	f.undrainNode(2)
	f.undrainNode(3)
	f.WaitUntilHealthy()
	require.Len(t, f.getGroup(identity.ControllerGroupID).Voters, 3)
}

func TestConcurrentRemovalsDoNotCountTheSameDiskSpace(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 3, replicaCount: 1})
	f.slowDownCopies()
	f.Simulator.RunFor(time.Minute)
	for _, node := range f.Nodes {
		usage := node.Store.GetUsage()
		node.FS.SetCapacity(int64(float64(usage.TotalBytes-usage.AvailableBytes+12e6) / 0.85)) // one more partition of 8 MB
	}
	f.Simulator.RunFor(2 * controller.ReportInterval)
	var outcomes []error
	var submit func(nodeID identity.NodeID)
	submit = func(nodeID identity.NodeID) {
		f.FindNode(1).Agent.Submit(newCheckedRemoval(nodeID), func(_ *metadata.View, err error) {
			if errcode.IsRetryable(err) {
				f.FindNode(1).Loop.PostAfter(time.Millisecond, func() { submit(nodeID) })
				return
			}
			outcomes = append(outcomes, err)
		})
	}
	submit(2)
	submit(3)
	f.WaitUntil("both removals are answered", func() bool { return len(outcomes) == 2 })
	require.NoError(t, outcomes[0])
	require.ErrorIs(t, outcomes[1], metadata.ErrTooFewNodes)
	require.ErrorContains(t, outcomes[1], "disk space")
}

func TestNodeThatCannotWriteAtALowUsageIsNamedAndGetsNoReplica(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 6, partitionCount: 1, replicaCount: 1})
	node := f.FindNode(6)
	node.FS.SetQuotaExceeded(true)
	topic := f.CreateTopic("shipments", 6, metadata.TopicSettings{ReplicaCount: 3})
	require.False(t, slices.ContainsFunc(slices.Collect(f.GetView().GroupsOnNode(6)), func(group metadata.Group) bool { return group.TopicID == topic.ID }))
	require.Contains(t, f.getNodeStatus(6).Problems, controller.ProblemDiskFull)
}

func TestConcurrentRemovalsWaitForEachOthersChecks(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 9, partitionCount: 9, replicaCount: 3})
	leader, answerCount := f.getController(), 0
	others := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *coretest.Node) bool { return node == leader })
	for _, node := range others[4:] {
		leader.Agent.Submit(newCheckedRemoval(node.Agent.GetNodeID()), func(_ *metadata.View, err error) {
			require.NoError(t, err)
			answerCount++
		})
	}
	f.WaitUntil("all removals are answered", func() bool { return answerCount == 4 })
}
