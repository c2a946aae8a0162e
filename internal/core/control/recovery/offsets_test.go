package recovery_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

var nonMember = coordinator.Sender{Generation: coordinator.NoGeneration}

func (f *fixture) createShard() identity.GroupID {
	f.commitRequest(controller.Request{CreateCoordinators: &controller.CreateCoordinators{ShardCount: 1}})
	f.WaitUntilBalanced()
	return coordinator.ListShards(f.GetView())[0]
}

func (f *fixture) executeGroupRequest(request coordinator.Request) (coordinator.Response, error) {
	return coretest.Retry(f.Cluster, func(node *coretest.Node) (coordinator.Response, error) {
		return coretest.Await(node, func(done func(coordinator.Response, error)) { node.Groups.Execute(request, done) })
	})
}

func (f *fixture) commitOffset(groupName string, sender coordinator.Sender, offset coordinator.Offset) error {
	commit := &coordinator.CommitOffsets{Offsets: []coordinator.Offset{offset}}
	_, err := f.executeGroupRequest(coordinator.Request{Group: groupName, Sender: sender, CommitOffsets: commit})
	return err
}

func (f *fixture) requireOffsets(groupName string, expected ...coordinator.Offset) {
	f.t.Helper()
	response, err := f.executeGroupRequest(coordinator.Request{Group: groupName, FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, response.Offsets, "offsets of %s", groupName)
}

// joinGroup returns the only member of a new, stable consumer group.
func (f *fixture) joinGroup(groupName, topicName string) coordinator.Sender {
	subscription := kmsg.ConsumerMemberMetadata{Topics: []string{topicName}}
	join := &coordinator.Join{IsNew: true, ProtocolType: coordinator.ConsumerProtocolType, Member: coordinator.MemberSettings{
		SessionTimeout: coordinator.MaxSessionTimeout, RebalanceTimeout: time.Minute,
		Protocols: []coordinator.Protocol{{Name: "range", Metadata: subscription.AppendTo(nil)}},
	}}
	sender := coordinator.Sender{MemberID: "member"}
	response, err := f.executeGroupRequest(coordinator.Request{Group: groupName, Sender: sender, Join: join})
	require.NoError(f.t, err)
	sender.Generation = response.Group.Generation
	_, err = f.executeGroupRequest(coordinator.Request{Group: groupName, Sender: sender, Sync: &coordinator.Sync{}})
	require.NoError(f.t, err)
	return sender
}

func TestForkLowersOffsetsBeforeTheFirstAppend(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
		groupID, fork := f.groupIDs[0], f.newFork()
		f.createShard()
		f.appendValue(f.Nodes, groupID, "first")
		f.appendValue(f.Nodes, groupID, "second")
		fork.addForkedCopies("restore", f.listVoters(groupID)...)
		f.appendValue(f.Nodes, groupID, "discarded")
		behind := coordinator.Offset{PartitionID: groupID, Offset: 1, LeaderEpoch: 2}
		require.NoError(t, f.commitOffset("behind", nonMember, behind))
		require.NoError(t, f.commitOffset("ahead", nonMember, coordinator.Offset{PartitionID: groupID, Offset: 3, Metadata: "kept"}))
		require.NoError(t, f.commitOffset("later-epoch", nonMember, coordinator.Offset{PartitionID: groupID, Offset: 2, LeaderEpoch: math.MaxInt32}))
		fork.addForkedCopies("restore", omitNodes(f.Nodes, f.listVoters(groupID)...)...)

		runOnEach(fork.Nodes, (*coretest.Node).Start)
		require.Equal(t, 2, fork.appendValue(fork.Nodes, groupID, "new"))
		fork.requireOffsets("ahead", coordinator.Offset{PartitionID: groupID, Offset: 2, LeaderEpoch: -1, Metadata: "kept"})
		fork.requireOffsets("later-epoch", coordinator.Offset{PartitionID: groupID, Offset: 2, LeaderEpoch: -1})
		fork.requireOffsets("behind", behind)

		current := coordinator.Offset{PartitionID: groupID, Offset: 3}
		require.NoError(t, fork.commitOffset("ahead", nonMember, current))
		runOnEach(fork.Nodes, (*coretest.Node).PowerOff, (*coretest.Node).Start)
		fork.requireConvergence()
		fork.requireOffsets("ahead", current)
	})
}

func TestRecoveryLowersOffsetsAndFencesMembersOfRestartedPartitions(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		otherID := f.CreateTopic("other", 1, metadata.TopicSettings{ReplicaCount: 5}).Groups[0]
		f.createShard()
		groupID := f.groupIDs[0]
		voters := f.listVoters(groupID)
		f.appendValue(f.Nodes, groupID, "kept")
		f.Simulator.RunFor(time.Second)
		voters[0].Kill()
		f.Simulator.RunFor(time.Second)
		f.appendValue(f.Nodes, groupID, "lost")
		lostOffset, otherOffset := coordinator.Offset{PartitionID: groupID, Offset: 2}, coordinator.Offset{PartitionID: otherID, Offset: 7}
		committer, reader, unrelated := f.joinGroup("committed", "events"), f.joinGroup("uncommitted", "events"), f.joinGroup("unrelated", "other")
		require.NoError(t, f.commitOffset("committed", committer, lostOffset))
		require.NoError(t, f.commitOffset("unrelated", unrelated, otherOffset))
		runOnEach(voters[1:], (*coretest.Node).Kill)
		voters[0].Start()

		f.runRecovery(voters[0])
		require.Equal(t, 1, f.appendValue(f.Nodes, groupID, "new"))
		// The stored commit index of the survivor omits "kept", and the committed epoch is not that of its log.
		f.requireOffsets("committed", coordinator.Offset{PartitionID: groupID, Offset: 0, LeaderEpoch: -1})
		require.ErrorIs(t, f.commitOffset("committed", committer, lostOffset), coordinator.ErrUnknownMember)
		require.ErrorIs(t, f.commitOffset("uncommitted", reader, lostOffset), coordinator.ErrUnknownMember)
		f.requireOffsets("unrelated", otherOffset)
		require.NoError(t, f.commitOffset("unrelated", unrelated, otherOffset))
	})
}

func TestForkRefusesAppendsWhileItsOffsetsAreUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 7, partitionCount: 7, replicaCount: 1})
	shardVoters := f.listVoters(f.createShard())
	groupID := f.groupIDs[slices.IndexFunc(f.groupIDs, func(id identity.GroupID) bool { return f.listVoters(id)[0] == f.Nodes[0] })]
	require.NoError(t, f.commitOffset("ahead", nonMember, coordinator.Offset{PartitionID: groupID, Offset: 3}))
	fork := f.newFork()
	fork.addForkedCopies("restore", f.Nodes...)
	runOnEach(fork.Nodes, (*coretest.Node).Start)
	require.True(t, fork.Simulator.RunUntil(coretest.Timeout, func() bool { return fork.Nodes[0].Agent.GetStoredHistory().RecoveryCount > 0 }))
	for _, original := range omitNodes(shardVoters, f.Nodes[0]) {
		fork.Nodes[slices.Index(f.Nodes, original)].Kill()
	}
	fork.Simulator.RunFor(8 * time.Second)
	require.ErrorIs(t, fork.WaitForLeader(groupID).Append(groupID, "early").Err, errcode.ErrUnavailable)
	fork.waitForBlocker("partitions that refuse appends until")
	fork.waitForBlocker("last attempt: " + metadata.CoordinatorTopicName + "/0: ")

	fork.startFork()
	fork.requireOffsets("ahead", coordinator.Offset{PartitionID: groupID, LeaderEpoch: -1})
}
