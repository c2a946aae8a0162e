package metadata

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestLateReportDoesNotCloseLaterMove(t *testing.T) {
	f := newFixture(t, 5)
	id := f.createPartition(1, 2, 3).ID
	f.mustApply(newMove(id, 1, 4))
	firstReport := f.finishMove(id, raft.MoveCompleted)
	f.mustApply(newMove(id, 2, 5))
	require.False(t, f.NeedsReport(*firstReport.Operations[0].ReportGroup))
	f.requireUnchanged(firstReport, nil)
	f.requireUnchanged(f.NewCommand(newReport(id, f.Version, raft.MoveOpen)), nil)
}

func TestGroupDecidesOutcomeOfAbortedMove(t *testing.T) {
	for _, outcome := range []raft.MoveOutcome{raft.MoveCompleted, raft.MoveAborted} {
		f := newFixture(t, 5)
		id := f.createPartition(1, 2, 3).ID
		opening := f.mustApply(newMove(id, 1, 4))
		move := f.mustGetGroup(id).Move
		abort := f.mustApply(Operation{AbortMove: &AbortMove{GroupID: id, MoveVersion: move.Version}})
		require.False(t, f.IsReplicaRetired(move.Add.ReplicaID))
		f.requireRefused(newMove(id, 2, 5), ErrStale)

		f.finishMove(id, outcome)
		require.Equal(t, outcome == raft.MoveAborted, f.IsReplicaRetired(move.Add.ReplicaID))
		require.Equal(t, outcome == raft.MoveCompleted, f.IsReplicaRetired(move.Remove.ReplicaID))
		f.requireUnchanged(opening, ErrStale)
		f.mustApply(newMove(id, 2, 5))
		f.requireUnchanged(abort, ErrStale)
	}
}

func TestReaddedNodeGetsNewReplicaID(t *testing.T) {
	f := newFixture(t, 4)
	group := f.createPartition(1, 2, 3)
	for _, move := range []Operation{newMove(group.ID, 1, 4), newMove(group.ID, 4, 1)} {
		f.mustApply(move)
		f.finishMove(group.ID, raft.MoveCompleted)
	}
	member, _ := f.mustGetGroup(group.ID).FindMember(1)
	require.Equal(t, f.LastReplicaID, member.ReplicaID)
	require.True(t, f.IsReplicaRetired(group.Voters[0].ReplicaID))
	require.False(t, f.IsReplicaRetired(f.LastReplicaID+1))
}

func TestCreatingGroupIsReplacedInsteadOfMoved(t *testing.T) {
	f := newFixture(t, 7)
	f.mustApply(f.newCreateTopic("events", []identity.NodeID{1, 2, 3, 4, 5}))
	original := f.mustGetGroup(2)
	f.requireRefused(newMove(2, 1, 6), ErrStale)

	nodeIDs := []identity.NodeID{3, 4, 5, 6, 7}
	f.requireUnchanged(f.mustApply(Operation{ReplaceGroup: &ReplaceGroup{GroupID: 2, Nodes: nodeIDs}}), ErrStale)
	topic, _ := f.GetTopic("events")
	require.Equal(t, []identity.GroupID{3}, topic.Groups)
	for _, voter := range original.Voters {
		require.True(t, f.IsReplicaRetired(voter.ReplicaID))
	}
	f.requireUnchanged(f.NewCommand(newReport(2, 0, raft.MoveOpen)), nil)

	f.mustApply(newReport(3, 0, raft.MoveOpen))
	f.requireRefused(Operation{ReplaceGroup: &ReplaceGroup{GroupID: 3, Nodes: nodeIDs}}, ErrStale)
	f.requireRefused(Operation{ReplaceGroup: &ReplaceGroup{GroupID: identity.ControllerGroupID, Nodes: nodeIDs}}, ErrStale)
}

