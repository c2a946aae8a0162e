package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestUndrainRefillsNodeUnderNewReplicaIDs(t *testing.T) {
	runFixtures(t, layout{nodeCount: 6, partitionCount: 6, replicaCount: 3}, func(t *testing.T, f *fixture) {
		workload, node := f.StartWorkload(f.topic.Groups), f.getController()
		nodeID, startTime := node.Agent.GetNodeID(), f.Simulator.Now()
		f.drainNode(nodeID)
		f.WaitUntilHealthy()
		require.Less(t, f.Simulator.Now().Sub(startTime), 500*time.Millisecond)
		status := f.getNodeStatus(nodeID)
		require.Equal(t, "drained", status.State)
		require.Zero(t, status.ReplicaCount+status.LeaderCount)

		lastReplicaID := f.GetView().LastReplicaID
		f.undrainNode(nodeID)
		f.requireConvergence()
		require.NotEmpty(t, node.Host.ListStatuses())
		for _, replica := range node.Host.ListStatuses() {
			require.Greater(t, replica.ReplicaID, lastReplicaID)
		}
		require.Less(t, workload.Finish(), 250*time.Millisecond)
	})
}

func TestMoveCanceledAfterItsJointEntryKeepsAddedReplica(t *testing.T) {
	runFixtures(t, layout{nodeCount: 9, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID := f.topic.Groups[0]
		leader, voters := f.WaitForLeader(groupID), f.listDataOnlyVoters(groupID)
		sourceID := voters[(slices.Index(voters, leader)+1)%len(voters)].Agent.GetNodeID()
		for _, voter := range voters {
			f.Fabric.SetDelay(voter.HostName, leader.HostName, 300*time.Millisecond)
		}
		f.drainNode(sourceID)
		f.stepUntil(func() bool {
			status, _ := leader.Host.GetStatus(groupID)
			return status.Configuration.IsJoint()
		})
		added := f.getGroup(groupID).Move.Add
		f.undrainNode(sourceID)
		f.WaitUntil("the abort is requested", func() bool { return f.getGroup(groupID).Move.IsAborting })
		f.WaitUntil("the move is closed", func() bool { return f.getGroup(groupID).Move.Add != added })

		require.Contains(t, f.getGroup(groupID).Voters, added)
		f.Fabric.Heal()
		f.requireConvergence()
	})
}

func TestLateReportDoesNotCloseNextMove(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 10, partitionCount: 1, replicaCount: 3})
	groupID, leader := f.topic.Groups[0], f.getController()
	openMove := func() (move raft.Move) {
		f.drainNode(f.listDataOnlyVoters(groupID)[0].Agent.GetNodeID())
		f.stepUntil(func() bool {
			group, _ := leader.Agent.GetView().GetGroup(groupID)
			move = group.Move
			return group.IsMoving()
		})
		return move
	}
	first := openMove()
	f.WaitUntilBalanced()
	second := openMove()
	f.Fabric.Isolate(f.FindNode(second.Add.NodeID).HostName)

	late := metadata.ReportGroup{GroupID: groupID, MoveVersion: first.Version, MoveOutcome: raft.MoveCompleted}
	leaderID, report := leader.Agent.GetNodeID(), controller.Report{Groups: []controller.GroupReport{{Committed: late}}}
	transport.Method[map[int]any, struct{}]{Name: "controller.report"}.Call(
		leader.Transport, leaderID, map[int]any{1: leaderID, 2: leaderID, 4: report},
		time.Second, func(_ struct{}, err error) { require.NoError(t, err) })
	f.Simulator.RunFor(2 * time.Second)

	require.Equal(t, second, f.getGroup(groupID).Move)
	f.Fabric.Heal()
	f.requireConvergence()
}

func TestEveryOriginalNodeCanLeave(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			runFixtures(t, layout{nodeCount: nodeCount, partitionCount: 3, replicaCount: nodeCount}, func(t *testing.T, f *fixture) {
				workload := f.StartWorkload(f.topic.Groups)
				for _, original := range slices.Clone(f.Nodes) {
					successor := f.AddNode("new-" + original.HostName)
					successor.Start()
					successor.WaitUntilReady()
					f.RemoveNode(original.Agent.GetNodeID())
					original.Kill()
				}
				require.Less(t, workload.Finish(), 250*time.Millisecond)
				f.requireConvergence()
				require.Len(t, f.getGroup(identity.ControllerGroupID).Voters, nodeCount)
			})
		})
	}
}

func TestClusterShrinksToOneNode(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 3, replicaCount: 1}, func(t *testing.T, f *fixture) {
		workload := f.StartWorkload(f.topic.Groups)
		for _, node := range f.Nodes[:4] {
			f.RemoveNode(node.Agent.GetNodeID())
			node.Kill()
		}
		require.Less(t, workload.Finish(), 250*time.Millisecond)
		f.requireConvergence()
	})
}

