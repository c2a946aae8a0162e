package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// FuzzReadProbe checks that no probe or response confirms a read that starts after it
// arrives, or blocks later reads. Its seeds are the responses of the same simulation, so
// they have the right BootIDs and digest.
func FuzzReadProbe(f *testing.F) {
	start := func(t testing.TB) *fixture { return newFixture(t, 1, 2) }
	recorded := start(f)
	filterMessages(recorded.leader, func(message *raft.Message) bool {
		for _, round := range []uint64{message.ReadRound, message.ReadRound + 1, 1 << 63} {
			var encoded codec.Gather
			seed := *message
			seed.ReadRound = round
			raft.AppendMessage(&encoded, &seed)
			f.Add(encoded.Tail)
		}
		return true
	})
	require.NoError(f, recorded.leader.ConfirmRead(recorded.groupID).Err)

	f.Fuzz(func(t *testing.T, payload []byte) {
		for reader := codec.NewReader(payload); reader.Len() > 0; {
			var message raft.Message
			if raft.ReadMessage(&reader, &message); message.Kind != raft.MessageReadProbe && message.Kind != raft.MessageReadProbeResponse {
				return // raft.FuzzStep covers the other kinds
			}
		}
		cluster := start(t)
		leader, follower := cluster.leader, cluster.followers[0]
		require.NoError(t, leader.ConfirmRead(cluster.groupID).Err)
		leader.Host.HandleMessages(follower.Agent.GetNodeID(), payload)
		dropMessages(follower)
		require.Error(t, leader.ConfirmRead(cluster.groupID).Err)
		restoreMessages(follower)
		require.NoError(t, cluster.WaitForLeader(cluster.groupID).ConfirmRead(cluster.groupID).Err)
	})
}
