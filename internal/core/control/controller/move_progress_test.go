package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestTargetThatCannotDialBlocksNoDrain(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 7, partitionCount: 21, replicaCount: 3})
	for _, groupID := range f.topic.Groups {
		require.NoError(t, f.WaitForLeader(groupID).Append(groupID, "value").Err)
	}
	f.Simulator.RunFor(15 * time.Second) // the leaders drop their logs, so that moves must copy files
	for _, nodeID := range []identity.NodeID{1, 3} {
		f.FindNode(nodeID).Network.AreDialsLost = true
	}
	f.drainNode(2)
	f.WaitForStatus("a stalled target is named", func(status controller.Status) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "made no progress") })
	})
	f.WaitUntil("the drain has finished", func() bool { return f.GetView().CountReplicas(2) == 0 })

	for _, node := range f.Nodes {
		node.Network.AreDialsLost = false
	}
	f.requireConvergence()
}

func TestTargetInACrashLoopBlocksNoDrain(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 7, partitionCount: 1, replicaCount: 3})
	f.slowDownCopies()
	f.Simulator.RunFor(15 * time.Second)
	drainedID := f.getGroup(f.topic.Groups[0]).Voters[0].NodeID
	f.drainNode(drainedID)
	f.Simulator.RunFor(time.Second)
	target := f.FindNode(f.getGroup(f.topic.Groups[0]).Move.Add.NodeID)
	for range 20 {
		target.Kill()
		f.Simulator.RunFor(2 * time.Second)
		target.Start()
		f.Simulator.RunFor(100 * time.Millisecond)
	}
	require.Zero(t, f.GetView().CountReplicas(drainedID), f.getStatus().Blockers)
}

func TestSlowCopyIsNotAStall(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 4, partitionCount: 12, replicaCount: 3})
	f.slowDownCopies()
	f.Simulator.RunFor(15 * time.Second)
	view := f.GetView()
	f.drainNode(2)
	duration := f.WaitUntil("the drain has finished", func() bool { return f.GetView().CountReplicas(2) == 0 })
	require.Greater(t, duration, 4*controller.ReportInterval)
	require.EqualValues(t, view.CountReplicas(2)-1, f.GetView().LastReplicaID-view.LastReplicaID, "one copy of each partition")
}

func TestCopyThatFinishesWhileAVoterIsDownEntersNoJointConfiguration(t *testing.T) {
	runFixtures(t, layout{nodeCount: 7, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID := f.topic.Groups[0]
		f.slowDownCopies()
		f.Simulator.RunFor(15 * time.Second)
		voters := f.getGroup(groupID).Voters
		f.drainNode(voters[0].NodeID)
		f.Simulator.RunFor(5 * time.Second)
		stopped := f.FindNode(voters[1].NodeID)
		stopped.Kill()
		require.False(t, f.Simulator.RunUntil(deadNodeTimeout-2*time.Second, func() bool {
			leader := f.FindLeader(groupID)
			if leader == nil {
				return false
			}
			status, _ := leader.Host.GetStatus(groupID)
			return status.Configuration.IsJoint()
		}))
		lastReplicaID := f.getGroup(groupID).Move.Add.ReplicaID
		stopped.Start()
		f.WaitUntil("the move has closed", func() bool { return !f.getGroup(groupID).IsMoving() })
		require.Equal(t, lastReplicaID, f.getGroup(groupID).Voters[2].ReplicaID, "the restart discards no copy")
	})
}

func TestRepairOfTheControllerLeaderKeepsItsSuccessor(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, layout{nodeCount: 6, partitionCount: 6, replicaCount: 3})
		deadID := f.getController().Agent.GetNodeID()
		f.FindNode(2).StallQueues(3*time.Second, "loop") // placement's first choice loses the election
		f.FindNode(deadID).Kill()
		successorID := f.getController().Agent.GetNodeID()
		f.WaitUntil("the dead node is repaired", func() bool { return f.GetView().CountReplicas(deadID) == 0 })
		require.Equal(t, successorID, f.getGroup(identity.ControllerGroupID).PreferredLeader)
	})
}

func TestTargetThatReceivesNoLargeFramesBlocksNoDrain(t *testing.T) {
	t.Parallel()
	const appendInterval = 250 * time.Millisecond
	f := newFixture(t, 1, layout{nodeCount: 5, partitionCount: 20, replicaCount: 3})
	target := f.FindNode(1)
	for _, peer := range f.listNodesExcept(target) {
		f.Fabric.BlockLargeFrames(peer.HostName, target.HostName, 1450)
	}
	// Once all its replicas need a catch-up, its links stay up.
	f.appendLargeRecords(appendInterval, 40*time.Second, func() bool { return false })
	require.True(t, target.Health.GetLocalState().IsFailed(), "the node replicates nothing but is healthy")
	require.Regexp(t, target.HostName+".*made no progress", strings.Join(f.getStatus().Warnings, "\n"))
	f.drainNode(3)
	require.True(t, f.appendLargeRecords(appendInterval, 50*time.Second, func() bool { return f.GetView().CountReplicas(3) == 0 }),
		"the drain has not finished")
	require.Zero(t, f.getStatus().UnderReplicatedGroupCount, "the replicas of the node were not repaired")
}

func TestPauseOfTheTransferRateIsNotAStall(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{
		Seed: 1, NodeCount: 4, Configure: func(config *core.Config) { config.CatchUpChunkBytes = 1 << 20 },
	})}
	f.topic = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3})
	f.WaitUntilBalanced()
	f.slowDownCopies()
	f.commitRequest(controller.Request{ChangeSettings: &metadata.ChangeSettings{TransferBytesPerSecond: new(int64(1000))}})
	f.Simulator.RunFor(15 * time.Second)
	groupID := f.topic.Groups[0]
	f.drainNode(f.getGroup(groupID).Voters[0].NodeID)
	f.WaitUntil("the move is open", func() bool { return f.getGroup(groupID).IsMoving() })
	expected := f.getGroup(groupID).Move
	f.Simulator.RunFor(3 * time.Minute)
	require.Equal(t, expected, f.getGroup(groupID).Move)
}
