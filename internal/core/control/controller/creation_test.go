package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestCreatedGroupElectsALeaderWithoutOneVoter(t *testing.T) {
	runFixtures(t, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		leader, groupID := f.getController(), f.GetView().LastGroupID+1
		getGroup := func() (metadata.Group, bool) { return leader.Agent.GetView().GetGroup(groupID) }
		leader.Agent.Submit(newCreation("new", 1, 3), func(*metadata.View, error) {})
		require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool { return f.FindLeader(groupID) != nil }))
		first := f.FindLeader(groupID)
		var crashed *coretest.Node
		for _, node := range f.Nodes {
			if node != first && node != leader {
				crashed = node
			}
		}
		crashed.Kill()
		f.Simulator.RunFor(200 * time.Millisecond)
		if group, _ := getGroup(); group.IsCreating {
			crashed.Start()
			require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool {
				group, exists := getGroup()
				return exists && !group.IsCreating
			}))
			crashed.Kill()
		}
		first.Kill()
		crashed.Start()
		f.WaitForLeader(groupID)
	})
}

func TestCreatedGroupSurvivesARestartOfItsLeaderWithASlowDisk(t *testing.T) {
	runFixtures(t, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		controllerNode, groupID := f.getController(), f.GetView().LastGroupID+1
		controllerNode.Agent.Submit(newCreation("new", 1, 3), func(*metadata.View, error) {})
		var leader, follower *coretest.Node
		require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool {
			for _, node := range f.Nodes {
				if status, _ := node.Host.GetStatus(groupID); status.Role == raft.RoleLeader {
					leader = node
				} else {
					follower = node
				}
			}
			return leader != nil
		}))
		leader.DelayQueues(100*time.Millisecond, "wal-writer")
		require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool {
			return slices.ContainsFunc(f.Nodes, func(node *coretest.Node) bool {
				group, exists := node.Agent.GetView().GetGroup(groupID)
				return exists && !group.IsCreating
			})
		}))
		leader.Kill()
		follower.Kill()
		leader.Start()
		f.WaitForLeader(groupID)
	})
}

func TestDeletedTopicThatAwaitsItsFirstElectionBlocksNoRemoval(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 1})
	dead := f.listControllerFollowers()[0]
	if dead == f.WaitForLeader(f.topic.Groups[0]) {
		dead = f.listControllerFollowers()[1]
	}
	deadID := dead.Agent.GetNodeID()
	dead.PowerOff()
	f.commitRequest(newCreation("new", 3, 3))
	f.Simulator.RunFor(2 * deadNodeTimeout)
	topic, _ := f.GetView().GetTopic("new")
	require.True(t, f.getGroup(topic.Groups[0]).IsCreating)

	f.commitRequest(newCheckedRemoval(deadID))
	f.commitRequest(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topic.ID}})
	f.AddNode("successor").Start()
	f.WaitUntil("the dead node is retired", func() bool { return f.GetView().IsNodeRetired(deadID) })
	_, exists := f.GetView().GetTopicByID(topic.ID)
	require.False(t, exists)
}
