package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/idleread"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// newIdleSet has the groups that f.leader leads, of which f.groupID is the last and so represents none.
func (f *fixture) newIdleSet(t *testing.T) (set *idleread.Set[identity.GroupID], confirm func() map[identity.GroupID]bool) {
	groupIDs := f.CreateTopic("idle", 20, metadata.TopicSettings{ReplicaCount: len(f.Nodes)}).Groups
	f.WaitUntilBalanced()
	require.Same(t, f.leader, f.WaitForLeader(f.groupID))
	set, memberCount := idleread.NewSet[identity.GroupID](f.leader.Host, func() {}), 0
	for _, groupID := range append(groupIDs, f.groupID) {
		if read := f.leader.ConfirmRead(groupID); read.Err == nil {
			set.Add(&idleread.Member[identity.GroupID]{Read: read, Value: groupID})
			memberCount++
		}
	}
	require.Greater(t, memberCount, 2)
	// confirm returns whether each changed member is confirmed.
	return set, func() map[identity.GroupID]bool {
		_, err := coretest.Await(f.leader, func(done func(struct{}, error)) {
			set.Confirm(coretest.RequestTimeout, false, func() { done(struct{}{}, nil) })
		})
		require.NoError(t, err)
		isConfirmed := map[identity.GroupID]bool{}
		for _, member := range set.TakeChanged() {
			isConfirmed[member.Value] = member.IsConfirmed()
			set.Remove(member)
		}
		return isConfirmed
	}
}

func TestIdleSetReportsOnlyTheGroupWithAnAppend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, confirm := f.newIdleSet(t)
		require.Empty(t, confirm())
		require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		require.Equal(t, map[identity.GroupID]bool{f.groupID: true}, confirm())
		require.Empty(t, confirm())
	})
}

// The representative still confirms its own read, which proves nothing about a group that may have a new leader.
func TestIdleSetLosesItsGroupsWhileDigestsDiffer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, confirm := f.newIdleSet(t)
		filterMessages(f.leader, func(message *raft.Message) bool {
			if message.Kind == raft.MessageReadProbeResponse {
				message.Digest++
			}
			return message.GroupID != f.groupID
		})
		isConfirmed, isReported := confirm()[f.groupID]
		require.True(t, isReported)
		require.False(t, isConfirmed)
	})
}

func TestIdleSetLosesGroupsWhoseFollowerRestarts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		set, confirm := f.newIdleSet(t)
		f.followers[0].Kill()
		f.followers[0].Start()
		f.WaitUntil("the set has changed", set.HasChanged)
		f.WaitUntilHealthy()
		isConfirmed, isReported := confirm()[f.groupID]
		require.True(t, isReported)
		require.False(t, isConfirmed)
	})
}