func TestNewcomerWaitsForLiveHolderAndReplacesUnreachableOne(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 3, replicaCount: 5}, func(t *testing.T, f *fixture) {
		leader := f.getController()
		holder := f.Nodes[(slices.Index(f.Nodes, leader)+1)%len(f.Nodes)]
		original := f.getNodeStatus(holder.Agent.GetNodeID())
		newcomer := f.AddNode(original.Name)
		newcomer.HostName = "newcomer"
		newcomer.Start()
		// Neither a reset connection nor a new controller leader makes the holder unreachable.
		for range 3 {
			holder.Network.ResetConnections()
			f.Simulator.RunFor(time.Second)
			leader.Kill()
			leader.Start()
			f.Simulator.RunFor(time.Second)
		}
		require.Zero(t, newcomer.Agent.GetNodeID())

		holder.PowerOff()
		f.WaitUntil("the holder is not live", func() bool { return !f.getNodeStatus(original.ID).IsLive })
		require.Less(t, f.WaitUntil("the newcomer has joined", newcomer.Agent.IsReady), time.Second)
		require.Len(t, f.WaitUntilHealthy().Nodes, 5)
		require.NotEqual(t, original.BrokerID, f.getNodeStatus(newcomer.Agent.GetNodeID()).BrokerID, "the address differs")
		f.requireConvergence()
	})
}

func TestReplacedMajorityRestoresQuorumWhenItReturns(t *testing.T) {
	runFixtures(t, layout{nodeCount: 8, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		groupID := f.topic.Groups[0]
		require.NoError(t, f.WaitForLeader(groupID).Append(groupID, "acknowledged").Err)
		replaced := f.listDataOnlyVoters(groupID)[:3]
		for _, node := range replaced {
			f.Fabric.Isolate(node.HostName)
		}
		for _, node := range replaced {
			newcomer := f.AddNode(node.Config.Name)
			newcomer.HostName += "-rebuilt"
			newcomer.Start()
			newcomer.WaitUntilReady()
		}
		f.Simulator.RunFor(2 * deadNodeTimeout)
		require.False(t, f.getStatus().IsAvailable)
		for _, node := range replaced {
			require.Equal(t, "removing", f.getNodeStatus(node.Agent.GetNodeID()).State)
		}

		f.Fabric.Heal()
		f.requireConvergence()
		require.Len(t, f.WaitForLeader(groupID).ReadRecords(groupID), 1)
		for _, node := range replaced {
			f.WaitUntil(node.HostName+" is retired", func() bool { return node.IsRetired })
		}
	})
}

func TestDeadNodeIsRepairedAfterTimeoutAndRefilledOnReturn(t *testing.T) {
	runFixtures(t, layout{nodeCount: 6, partitionCount: 6, replicaCount: 3}, func(t *testing.T, f *fixture) {
		node, lastReplicaID := f.getController(), f.GetView().LastReplicaID
		nodeID := node.Agent.GetNodeID()
		node.Kill()
		f.Simulator.RunFor(deadNodeTimeout - time.Second)
		require.Equal(t, lastReplicaID, f.GetView().LastReplicaID)
		f.Simulator.RunFor(3 * time.Second)
		require.True(t, f.getStatus().IsHealthy)
		require.Zero(t, f.GetView().CountReplicas(nodeID))

		// The drain separates the effect of the stale replicas from that of the refill.
		f.drainNode(nodeID)
		f.WaitUntilBalanced()
		countElections := func() (count uint64) {
			for _, running := range f.ListRunningNodes() {
				count += running.Host.GetStats().ElectionWinCount
			}
			return count
		}
		expectedCount := countElections()
		node.Start()
		f.Simulator.RunFor(time.Second)
		require.Zero(t, node.Host.GetStats().ReplicaCount)
		require.Equal(t, expectedCount, countElections())

		f.undrainNode(nodeID)
		f.requireConvergence()
		require.Positive(t, node.Host.GetStats().ReplicaCount)
	})
}

func TestNewControllerLeaderRestartsDeadNodeTimeout(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 7, partitionCount: 7, replicaCount: 3})
	lastReplicaID, leader := f.GetView().LastReplicaID, f.getController()
	f.FindNode(7).Kill()
	f.Simulator.RunFor(deadNodeTimeout / 2)
	leader.Kill()
	leader.Start()
	f.Simulator.RunFor(deadNodeTimeout - time.Second)
	require.Equal(t, lastReplicaID, f.GetView().LastReplicaID)
	f.requireConvergence()
}
