package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// startCreation returns the only partition of a new topic as soon as node has opened its replica.
func (f *fixture) startCreation(node *coretest.Node, replicaCount int) identity.GroupID {
	groupID := f.GetView().LastGroupID + 1
	creation := &controller.CreateTopic{
		ID: identity.NewToken(f.Random), Name: "new", PartitionCount: 1, Settings: metadata.TopicSettings{ReplicaCount: replicaCount},
	}
	node.Agent.Submit(controller.Request{CreateTopic: creation}, func(*metadata.View, error) {})
	require.True(f.t, f.Simulator.RunUntil(coretest.Timeout, func() bool {
		_, exists := node.Host.GetStatus(groupID)
		return exists
	}))
	return groupID
}

func TestRecoveryKeepsRecordsOfAGroupThatIsCreatingInTheStoredView(t *testing.T) {
	runDisaster(t, shape{nodeCount: 6, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		lost := f.listVoters(identity.ControllerGroupID)
		survivor := omitNodes(f.Nodes, lost...)[0]
		groupID := f.startCreation(survivor, len(f.Nodes))
		survivor.StallQueues(time.Minute, viewQueueName)
		f.Simulator.RunFor(300 * time.Millisecond)
		require.False(t, f.getGroup(groupID).IsCreating)
		f.appendValue(f.Nodes, groupID, "acknowledged")
		f.Simulator.RunFor(300 * time.Millisecond)
		runOnEach(f.Nodes, (*coretest.Node).Kill)
		survivor.Start()
		survivor.WaitUntilReady()
		require.True(t, survivor.Agent.GetView().HasCreatingGroups())

		require.Equal(t, recovery.ActionRestartFromSurvivor, findGroupRecovery(f.runRecovery(survivor), groupID).Action)
		replaceNodes(lost)
		f.requireConvergence()
		f.requireValues(groupID, "acknowledged")
	})
}

func TestForkFinishesADeletionThatOnlyAPartitionHasStored(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 4, replicaCount: 3}, func(t *testing.T, f *fixture) {
		topicID := f.getGroup(f.groupIDs[0]).TopicID
		for _, node := range f.Nodes {
			node.StallQueues(time.Minute, viewQueueName)
		}
		f.commitRequest(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topicID}})
		require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool {
			status, _ := f.Nodes[0].Host.GetStatus(f.groupIDs[0])
			return status.IsSealed
		}))
		fork := f.newFork()
		fork.addForkedCopies("restore", f.Nodes...)
		fork.startFork()
		require.False(t, fork.hasTopic(topicID), "a topic with a sealed partition is active")
	})
}

func TestForkStartsAPartitionThatWasCreatedAfterItsVotersWereCopied(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		f.createShard()
		fork, last := f.newFork(), f.Nodes[3]
		fork.addForkedCopies("restore", f.Nodes[:3]...)
		laterIDs := f.CreateTopic("later", 4, metadata.TopicSettings{ReplicaCount: 3}).Groups
		groupID := laterIDs[slices.IndexFunc(laterIDs, func(id identity.GroupID) bool { return !slices.Contains(f.listVoters(id), last) })]
		f.appendValue(f.Nodes, groupID, "discarded")
		require.NoError(t, f.commitOffset("ahead", nonMember, coordinator.Offset{PartitionID: groupID, Offset: 1}))
		f.Simulator.RunFor(3 * time.Second)
		fork.addForkedCopies("restore", last)

		// The other copies exchange views and restart before the founder starts.
		runOnEach(fork.Nodes[1:], (*coretest.Node).Start)
		fork.Simulator.RunFor(5 * time.Second)
		runOnEach(fork.Nodes[1:], (*coretest.Node).Kill)
		fork.startFork()
		require.Zero(t, fork.appendValue(fork.Nodes, groupID, "new"))
		fork.requireOffsets("ahead", coordinator.Offset{PartitionID: groupID, LeaderEpoch: -1})
	})
}
