package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// FuzzRequest sends any request for a stable group through the forwarding protocol and the
// shard's leader. It is answered once, and another group of the shard keeps its offset.
func FuzzRequest(f *testing.F) {
	sender, offsets := coordinator.Sender{MemberID: "a", Generation: 1}, []coordinator.Offset{{PartitionID: partitionID, Metadata: "m"}}
	for _, request := range []coordinator.Request{
		newJoin("a"),
		newJoin("c"),
		{Sender: sender, Sync: &coordinator.Sync{}},
		{Sender: sender, Heartbeat: &coordinator.Heartbeat{}},
		{Sender: sender, Leave: &coordinator.Leave{}},
		{Sender: sender, ViewVersion: 1, CommitOffsets: &coordinator.CommitOffsets{Offsets: offsets}},
		{FetchOffsets: &coordinator.FetchOffsets{}},
		{DeleteOffsets: &coordinator.DeleteOffsets{PartitionIDs: []identity.GroupID{partitionID}}},
		{MaxResponseBytes: 1, Describe: &coordinator.Describe{}},
		{Delete: &coordinator.Delete{}},
		{List: &coordinator.List{ShardID: 2}},
	} {
		f.Add(codec.Marshal(request))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := codec.Unmarshal[coordinator.Request](encoded)
		if err != nil {
			return
		}
		target := newFixture(t, 1, 1)
		target.formGroup()
		other := *target
		other.groupName = "other"
		other.requireResponse(coordinator.Request{
			Sender: coordinator.Sender{Generation: coordinator.NoGeneration}, CommitOffsets: &coordinator.CommitOffsets{Offsets: offsets},
		})
		responseCount := 0
		request.Group = target.groupName
		target.Nodes[0].Groups.Execute(request, func(coordinator.Response, error) { responseCount++ })
		target.Simulator.RunFor(rebalanceTimeout)
		require.Equal(t, 1, responseCount)
		fetch := coordinator.FetchOffsets{PartitionIDs: []identity.GroupID{partitionID}}
		require.Equal(t, offsets, other.requireResponse(coordinator.Request{FetchOffsets: &fetch}).Offsets)
	})
}
