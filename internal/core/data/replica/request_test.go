package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestFollowerRefusesRequestsAndNamesTheLeader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expected := f.getStatus(f.leader).Leader
		proposal := f.followers[0].Append(f.groupID, "refused")
		require.ErrorIs(t, proposal.Err, errcode.ErrNotLeader)
		require.Equal(t, expected, proposal.Leader)
		read := f.followers[0].ConfirmRead(f.groupID)
		require.ErrorIs(t, read.Err, errcode.ErrNotLeader)
		require.Equal(t, expected, read.Leader)

		require.ErrorIs(t, f.leader.Append(f.groupID+1, "no such group").Err, errcode.ErrNotLeader)
		require.ErrorIs(t, f.leader.ConfirmRead(f.groupID+1).Err, errcode.ErrNotLeader)
	})
}

func TestProposalIsNotAcknowledgedByAnotherLeadersEntryAtItsIndex(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		newLeader := f.deposeLeader()
		first, second := f.startAppend(f.leader, "lost 1", nil), f.startAppend(f.leader, "lost 2", nil)
		require.NoError(t, newLeader.Append(f.groupID, "committed").Err)
		require.False(t, first.isDone)
		for _, node := range f.Nodes {
			restoreMessages(node)
		}
		require.ErrorIs(t, f.waitForOutcome(first), errcode.ErrNotLeader)
		require.ErrorIs(t, f.waitForOutcome(second), errcode.ErrNotLeader)
		require.Equal(t, newLeader.Agent.GetNodeID(), second.Leader.NodeID)
		require.Equal(t, []string{"committed"}, f.readValues(f.leader))
	})
}

func TestDeposedLeaderConfirmsNoRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.leader.ConfirmRead(f.groupID).Err)
		require.NoError(t, f.deposeLeader().Append(f.groupID, "committed").Err)
		require.True(t, f.getStatus(f.leader).IsServing)
		require.Error(t, f.leader.ConfirmRead(f.groupID).Err)
	})
}

func TestAppendedProposalThatTimesOutHasUnknownOutcome(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const timeout = 100 * time.Millisecond
		dropMessages(f.leader)
		proposal, isDone := f.NewAppend(f.groupID, recordbatchtest.EncodeValues("late")), false
		f.leader.Host.Propose([]*replica.Proposal{proposal}, timeout, func() { isDone = true })
		elapsed := f.WaitUntil("the proposal times out", func() bool { return isDone })
		require.InDelta(t, timeout, elapsed, float64(10*time.Millisecond))
		require.ErrorIs(t, proposal.Err, errcode.ErrUnknownOutcome)

		restoreMessages(f.leader)
		require.ErrorIs(t, f.waitForOutcome(f.startAppend(f.leader, "pipelined", proposal)), errcode.ErrUnavailable)
		require.NoError(t, f.leader.Append(f.groupID, "next").Err)
		require.Equal(t, []string{"late", "next"}, f.readValues(f.leader))
	})
}

func TestGroupWithoutQuorumHoldsRequestsOnlyBriefly(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.leader.Kill()
		f.followers[0].Kill()
		f.followers[1].Kill()
		f.Simulator.RunFor(50 * time.Millisecond)
		measureRefusal := func() time.Duration {
			startTime := f.Simulator.Now()
			require.ErrorIs(t, f.followers[2].Append(f.groupID, "refused").Err, errcode.ErrNotLeader)
			return f.Simulator.Now().Sub(startTime)
		}
		require.InDelta(t, 350*time.Millisecond, measureRefusal(), float64(50*time.Millisecond))
		require.Less(t, measureRefusal(), time.Millisecond)
	})
}

func TestWatchReportsAppendsAndLostLeadership(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reads := []replica.Read{f.leader.ConfirmRead(f.groupID)}
		var notifyCount, stoppedNotifyCount, lateNotifyCount int
		watch := f.leader.Host.Watch(reads, func() { notifyCount++ })
		f.leader.Host.Watch(reads, func() { stoppedNotifyCount++ }).Stop()
		f.Simulator.RunFor(time.Second)
		require.Zero(t, notifyCount)

		require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		require.Equal(t, 1, notifyCount)
		require.False(t, watch.HasLostLeadership())
		f.leader.Host.Watch(reads, func() { lateNotifyCount++ }).Stop()
		require.Equal(t, 1, lateNotifyCount, "an append between the read and the watch")

		f.leader.HandOverLeadership()
		require.Equal(t, 2, notifyCount)
		require.True(t, watch.HasLostLeadership())
		require.Zero(t, stoppedNotifyCount)
	})
}