func TestTopicNameIsHeldUntilCreatedGroupsAreSealed(t *testing.T) {
	f := newFixture(t, 3)
	nodeIDs := []identity.NodeID{1, 2, 3}
	creation := f.mustApply(f.newCreateTopic("events", nodeIDs, nodeIDs, nodeIDs))
	f.requireUnchanged(creation, nil)
	f.requireRefused(f.newCreateTopic("events", nodeIDs), ErrTopicExists)
	f.mustApply(newReport(2, 0, raft.MoveOpen), newReport(3, 0, raft.MoveOpen))

	deletion := f.mustApply(newDeleteTopic(f.mustGetGroup(2).TopicID))
	require.Equal(t, 2, f.CountReplicas(2), "the creating group needs no seal")
	f.mustApply(newSealReport(2))
	f.requireRefused(f.newCreateTopic("events", nodeIDs), ErrTopicDeleting)
	f.mustApply(newSealReport(3))

	f.requireUnchanged(creation, ErrStale)
	f.mustApply(f.newCreateTopic("events", nodeIDs))
	f.requireUnchanged(deletion, nil)
	f.mustApply(newDeleteTopic(f.mustGetGroup(5).TopicID))
	require.Len(t, slices.Collect(f.Topics()), 1)
}

func TestReplacedNodeIsRetiredOnlyWhenNoGroupListsIt(t *testing.T) {
	f := newFixture(t, 3)
	id := f.createPartition(1, 2, 3).ID
	f.requireRefused(f.newJoin("host-2", 0), ErrNodeNameInUse)
	f.requireUnchanged(f.mustApply(f.newJoin("host-2", 2)), nil)
	f.requireRefused(f.newJoin("host-2", 2), ErrNodeNameInUse)

	holders := f.FindNodes("host-2")
	require.Equal(t, []identity.BrokerID{2, 4}, []identity.BrokerID{holders[0].BrokerID, holders[1].BrokerID})
	require.Equal(t, []NodeState{NodeActive, NodeRemoving}, []NodeState{holders[0].State, holders[1].State})
	f.mustApply(newMove(id, 2, 4))
	f.requireRefused(newRetire(2, true), ErrStale)
	f.requireRefused(newRetire(4, true), ErrStale)

	f.finishMove(id, raft.MoveCompleted)
	f.mustApply(newRetire(2, false))
	require.True(t, f.IsNodeRetired(2))
	require.False(t, f.IsNodeRetired(5))
}

func TestRebuiltNodeGetsLowestFreeBrokerID(t *testing.T) {
	f := newFixture(t, 1)
	join := f.mustApply(f.newJoin("host-2", 0))
	f.mustApply(f.newJoin("host-3", 0))
	f.requireRefused(newRetire(2, false), ErrStale)
	f.requireUnchanged(f.mustApply(newSetState(2, NodeRemoving), newRetire(2, false)), nil)
	f.requireUnchanged(join, ErrStale)

	f.mustApply(f.newJoin("host-2", 0))
	node, _ := f.GetNode(4)
	require.EqualValues(t, 2, node.BrokerID)
}

func TestOnlyLastActiveNodeCannotLeave(t *testing.T) {
	f := newFixture(t, 3)
	f.createPartition(1, 2, 3)
	f.mustApply(newSetState(1, NodeRemoving), newSetState(2, NodeDraining))
	f.requireRefused(newSetState(3, NodeDraining), ErrLastNode)
	f.requireRefused(newSetState(3, NodeRemoving), ErrLastNode)
	f.requireRefused(newSetState(1, NodeActive), ErrNodeRemoving)
	f.requireRefused(newSetState(4, NodeRemoving), ErrNodeNotFound)
}

func TestDelayedOperationDoesNotOverwriteLaterChange(t *testing.T) {
	f := newFixture(t, 3)
	group := f.createPartition(1, 2, 3)
	for _, pair := range [][2]Operation{
		{newSetState(2, NodeDraining), newSetState(2, NodeActive)},
		{{SetAddresses: &SetAddresses{2, network.Addresses{Peer: "a:1"}}}, {SetAddresses: &SetAddresses{2, network.Addresses{Peer: "b:1"}}}},
		{{SetPreferredLeader: &SetPreferredLeader{GroupID: group.ID, NodeID: 2}}, {SetPreferredLeader: &SetPreferredLeader{GroupID: group.ID, NodeID: 3}}},
		{
			{AlterTopic: &AlterTopic{ID: group.TopicID, RetentionTime: new(time.Second)}},
			{AlterTopic: &AlterTopic{ID: group.TopicID, RetentionTime: new(time.Duration(0))}},
		},
	} {
		earlier := f.mustApply(pair[0])
		f.requireUnchanged(earlier, nil)
		f.mustApply(pair[1])
		f.requireUnchanged(earlier, ErrStale)
	}
}

