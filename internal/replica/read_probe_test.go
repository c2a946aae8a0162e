package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/codec"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/errcode"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/replica"
)

// filterMessages delivers the messages for which isDelivered, which may edit them, holds.
func filterMessages(node *coretest.Node, isDelivered func(*raft.Message) bool) {
	interceptMessages(node, func(from identity.NodeID, payload []byte) {
		for reader := codec.NewReader(payload); reader.Len() > 0; {
			var message raft.Message
			if raft.ReadMessage(&reader, &message); isDelivered(&message) {
				var encoded codec.Gather
				raft.AppendMessage(&encoded, &message)
				node.Host.HandleMessages(from, encoded.Tail)
			}
		}
	})
}

func TestProbesConfirmReadWithoutGroupRound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		dropMessages(f.followers[0])
		f.followers[1].Kill()
		expectedCount := f.leader.Host.GetStats().ReadRoundCount
		require.NoError(t, f.leader.ConfirmRead(f.groupID).Err)
		require.Equal(t, expectedCount, f.leader.Host.GetStats().ReadRoundCount)
	})
}

func TestReadFallsBackToGroupRoundWhenDigestsDiffer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		filterMessages(f.leader, func(message *raft.Message) bool {
			message.Digest++
			return true
		})
		previousCount := f.leader.Host.GetStats().ReadRoundCount
		require.NoError(t, f.leader.ConfirmRead(f.groupID).Err)
		require.Greater(t, f.leader.Host.GetStats().ReadRoundCount, previousCount)
	})
}

func TestProbesOfDeposedLeaderConfirmNoRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.deposeLeader().Append(f.groupID, "committed").Err)
		responseCount := 0
		for _, node := range f.Nodes {
			filterMessages(node, func(message *raft.Message) bool {
				if node == f.leader && message.Kind == raft.MessageReadProbeResponse {
					responseCount++
				}
				return message.GroupID != f.groupID
			})
		}
		require.True(t, f.getStatus(f.leader).IsServing)
		require.Error(t, f.leader.ConfirmRead(f.groupID).Err)
		require.GreaterOrEqual(t, responseCount, len(f.followers))
	})
}

func TestStaleProbeResponsesConfirmNoRead(t *testing.T) {
	for name, makeStale := range map[string]func(*raft.Message){
		"earlier round":             func(message *raft.Message) { message.ReadRound = 1 },
		"earlier leader process":    func(message *raft.Message) { message.ToBootID++ },
		"earlier responder process": func(message *raft.Message) { message.FromBootID++ },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				const timeout = 100 * time.Millisecond
				require.NoError(t, f.leader.ConfirmRead(f.groupID).Err)
				filterMessages(f.leader, func(message *raft.Message) bool {
					makeStale(message)
					return message.Kind == raft.MessageReadProbeResponse
				})
				reads, isDone := []replica.Read{{GroupID: f.groupID}}, false
				f.leader.Host.ConfirmReads(reads, timeout, func() { isDone = true })
				elapsed := f.WaitUntil("the read times out", func() bool { return isDone })
				require.InDelta(t, timeout, elapsed, float64(10*time.Millisecond))
				require.ErrorIs(t, reads[0].Err, errcode.ErrUnavailable)
			})
		})
	}
}
