package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestHandoverCommitsAppendedProposalsAndRedirectsLaterOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		early := f.startAppend(f.leader, "early", nil)
		f.leader.Host.HandOverLeadership(func() {})
		require.True(t, f.Simulator.RunUntil(time.Second, func() bool { return f.getStatus(f.leader).IsTransferring }))
		late := f.startAppend(f.leader, "late", nil)

		require.NoError(t, f.waitForOutcome(early))
		require.ErrorIs(t, f.waitForOutcome(late), errcode.ErrNotLeader)
		newLeader := f.waitForNewLeader()
		require.Equal(t, f.getStatus(newLeader).Leader, late.Leader)
		require.Equal(t, []string{"early"}, f.readValues(newLeader))

		// The stopping node is still the preferred leader, and must not get the group back.
		f.Simulator.RunFor(10 * time.Second)
		require.Equal(t, late.Leader, f.getStatus(newLeader).Leader)
	})
}

func TestHandoverEndsWhenEveryNodeIsStopping(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		finishedCount := 0
		for _, node := range f.Nodes {
			node.Host.HandOverLeadership(func() { finishedCount++ })
		}
		elapsed := f.WaitUntil("every handover ends", func() bool { return finishedCount == len(f.Nodes) })
		require.Less(t, elapsed, 100*time.Millisecond)
	})
}

func TestNoPeerRemainsOnlyWhenAllAreStoppingOrDown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		isNotified := false
		f.leader.Host.NotifyNoPeerRemains(func() { isNotified = true })
		for _, follower := range f.followers[1:] {
			follower.Kill()
		}
		f.Simulator.RunFor(2 * time.Second)
		require.False(t, isNotified)

		f.followers[0].Host.HandOverLeadership(func() {})
		require.Less(t, f.WaitUntil("no peer remains", func() bool { return isNotified }), 100*time.Millisecond)
	})
}

func TestLeadershipReturnsToRestartedPreferredLeader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.leader.Kill()
		require.NoError(t, f.waitForNewLeader().Append(f.groupID, "value").Err)
		f.leader.Start()
		elapsed := f.WaitUntil("the preferred leader leads", func() bool { return f.FindLeader(f.groupID) == f.leader })
		require.Less(t, elapsed, 3*time.Second)
		require.Equal(t, []string{"value"}, f.readValues(f.leader))
	})
}

func TestRebuiltNodeReceivesALeaderAtOnceEvenIfAllLeadersAreNew(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		cluster := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 4})
		cluster.CreateTopic("events", 8, metadata.TopicSettings{ReplicaCount: 3})
		node := cluster.Nodes[3]
		cluster.RemoveNode(node.Agent.GetNodeID())
		node.Kill()
		node.Wipe()
		node.Start()
		elapsed := cluster.WaitUntil("the rebuilt node leads", func() bool { return node.Host.GetStats().LeaderCount > 0 })
		require.Less(t, elapsed, 500*time.Millisecond)
	})
}

func TestIdleFollowersElectWhenALiveNodeStopsLeading(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The replica vanishes without a message, while its node keeps sending heartbeats.
		f.leader.Host.Reconcile(f.leader.Agent.GetNodeID(), nil, func(identity.ReplicaID) bool { return false })
		expectedLossCount, startTime := f.leader.Transport.GetStats().LinkLossCount, f.Simulator.Now()
		f.leader.Agent.Close()
		f.waitForNewLeader()
		require.Less(t, f.Simulator.Now().Sub(startTime), time.Second)
		require.Equal(t, expectedLossCount, f.leader.Transport.GetStats().LinkLossCount)
	})
}

func TestIdleFollowersElectAfterTheirLeaderStepsDownByCheckQuorum(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The followers receive the heartbeats of the leader's node, but none of its Raft messages.
		f.dropLeaderMessages()
		expectedLossCount := f.leader.Transport.GetStats().LinkLossCount
		f.startAppend(f.leader, "unanswered", nil)
		f.WaitUntil("the leader steps down", func() bool { return !f.getStatus(f.leader).IsServing })
		startTime := f.Simulator.Now()
		f.waitForNewLeader()
		require.Less(t, f.Simulator.Now().Sub(startTime), time.Second)
		require.Equal(t, expectedLossCount, f.leader.Transport.GetStats().LinkLossCount)
	})
}

func TestIdleGroupsSendNoMessagesAndKeepNoEntries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		require.Positive(t, f.leader.Host.GetStats().LogBytes)
		f.Simulator.RunFor(time.Second)
		for _, node := range f.Nodes {
			interceptMessages(node, func(from identity.NodeID, _ []byte) { t.Errorf("node %d sent a Raft message", from) })
		}
		f.Simulator.RunFor(15 * time.Second)
		for _, node := range f.Nodes {
			require.Zero(t, node.Host.GetStats().LogBytes)
		}
	})
}

func TestLeadershipStopsReturningToAPreferredLeaderThatCrashes(t *testing.T) {
	// With a leadingTime of 0, no follower learns that the node has won its election.
	for _, leadingTime := range []time.Duration{0, 2 * time.Second} {
		t.Run(leadingTime.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				isLeading := func() bool { return f.getStatus(f.leader).Leader.NodeID == f.leader.Agent.GetNodeID() }
				crashCount, wasDegraded, deadline := 0, false, f.Simulator.Now().Add(2*time.Minute)
				for f.Simulator.RunUntil(deadline.Sub(f.Simulator.Now()), isLeading) {
					if leadingTime > 0 {
						f.Simulator.RunFor(leadingTime)
					}
					f.leader.Kill()
					crashCount++
					newLeader := f.waitForNewLeader()
					f.leader.Start()
					f.Simulator.RunFor(500 * time.Millisecond)
					wasDegraded = wasDegraded || f.getStatus(newLeader).IsPreferredLeaderDegraded
				}
				require.LessOrEqual(t, crashCount, 12)
				require.True(t, wasDegraded, "the group counts as balanced during a backoff")
				require.True(t, f.Simulator.RunUntil(4*time.Minute, isLeading), "the backoff ends")
			})
		})
	}
}

func TestPlannedRestartsDoNotDelayThePreferredLeader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 5 {
			f.leader.Host.HandOverLeadership(func() {})
			f.Simulator.RunFor(100 * time.Millisecond)
			f.leader.Kill()
			f.leader.Start()
			elapsed := f.WaitUntil("the preferred leader leads", func() bool { return f.FindLeader(f.groupID) == f.leader })
			require.Less(t, elapsed, 5*time.Second)
		}
	})
}
