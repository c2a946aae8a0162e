package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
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
		require.False(t, f.tryConfirmRead(&replica.Read{GroupID: f.groupID}))
		require.Error(t, f.leader.ConfirmRead(f.groupID).Err)
		require.GreaterOrEqual(t, responseCount, len(f.followers))
	})
}

// Two old disks have forgotten the new term, so they follow the deposed leader again and
// their digests match. Only their append responses, which are lost, say that they are recovering.
func TestProbesOfRestoredFollowersConfirmNoRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		backups := map[*coretest.Node]*vfstest.Backup{}
		for _, node := range f.followers {
			backups[node] = node.FS.Backup(coretest.DataDirectory)
		}
		deposedTerm, successor := f.getStatus(f.leader).Leader.Term, f.deposeLeader()
		require.NoError(t, successor.Append(f.groupID, "committed").Err)
		for _, node := range f.Nodes {
			filterMessages(node, func(message *raft.Message) bool { return message.GroupID != f.groupID })
		}
		restored := slices.DeleteFunc(slices.Clone(f.followers), func(node *coretest.Node) bool { return node == successor })[:2]
		for _, node := range restored {
			node.Kill()
			node.FS.Restore(backups[node])
			node.Start()
			filterMessages(node, func(message *raft.Message) bool { return message.GroupID != f.groupID || message.Term == deposedTerm })
		}
		for _, node := range restored {
			f.WaitUntil("the old disk follows the deposed leader", func() bool { return f.getStatus(node).Leader == f.getStatus(f.leader).Leader })
		}
		require.True(t, f.getStatus(f.leader).IsServing)
		require.False(t, f.tryConfirmRead(&replica.Read{GroupID: f.groupID}))
		require.Error(t, f.leader.ConfirmRead(f.groupID).Err)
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
				f.Simulator.RunFor(timeout) // every peer confirms that round
				filterMessages(f.leader, func(message *raft.Message) bool {
					makeStale(message)
					return message.Kind == raft.MessageReadProbeResponse
				})
				require.False(t, f.tryConfirmRead(&replica.Read{GroupID: f.groupID}))
				reads, isDone := []replica.Read{{GroupID: f.groupID}}, false
				f.leader.Host.ConfirmReads(reads, timeout, func() { isDone = true })
				elapsed := f.WaitUntil("the read times out", func() bool { return isDone })
				require.InDelta(t, timeout, elapsed, float64(10*time.Millisecond))
				require.ErrorIs(t, reads[0].Err, errcode.ErrUnavailable)
			})
		})
	}
}