func TestTimeoutOfOneRequestLeavesOthersWaiting(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const shortTimeout = 100 * time.Millisecond
		dropMessages(f.leader)
		doneCount := 0
		countDone := func() { doneCount++ }
		shortReads, longReads := []replica.Read{{GroupID: f.groupID}}, []replica.Read{{GroupID: f.groupID}}
		shortAppend := f.NewAppend(f.groupID, recordbatchtest.EncodeValues("short"))
		longAppend := f.startAppend(f.leader, "long", nil)
		f.leader.Host.ConfirmReads(longReads, coretest.RequestTimeout, countDone)
		f.leader.Host.ConfirmReads(shortReads, shortTimeout, countDone)
		f.leader.Host.Propose([]*replica.Proposal{shortAppend}, shortTimeout, countDone)
		f.WaitUntil("the short timeouts pass", func() bool { return doneCount >= 2 })
		require.ErrorIs(t, shortReads[0].Err, errcode.ErrUnavailable)
		require.ErrorIs(t, shortAppend.Err, errcode.ErrUnknownOutcome)

		restoreMessages(f.leader)
		require.NoError(t, f.waitForOutcome(longAppend))
		f.WaitUntil("the long read ends", func() bool { return doneCount == 3 })
		require.NoError(t, longReads[0].Err)
	})
}

// The followers receive the end of the log shortly before the transfer's deadline.
func TestSlowLeaderTransferFailsNoProposal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		delayLeader := func(delay time.Duration) {
			for _, follower := range f.followers {
				f.Fabric.SetDelay(f.leader.HostName, follower.HostName, delay)
			}
		}
		delay := raft.DefaultLimits().TransferTimeout * 9 / 10
		delayLeader(delay)
		f.leader.Host.HandOverLeadership(func() {})
		first := f.startAppend(f.leader, "first", nil)
		f.Simulator.RunFor(delay - 10*time.Millisecond)
		appended := f.startAppend(f.leader, "appended", nil)
		require.True(t, f.Simulator.RunUntil(time.Second, func() bool { return f.getStatus(f.leader).IsTransferring }))
		held := f.startAppend(f.leader, "held", nil)
		delayLeader(0)

		require.NoError(t, f.waitForOutcome(first))
		require.NoError(t, f.waitForOutcome(appended))
		require.ErrorIs(t, f.waitForOutcome(held), errcode.ErrNotLeader)
		require.Equal(t, f.getStatus(f.waitForNewLeader()).Leader, held.Leader)
	})
}

func TestProposalTimesTellTheLeadersSyncFromItsFollowers(t *testing.T) {
	f := newFixture(t, 1, 3)
	f.leader.DelayQueues(10*time.Millisecond, "wal-writer")
	f.leader.SetDelay(30 * time.Millisecond)
	var appends []*pendingAppend
	for range 5 { // several syncs end before the first commit
		appends = append(appends, f.startAppend(f.leader, "value", nil))
		f.Simulator.RunFor(15 * time.Millisecond)
	}
	for _, pending := range appends {
		require.NoError(t, f.waitForOutcome(pending))
		times := pending.Times
		require.InDelta(t, 10, times.DurableAt.Sub(times.AdmittedAt).Milliseconds(), 5)
		require.InDelta(t, 60, times.CommittedAt.Sub(times.AdmittedAt).Milliseconds(), 5)
	}

	f.leader.DelayQueues(200*time.Millisecond, "wal-writer")
	pending := f.startAppend(f.leader, "value", nil)
	require.NoError(t, f.waitForOutcome(pending))
	require.Equal(t, pending.Times.CommittedAt, pending.Times.DurableAt, "the followers are a quorum")
}
