package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

func (c *testCluster) makeUnhealthy(id identity.NodeID, downtime time.Duration) {
	c.statuses[id] = NodeStatus{Health: health.Disconnected, Downtime: downtime}
}

func TestUnhealthyNodeLosesEvenItsSoleReplicasAndIsNeverRetired(t *testing.T) {
	c := newTestCluster(t, 1, 7, 1)
	c.createTopic(14, 1)
	c.createTopic(14, 5)
	c.makeUnhealthy(4, testDeadNodeTimeout-1)
	require.True(t, c.executePlan().IsEmpty())
	c.makeUnhealthy(4, 48*time.Hour)
	c.settle()
	c.createTopic(14, 5)
	require.Zero(t, c.view.CountReplicas(4))
	require.False(t, c.view.IsNodeRetired(4))
}

func TestMovesToUnhealthyNodeAreAbortedSoonerThanThoseToRestartingOne(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.createTopic(12, 3)
	targetID := c.addNode("zone-0")
	c.executePlan()
	c.stopNode(targetID, c.limits.UnhealthyTargetTimeout)
	require.True(t, c.executePlan().IsEmpty())
	c.makeUnhealthy(targetID, c.limits.UnhealthyTargetTimeout)
	require.False(t, c.executePlan().IsEmpty())
	require.Equal(t, c.countOpenMoves(), c.countGroups(func(g metadata.Group) bool { return g.Move.IsAborting }))
}

func TestMovesToDelayedNodeAreAbortedOnlyIfTheyBlockAnotherMachine(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.createTopic(12, 5)
	targetID := c.replaceNode(2)
	c.executePlan()
	c.statuses[targetID] = NodeStatus{Health: health.Delayed, Downtime: time.Minute}
	c.setState(3, metadata.NodeDraining)
	c.executePlan()
	outcomes := map[bool]bool{}
	for g := range c.view.GroupsOnNode(targetID) {
		_, blocksDrain := g.FindMember(3)
		blocksDrain = blocksDrain && g.Move.Add.NodeID != 3
		require.Equal(t, blocksDrain, g.Move.IsAborting)
		outcomes[blocksDrain] = true
	}
	require.Len(t, outcomes, 2)
}

func TestManyUnhealthyNodesAreAnOutage(t *testing.T) {
	c := newTestCluster(t, 1, 30, 3)
	c.createTopic(90, 5)
	for id := range identity.NodeID(4) {
		c.makeUnhealthy(id+1, testDeadNodeTimeout)
	}
	plan := c.executePlan()
	requireBlocked(t, plan, CauseOutage)
	require.Zero(t, c.countOpenMoves())
}

func TestInternalGroupShrinksIfOnlyAnUnhealthyNodeCouldReplaceADrainedVoter(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.createTopic(12, 3)
	c.makeUnhealthy(6, time.Second)
	c.setState(2, metadata.NodeDraining)
	c.settle()
	require.Equal(t, 1, c.view.CountReplicas(2))

	c.makeUnhealthy(6, c.limits.UnhealthyTargetTimeout)
	c.executePlan()
	require.True(t, c.executePlan().IsEmpty(), "the move is not aborted")
	c.settle()
	require.Zero(t, c.view.CountReplicas(2))
	require.Equal(t, 4, c.countControllerVoters())

	c.restoreNode(6)
	c.settle()
	require.Equal(t, 5, c.countControllerVoters())
}

func TestUnhealthyNodeWithFewReplicasBlocksNoDrain(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	c.createTopic(12, 3)
	c.addNode("zone-0")
	c.makeUnhealthy(6, c.limits.UnhealthyTargetTimeout)
	c.setState(2, metadata.NodeDraining)
	c.settle()
	require.Zero(t, c.view.CountReplicas(2))
}

func TestDownNodeWithFewReplicasDelaysADrainOnlyBriefly(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	c.createTopic(12, 3)
	c.addNode("zone-0")
	c.stopNode(6, c.limits.UnhealthyTargetTimeout-1)
	c.setState(2, metadata.NodeDraining)
	c.settle()
	requireBlocked(t, c.executePlan(), CauseNoTarget)
	require.Equal(t, 1, c.view.CountReplicas(2))

	c.stopNode(6, c.limits.UnhealthyTargetTimeout)
	c.executePlan()
	require.True(t, c.executePlan().IsEmpty(), "the move is not aborted")
	c.settle()
	require.Zero(t, c.view.CountReplicas(2))
	require.Equal(t, 4, c.countControllerVoters())

	c.restoreNode(6)
	c.settle()
	require.Equal(t, 5, c.countControllerVoters())
}

func TestOutdatedDiskGetsNoSoleReplica(t *testing.T) {
	const outdatedID = 3
	c := newTestCluster(t, 1, 3, 1)
	c.settle()
	initialCount := c.view.CountReplicas(outdatedID)
	c.startTopic(6, 1)
	require.Greater(t, c.view.CountReplicas(outdatedID), initialCount)

	c.statuses[outdatedID] = NodeStatus{IsLive: true, IsDiskOutdated: true}
	c.executePlan()
	c.createTopic(6, 1)
	c.createTopic(2, 3)
	c.finishChanges()
	require.Equal(t, initialCount+2, c.view.CountReplicas(outdatedID))
}

func TestShrinkLeavesNoSoleReplicaOnAnOutdatedDisk(t *testing.T) {
	const outdatedID = 3
	c := newTestCluster(t, 1, 3, 1)
	c.settle()
	initialCount := c.view.CountReplicas(outdatedID)
	topicID := c.createTopic(6, 3)
	c.statuses[outdatedID] = NodeStatus{IsLive: true, IsDiskOutdated: true}
	c.setReplicaCount(topicID, 1)
	c.settle()
	require.Equal(t, initialCount, c.view.CountReplicas(outdatedID))
}
