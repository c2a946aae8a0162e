package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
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

func TestForkKeepsTheOnlyLogOnANodeThatWasRemovedDuringTheBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 4, partitionCount: 1, replicaCount: 1})
	groupID := f.groupIDs[0]
	f.appendValue(f.Nodes, groupID, "before")
	early, fork, source := f.newFork(), f.newFork(), f.listVoters(groupID)[0]
	early.addForkedCopies("drill", f.Nodes...)
	f.RemoveNode(source.Agent.GetNodeID())
	f.waitForStoredMoves()
	late := omitNodes(f.Nodes, source, f.listVoters(groupID)[0])[0]
	earlyCopies := omitNodes(early.Nodes, early.Nodes[slices.Index(f.Nodes, late)])

	partial := f.newFork()
	partial.addForkedCopies("drill", earlyCopies...)
	runOnEach(partial.Nodes, (*coretest.Node).Start)
	partial.Simulator.RunFor(cleanupTime)
	partial.runRecovery(partial.Nodes[0])
	partial.requireConvergence()
	partial.requireValues(groupID, "before")

	fork.addForkedCopies("drill", append(nodeList{late}, earlyCopies...)...)
	fork.recoverFork()
	values := readValues(fork.WaitForLeader(groupID), groupID)
	knownbug.ExpectFailure(t, "restore-ignores-removed-node", `does not contain "before"`, func(t require.TestingT) {
		require.Contains(t, values, "before")
	})
}
