package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/replica"
)

func TestProposalsDuringABatchShareTheNextOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var entryCounts []int
		filterMessages(f.followers[0], func(message *raft.Message) bool {
			if message.GroupID == f.groupID && len(message.Entries) > 0 {
				entryCounts = append(entryCounts, len(message.Entries))
			}
			return true
		})
		var last *pendingAppend
		for range 10 {
			last = f.startAppend(f.leader, "value", nil)
			f.Simulator.RunFor(10 * time.Microsecond)
		}
		require.NoError(t, f.waitForOutcome(last))
		f.WaitUntil("the follower applies every append", func() bool { return len(f.readValues(f.followers[0])) == 10 })
		require.Len(t, entryCounts, 2, "entries per message")
	})
}

func TestGroupWithoutQuorumDelaysTheNextBatchOnlyBriefly(t *testing.T) {
	t.Parallel()
	stalled, other := newGroupPair(t)
	filterMessages(stalled.leader, func(message *raft.Message) bool { return message.GroupID != stalled.groupID })
	uncommitted := stalled.startAppend(stalled.leader, "uncommitted", nil)
	stalled.Simulator.RunFor(time.Millisecond)
	next := other.startAppend(other.leader, "next", nil)
	require.True(t, other.Simulator.RunUntil(20*time.Millisecond, func() bool { return next.isDone }))
	require.NoError(t, next.Err)
	require.False(t, uncommitted.isDone)
}

func TestAppendAndReadShareOneFrameEachWay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Simulator.RunFor(time.Second)
		frameCount := 0
		for _, node := range f.Nodes {
			interceptMessages(node, func(from identity.NodeID, payload []byte) {
				frameCount++
				node.Host.HandleMessages(from, payload)
			})
		}
		pending, reads := f.startAppend(f.leader, "value", nil), []replica.Read{{GroupID: f.groupID}}
		f.leader.Host.ConfirmReads(reads, coretest.RequestTimeout, func() {})
		f.Simulator.RunFor(raft.DefaultLimits().CommitDelay)
		require.True(t, pending.isDone)
		require.NotNil(t, reads[0].Machine)
		require.Equal(t, 2*len(f.followers), frameCount)
	})
}
