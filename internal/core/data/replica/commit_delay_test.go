package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestBusyNodeAnnouncesCommitsWithTheNextAppend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const burstAppendCount, burstCount = 100, 40
		follower, emptyAppendCount := f.followers[0], 0
		interceptMessages(follower, func(from identity.NodeID, payload []byte) {
			var message raft.Message
			for reader := codec.NewReader(payload); reader.Len() > 0; {
				if raft.ReadMessage(&reader, &message); message.GroupID == f.groupID && len(message.Entries) == 0 {
					emptyAppendCount++
				}
			}
			follower.Host.HandleMessages(from, payload)
		})
		countAnnouncements := func() int {
			emptyAppendCount = 0
			for range burstCount {
				for range burstAppendCount {
					f.startAppend(f.leader, "value", nil)
				}
				f.Simulator.RunFor(60 * time.Millisecond)
			}
			return emptyAppendCount
		}
		require.Positive(t, countAnnouncements(), "the node was idle at first")
		require.Zero(t, countAnnouncements())

		f.Simulator.RunFor(500 * time.Millisecond)
		require.Equal(t, f.getStatus(f.leader).AppliedIndex, f.getStatus(follower).AppliedIndex)
	})
}
