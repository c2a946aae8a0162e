package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func newCreation(name string, partitionCount, replicaCount int) controller.Request {
	return controller.Request{CreateTopic: &controller.CreateTopic{
		ID: identity.Token{1}, Name: name, PartitionCount: partitionCount, Settings: metadata.TopicSettings{ReplicaCount: replicaCount},
	}}
}

func TestRequestsThatChangeNothing(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 1, partitionCount: 1, replicaCount: 1})
	retry, validation := newCreation("events", 1, 1), newCreation("other", 1, 0)
	retry.CreateTopic.ID, validation.CreateTopic.ValidateOnly = f.topic.ID, true
	expectedVersion := f.GetView().Version

	for _, test := range []struct {
		request  controller.Request
		expected error
	}{
		{retry, nil},
		{validation, nil},
		{controller.Request{}, errcode.ErrInvalidArgument},
		{newCreation("events", 1, 1), metadata.ErrTopicExists},
		{newCreation(metadata.CoordinatorTopicName, 1, 1), metadata.ErrInvalidTopicName},
		{newCreation("other", -1, 1), metadata.ErrInvalidPartitionCount},
		{newCreation("other", 1, 2), metadata.ErrInvalidReplicaCount},
		{controller.Request{AlterTopic: &controller.AlterTopic{ID: identity.Token{2}}}, metadata.ErrTopicNotFound},
		{controller.Request{DrainNode: &controller.DrainNode{NodeID: 9}}, metadata.ErrNodeNotFound},
		{controller.Request{RemoveNode: &controller.RemoveNode{NodeID: 1}}, metadata.ErrLastNode},
	} {
		_, err := f.Submit(test.request)
		require.ErrorIs(t, err, test.expected)
		require.Equal(t, expectedVersion, f.GetView().Version)
	}
}

func TestAlteringReplicaCountResizesGroups(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 4, replicaCount: 3}, func(t *testing.T, f *fixture) {
		workload := f.StartWorkload(f.topic.Groups)
		for _, replicaCount := range []int{5, 1, 3} {
			f.commitRequest(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, ReplicaCount: &replicaCount}})
			f.WaitUntilHealthy()
			for _, groupID := range f.topic.Groups {
				require.Len(t, f.getGroup(groupID).Voters, replicaCount)
			}
		}
		workload.Finish()
		f.requireConvergence()
	})
}

func TestGroupStuckInCreationIsReplacedUnderNewID(t *testing.T) {
	runFixtures(t, layout{nodeCount: 8, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
		// The controller has not noticed the partition when it places the groups.
		cutOff := []*coretest.Node{f.FindNode(6), f.FindNode(7), f.FindNode(8)}
		f.separateNodes(cutOff)
		leader := f.getController()
		view, err := coretest.Await(leader, func(done func(*metadata.View, error)) { leader.Agent.Submit(newCreation("stuck", 1, 2), done) })
		require.NoError(t, err)
		original, _ := view.GetTopic("stuck")

		var replacement metadata.Topic
		f.WaitUntil("the partition is created", func() bool {
			replacement, _ = leader.Agent.GetView().GetTopic("stuck")
			group, _ := leader.Agent.GetView().GetGroup(replacement.Groups[0])
			return !group.IsCreating
		})
		require.Greater(t, replacement.Groups[0], original.Groups[0])

		f.Fabric.Heal()
		f.requireConvergence()
		require.Nil(t, f.FindLeader(original.Groups[0]))
	})
}

func TestNameOfDeletedTopicIsHeldWhileItsGroupCanAcknowledge(t *testing.T) {
	runFixtures(t, layout{nodeCount: 8, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID, leader := f.topic.Groups[0], f.getController()
		f.separateNodes(f.listDataOnlyVoters(groupID)[:2])
		f.Simulator.RunFor(3 * time.Second)
		f.commitRequest(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: f.topic.ID}})
		f.Simulator.RunFor(2 * deadNodeTimeout)

		proposal := f.WaitForLeader(groupID).Append(groupID, "value")
		require.NoError(t, proposal.Err)
		require.NoError(t, proposal.Result.Err)
		_, err := coretest.Await(leader, func(done func(*metadata.View, error)) { leader.Agent.Submit(newCreation("events", 1, 3), done) })
		require.ErrorIs(t, err, metadata.ErrTopicDeleting)

		f.Fabric.Heal()
		recreated := f.CreateTopic("events", 1, metadata.TopicSettings{})
		require.Greater(t, recreated.Groups[0], groupID)
		f.requireConvergence()
	})
}

// The time is simulated. Kafka clients give DeleteTopics as little as 750 ms.
func TestDeletionWaitsForNoPeriodicCheck(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 4, replicaCount: 3}, func(t *testing.T, f *fixture) {
		f.commitRequest(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: f.topic.ID}})
		f.Simulator.RunFor(200 * time.Millisecond)
		_, exists := f.GetView().GetTopicByID(f.topic.ID)
		require.False(t, exists)
	})
}

func TestPlanRetiresNoGroupThatHasChangedSince(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 2})
	group := f.getGroup(f.topic.Groups[0])
	view, _, err := f.GetView().ApplyCommand(metadata.Command{Operations: []metadata.Operation{{DeleteTopic: &metadata.DeleteTopic{ID: f.topic.ID}}}})
	require.NoError(t, err)
	operations := []metadata.Operation{{ReportGroup: &metadata.ReportGroup{GroupID: group.ID, IsSealed: true}}}
	for baseVersion, expected := range map[uint64]bool{group.Version - 1: true, group.Version: false} {
		next, _, _ := view.ApplyCommand(metadata.Command{BaseVersion: baseVersion, Operations: operations})
		_, exists := next.GetGroup(group.ID)
		require.Equal(t, expected, exists, "base version %d", baseVersion)
	}
}
