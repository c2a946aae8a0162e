package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// tryConfirmRead confirms read on f.leader as an I/O loop does, without the fallback to ConfirmReads.
func (f *fixture) tryConfirmRead(read *replica.Read) (isDone bool) {
	reads := []replica.Read{*read}
	isDone, wait := f.leader.Host.TryConfirmReads(reads)
	if wait != nil {
		hasWaited := false
		f.leader.Host.AwaitProbes(wait, func() { hasWaited = true })
		f.WaitUntil("the wait for probes ends", func() bool { return hasWaited })
		isDone, _ = f.leader.Host.TryConfirmReads(reads)
	}
	*read = reads[0]
	return isDone
}

func TestSharedReadNeedsProbesAfterItsArrival(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.leader.Append(f.groupID, "committed").Err)
		dropMessages(f.followers[0])
		f.followers[1].Kill()
		f.Simulator.RunFor(time.Second) // the loss of a link changes the quorum
		for _, isUrgent := range []bool{false, true} {
			isDone, wait := f.leader.Host.TryConfirmReads([]replica.Read{{GroupID: f.groupID}})
			require.False(t, isDone)
			require.NotNil(t, wait)
			read := replica.Read{GroupID: f.groupID, IsUrgent: isUrgent}
			require.True(t, f.tryConfirmRead(&read))
			require.Equal(t, f.leader.ConfirmRead(f.groupID), read)
		}
		dropMessages(f.followers[2])
		require.False(t, f.tryConfirmRead(&replica.Read{GroupID: f.groupID}))
	})
}

func TestSharedReadEndsItsWaitWhenDigestsDiffer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		filterMessages(f.leader, func(message *raft.Message) bool {
			message.Digest++
			return true
		})
		startTime := f.Simulator.Now()
		require.False(t, f.tryConfirmRead(&replica.Read{GroupID: f.groupID}))
		require.Less(t, f.Simulator.Now().Sub(startTime), replica.MaxProbeWaitTime)
	})
}

func TestSharedReadLeavesFollowersAndUnknownGroupsToTheLoop(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, read := range []replica.Read{{GroupID: f.groupID}, {GroupID: f.groupID + 1000}} {
			isDone, wait := f.followers[0].Host.TryConfirmReads([]replica.Read{read})
			require.False(t, isDone)
			require.Nil(t, wait)
		}
	})
}

func TestAppendConfirmsSharedLongPoll(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		endOffset := f.getStatus(f.leader).Machine.(*partition.Machine).GetEndOffset()
		reads := []replica.Read{{GroupID: f.groupID, IsLongPoll: true, Offset: endOffset}}
		isDone, _ := f.leader.Host.TryConfirmReads(reads)
		require.True(t, isDone)
		require.NotZero(t, reads[0].PendingRound)
		isNotified := false
		defer f.leader.Host.Watch(reads, func() { isNotified = true }).Stop()

		require.NoError(t, f.leader.Append(f.groupID, "committed").Err)
		require.True(t, isNotified)
		isDone, _ = f.leader.Host.TryConfirmReads(reads)
		require.True(t, isDone)
		require.Zero(t, reads[0].PendingRound)
	})
}

func TestSharedReadEndsItsWaitWhenItsLeadershipEnds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, wait := f.leader.Host.TryConfirmReads([]replica.Read{{GroupID: f.groupID}})
		require.NotNil(t, wait)
		f.leader.HandOverLeadership()
		hasWaited := false
		f.leader.Host.AwaitProbes(wait, func() { hasWaited = true })
		require.Less(t, f.WaitUntil("the wait for probes ends", func() bool { return hasWaited }), replica.MaxProbeWaitTime/2)
	})
}
