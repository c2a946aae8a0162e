package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func (f *fixture) drainNodes(nodes ...*coretest.Node) {
	for _, node := range nodes {
		f.commitRequest(controller.Request{DrainNode: &controller.DrainNode{NodeID: node.Agent.GetNodeID()}})
	}
}

func (f *fixture) waitForStoredMoves() {
	f.WaitUntilBalanced()
	f.Simulator.RunFor(3 * time.Second) // all nodes store their views
}

// recoverFork starts all copies, requires that the first partition stays leaderless through
// a power loss, and returns the action with which a recovery restarts it.
func (f *fixture) recoverFork() recovery.Action {
	runOnEach(f.Nodes, (*coretest.Node).Start)
	f.waitForForkedController()
	f.Simulator.RunFor(cleanupTime)
	members := slices.DeleteFunc(f.ListRunningNodes(), func(node *coretest.Node) bool { return node.IsRetired })
	runOnEach(f.ListRunningNodes(), (*coretest.Node).PowerOff)
	runOnEach(members, (*coretest.Node).Start)
	f.Simulator.RunFor(cleanupTime)
	require.Nil(f.t, f.FindLeader(f.groupIDs[0]))
	plan := f.runRecovery(members[0])
	require.Empty(f.t, plan.LostNodeIDs)
	f.requireConvergence()
	return findGroupRecovery(plan, f.groupIDs[0]).Action
}

// The target is copied before the move, the source during it, and the third node after it.
func TestForkKeepsASoleReplicaThatWasCopiedInAJointConfiguration(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
		groupID := f.groupIDs[0]
		f.appendValue(f.Nodes, groupID, "before")
		early, fork, source := f.newFork(), f.newFork(), f.listVoters(groupID)[0]
		early.addForkedCopies("drill", f.Nodes...)
		f.drainNodes(source)
		require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool {
			status, _ := source.Host.GetStatus(groupID)
			return status.Configuration.IsJoint() && status.Leader.NodeID != source.Agent.GetNodeID()
		}))
		fork.addForkedCopies("drill", source)
		f.waitForStoredMoves()
		target := f.listVoters(groupID)[0]
		fork.addForkedCopies("drill", early.Nodes[slices.Index(f.Nodes, target)], omitNodes(f.Nodes, source, target)[0])

		require.Equal(t, recovery.ActionRestartFromSurvivor, fork.recoverFork())
		fork.requireValues(groupID, "before")
	})
}

// Two former voters are copied after all three replicas have moved, and all other nodes before.
func TestForkKeepsTheLogOfAMinorityOfFormerVoters(t *testing.T) {
	runDisaster(t, shape{nodeCount: 6, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID := f.groupIDs[0]
		f.appendValue(f.Nodes, groupID, "before")
		f.Simulator.RunFor(time.Second)
		fork, voters := f.newFork(), f.listVoters(groupID)
		fork.addForkedCopies("drill", omitNodes(f.Nodes, voters[1:]...)...)
		f.drainNodes(voters...)
		f.waitForStoredMoves()
		fork.addForkedCopies("drill", voters[1:]...)

		require.Equal(t, recovery.ActionRestartFromSurvivor, fork.recoverFork())
		fork.appendValue(fork.Nodes, groupID, "after")
		fork.Simulator.RunFor(time.Second)
		fork.requireValues(groupID, "before", "after")
	})
}

// forkAroundRemoval copies one node after remove has retired the node of the first voter, and all others before.
// The first node of the result is the copy of the retired one.
func (f *fixture) forkAroundRemoval(remove func(*coretest.Node)) *fixture {
	groupID := f.groupIDs[0]
	f.appendValue(f.Nodes, groupID, "before")
	early, fork, source := f.newFork(), f.newFork(), f.listVoters(groupID)[0]
	early.addForkedCopies("drill", f.Nodes...)
	fork.addForkedCopies("drill", source)
	remove(source)
	f.waitForStoredMoves()
	late := omitNodes(f.Nodes, source, f.listVoters(groupID)[0])[0]
	fork.addForkedCopies("drill", late)
	fork.addForkedCopies("drill", omitNodes(early.Nodes, early.Nodes[slices.Index(f.Nodes, source)], early.Nodes[slices.Index(f.Nodes, late)])...)
	return fork
}

