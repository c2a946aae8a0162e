package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	largeValueBytes = 1_000_000
	// windowValueCount large values fill the window.
	windowValueCount = 5
)

// newGroupPair returns two partitions with the same leader.
func newGroupPair(t *testing.T) (first, second *fixture) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: func(config *core.Config) {
		// A follower above its WAL budget would drop entries, and retransmissions would decide the order.
		config.WALFileBytes, config.WALBudgetBytes = 1<<20, 64<<20
	}})
	topic := cluster.CreateTopic("events", 9, metadata.TopicSettings{ReplicaCount: 3})
	cluster.WaitUntilBalanced()
	var groups []*fixture
	for _, groupID := range topic.Groups {
		if leader := cluster.WaitForLeader(groupID); leader == cluster.Nodes[0] {
			groups = append(groups, &fixture{Cluster: cluster, groupID: groupID, leader: leader})
		}
	}
	return groups[0], groups[1]
}

func (f *fixture) startLargeAppends(count int) (appends []*pendingAppend) {
	for range count {
		appends = append(appends, f.startAppend(f.leader, strings.Repeat("v", largeValueBytes), nil))
	}
	return appends
}

func TestWindowAdmitsGroupsInTurn(t *testing.T) {
	t.Parallel()
	busy, other := newGroupPair(t)
	backlog := busy.startLargeAppends(3 * windowValueCount)
	late := other.startLargeAppends(1)[0]
	require.True(t, other.Simulator.RunUntil(time.Second, func() bool { return late.isDone }))
	require.NoError(t, late.Err)
	require.False(t, backlog[windowValueCount].isDone)
	for index, pending := range backlog {
		require.NoError(t, busy.waitForOutcome(pending))
		require.EqualValues(t, index, pending.Result.Value)
	}
}

func TestGroupWithoutQuorumDelaysOnlyLargeProposalsForOneEpoch(t *testing.T) {
	t.Parallel()
	stalled, other := newGroupPair(t)
	filterMessages(stalled.leader, func(message *raft.Message) bool { return message.GroupID != stalled.groupID })
	uncommitted := stalled.startLargeAppends(windowValueCount)
	small, large := other.startAppend(other.leader, "small", nil), other.startLargeAppends(1)[0]

	require.NoError(t, other.waitForOutcome(small))
	status := other.getStatus(other.leader)
	require.Equal(t, status.AppliedIndex, status.LastPosition.Index, "the large proposal is in the log")
	delay := other.WaitUntil("the large proposal has an outcome", func() bool { return large.isDone })
	require.NoError(t, large.Err)
	require.Less(t, delay, 1100*time.Millisecond)
	require.False(t, uncommitted[0].isDone)
}