func TestRefusedOperationDoesNotStopItsCommand(t *testing.T) {
	f := newFixture(t, 4)
	id := f.createPartition(1, 2, 3).ID
	err := f.tryApply(newSetState(9, NodeDraining), newMove(id, 1, 4), Operation{SetPreferredLeader: &SetPreferredLeader{GroupID: id, NodeID: 2}})
	require.ErrorIs(t, err, ErrNodeNotFound)
	require.True(t, f.mustGetGroup(id).IsMoving())
	require.EqualValues(t, 2, f.mustGetGroup(id).PreferredLeader)
	require.Equal(t, 1, f.lastDelta.CountRows())
}

func TestMovesThatContradictMetadataAreRefused(t *testing.T) {
	f := newFixture(t, 5)
	id := f.createPartition(1, 2, 3).ID
	f.mustApply(newSetState(5, NodeDraining))
	for _, nodeIDs := range [][2]identity.NodeID{{1, 2}, {1, 5}, {1, 6}, {5, 4}, {1, 0}, {0, 4}} {
		f.requireRefused(newMove(id, nodeIDs[0], nodeIDs[1]), ErrStale)
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	f := newFixture(t, 3)
	for _, name := range []string{"", ".", "..", "a b", "a/b", "é", "a\n", "\xff", strings.Repeat("a", 254)} {
		f.requireRefused(f.newCreateTopic(name, []identity.NodeID{1}), ErrInvalidTopicName)
		f.requireRefused(f.newJoin(name, 0), ErrInvalidNodeName)
	}
	require.NoError(t, ValidateTopicName(strings.Repeat("a", 244)+"Z.9_-"))
	require.EqualError(t, ValidateTopicName(strings.Repeat("a", 250)), "invalid topic name: expected 1 to 249 bytes, actual 250")
	require.ErrorIs(t, ValidateTopicName("__consumer_offsets"), ErrInvalidTopicName)
	require.ErrorIs(t, ValidateZone("a\tb"), ErrInvalidZone)
	f.requireRefused(newDeleteTopic(f.mustGetGroup(identity.ControllerGroupID).TopicID), ErrInvalidTopicName)
	f.requireRefused(f.newCreateTopic("events", []identity.NodeID{1, 2}, []identity.NodeID{1, 1}), errcode.ErrInvalidArgument)
	f.requireRefused(Operation{}, errcode.ErrInvalidArgument)

	for _, test := range []struct {
		partitionCount int
		settings       TopicSettings
		expected       error
	}{
		{MaxPartitionCount, TopicSettings{MaxBatchBytes: MaxBatchBytesLimit}, nil},
		{0, TopicSettings{}, ErrInvalidPartitionCount},
		{MaxPartitionCount + 1, TopicSettings{}, ErrInvalidPartitionCount},
		{1, TopicSettings{ReplicaCount: -1}, ErrInvalidReplicaCount},
		{1, TopicSettings{ReplicaCount: 4}, ErrInvalidReplicaCount},
		{1, TopicSettings{RetentionTime: -1}, ErrInvalidTopicSettings},
		{1, TopicSettings{RetentionBytes: -1}, ErrInvalidTopicSettings},
		{1, TopicSettings{MaxBatchBytes: MaxBatchBytesLimit + 1}, ErrInvalidTopicSettings},
	} {
		require.ErrorIs(t, f.ValidateNewTopic("events", test.partitionCount, f.ApplyDefaults(test.settings)), test.expected)
	}
}