func (f *fixture) removeMember(node *coretest.Node) { f.RemoveNode(node.Agent.GetNodeID()) }

// requireRecordsAfterRetirement requires that the first node is removed again, and that its record outlasts it.
func (f *fixture) requireRecordsAfterRetirement() {
	f.WaitUntil("the removed node is retired", func() bool { return f.Nodes[0].IsRetired })
	f.Nodes[0].Kill()
	f.requireConvergence()
	f.requireValues(f.groupIDs[0], "before")
}

func TestForkKeepsTheOnlyLogOnANodeThatWasRemovedDuringTheBackup(t *testing.T) {
	for _, startDelay := range []time.Duration{0, cleanupTime} {
		t.Run(fmt.Sprint("startDelay=", startDelay), func(t *testing.T) {
			runDisaster(t, shape{nodeCount: 4, partitionCount: 1, replicaCount: 1}, func(_ *testing.T, f *fixture) {
				fork := f.forkAroundRemoval(f.removeMember)
				runOnEach(fork.Nodes[1:], (*coretest.Node).Start)
				fork.Simulator.RunFor(startDelay)
				fork.Nodes[0].Start()
				fork.waitForForkedController()
				fork.requireRecordsAfterRetirement()
			})
		})
	}
}

// The successor has the name of the removed node, and no copy.
func TestForkKeepsTheOnlyLogOnANodeThatWasRebuiltDuringTheBackup(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
		fork := f.forkAroundRemoval((*coretest.Node).Rebuild)
		runOnEach(fork.Nodes, (*coretest.Node).Start)
		fork.Simulator.RunFor(cleanupTime)
		plan := fork.runRecovery(fork.Nodes[1])
		require.Len(t, plan.LostNodeIDs, 1)
		require.Equal(t, recovery.ActionRestartFromSurvivor, findGroupRecovery(plan, f.groupIDs[0]).Action)
		fork.requireRecordsAfterRetirement()
	})
}

func TestForkWaitsForARemovedNodeUntilTheOperatorAcceptsTheLoss(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
		fork := f.forkAroundRemoval(f.removeMember)
		runOnEach(fork.Nodes[1:], (*coretest.Node).Start)
		fork.Simulator.RunFor(cleanupTime)
		plan := fork.runRecovery(fork.Nodes[1])
		require.True(t, plan.View.IsForking())
		require.Equal(t, recovery.ActionRestartEmpty, findGroupRecovery(plan, f.groupIDs[0]).Action)
		fork.requireConvergence()
	})
}

func TestForkNeedsNoRemovedNodeIfTheMembersHaveAllRecords(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 1, replicaCount: 3}, func(_ *testing.T, f *fixture) {
		fork := f.forkAroundRemoval(f.removeMember)
		runOnEach(fork.Nodes[1:], (*coretest.Node).Start)
		fork.waitForForkedController()
		fork.Nodes[0].Start()
		fork.requireRecordsAfterRetirement()
	})
}

func TestForkNeedsNoRemovedNodeForAGroupThatWasCreatedDuringTheBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 4, partitionCount: 1, replicaCount: 3})
	drained, fork := f.Nodes[3], f.newFork()
	f.drainNodes(drained)
	f.WaitUntil("the node is drained", func() bool { return f.GetView().CountReplicas(drained.Agent.GetNodeID()) == 0 })
	f.Simulator.RunFor(5 * time.Second)
	fork.addForkedCopies("drill", f.Nodes[:2]...)
	f.removeMember(drained)
	f.CreateTopic("later", 1, metadata.TopicSettings{ReplicaCount: 3})
	f.Simulator.RunFor(5 * time.Second)
	fork.addForkedCopies("drill", f.Nodes[2])
	runOnEach(fork.Nodes, (*coretest.Node).Start)
	fork.waitForForkedController()
}

func TestForkWithoutTheCopyFromAfterARemovalKeepsTheOnlyLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 4, partitionCount: 1, replicaCount: 1})
	fork := f.forkAroundRemoval(f.removeMember)
	runOnEach(omitNodes(fork.Nodes, fork.Nodes[1]), (*coretest.Node).Start)
	fork.Simulator.RunFor(cleanupTime)
	fork.runRecovery(fork.Nodes[0])
	fork.requireConvergence()
	fork.requireValues(f.groupIDs[0], "before")
}
