package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// newForkBehindOffset returns a stopped fork whose partition is empty, and the offset 1 that the group "assigned" has in it.
func newForkBehindOffset(t *testing.T, versions version.Range) (*fixture, coordinator.Offset) {
	f := newFixtureWithVersions(t, 1, shape{nodeCount: 4, partitionCount: 1, replicaCount: 1}, versions)
	groupID, fork := f.groupIDs[0], f.newFork()
	f.createShard()
	fork.addForkedCopies("restore", f.listVoters(groupID)...)
	f.appendValue(f.Nodes, groupID, "discarded")
	offset := coordinator.Offset{PartitionID: groupID, Offset: 1, LeaderEpoch: -1}
	require.NoError(t, f.commitOffset("assigned", nonMember, offset))
	fork.addForkedCopies("restore", omitNodes(f.Nodes, f.listVoters(groupID)...)...)
	return fork, offset
}

// startCommits repeats a commit of the group "assigned" through every node.
func (f *fixture) startCommits(offset coordinator.Offset) (stop func()) {
	isCommitting := true
	for _, node := range f.Nodes {
		var repeatCommit func()
		repeatCommit = func() {
			commit := &coordinator.CommitOffsets{Offsets: []coordinator.Offset{offset}}
			node.Groups.Execute(coordinator.Request{Group: "assigned", Sender: nonMember, CommitOffsets: commit}, func(_ coordinator.Response, err error) {
				switch {
				case !isCommitting:
				case err != nil:
					node.Loop.PostAfter(10*time.Millisecond, repeatCommit)
				default:
					repeatCommit()
				}
			})
		}
		node.Loop.PostAfter(100*time.Millisecond, repeatCommit)
	}
	return func() { isCommitting = false }
}

func TestForkRefusesAppendsWhileAClientUndoesTheReset(t *testing.T) {
	t.Parallel()
	fork, offset := newForkBehindOffset(t, version.Supported)
	runOnEach(fork.Nodes, (*coretest.Node).Start)
	stopCommits := fork.startCommits(offset)
	fork.Simulator.RunFor(5 * time.Second)
	require.ErrorIs(t, fork.WaitForLeader(offset.PartitionID).Append(offset.PartitionID, "early").Err, errcode.ErrUnavailable)
	fork.waitForBlocker(`consumer group "assigned": its consumers rebalanced or committed beyond the end`)

	stopCommits()
	require.Zero(t, fork.appendValue(fork.Nodes, offset.PartitionID, "new"))
	fork.requireOffsets("assigned", coordinator.Offset{PartitionID: offset.PartitionID, LeaderEpoch: -1})
}

func TestForkRefusesAnOldPositionOfAConsumerWithoutMembership(t *testing.T) {
	t.Parallel()
	fork, offset := newForkBehindOffset(t, version.Supported)
	fork.startFork()
	require.Zero(t, fork.appendValue(fork.Nodes, offset.PartitionID, "new"))
	fork.requireOffsets("assigned", coordinator.Offset{PartitionID: offset.PartitionID, LeaderEpoch: -1})
	err := fork.commitOffset("assigned", nonMember, offset)
	knownbug.ExpectFailure(t, "assigned-consumer-keeps-old-position", "An error is expected but got nil", func(t require.TestingT) {
		require.Error(t, err)
	})
}

func TestForkRefusesANegativeOffsetUntilTheReset(t *testing.T) {
	t.Parallel()
	fork, offset := newForkBehindOffset(t, version.Supported)
	runOnEach(fork.Nodes, (*coretest.Node).Start)
	isResetPending := func() bool {
		view := fork.Nodes[0].Agent.GetView()
		return view == nil || view.NeedsOffsetReset(offset.PartitionID)
	}
	// kafkajs commits -1 after OFFSET_OUT_OF_RANGE, and resolves it to the end offset at its next join.
	latest := coordinator.Offset{PartitionID: offset.PartitionID, Offset: -1, LeaderEpoch: -1}
	attemptCount := 0
	var repeatCommit func()
	repeatCommit = func() {
		if isResetPending() {
			attemptCount++
			commit := &coordinator.CommitOffsets{Offsets: []coordinator.Offset{latest}}
			fork.Nodes[0].Groups.Execute(coordinator.Request{Group: "assigned", Sender: nonMember, CommitOffsets: commit}, func(coordinator.Response, error) {
				fork.Nodes[0].Loop.PostAfter(10*time.Millisecond, repeatCommit)
			})
		}
	}
	fork.Nodes[0].Loop.PostAfter(100*time.Millisecond, repeatCommit)
	require.Zero(t, fork.appendValue(fork.Nodes, offset.PartitionID, "new"))
	require.Positive(t, attemptCount)
	fork.requireOffsets("assigned", coordinator.Offset{PartitionID: offset.PartitionID, LeaderEpoch: -1})

	fork.requireConvergence()
	require.NoError(t, fork.commitOffset("assigned", nonMember, latest))
	fork.requireOffsets("assigned", latest)
}
