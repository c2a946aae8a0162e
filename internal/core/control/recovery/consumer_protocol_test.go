package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

func TestForkLowersOffsetsAndEvictsMembersOfTheConsumerProtocol(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	f.createShard()
	sender, ahead := coordinator.Sender{MemberID: "member"}, coordinator.Offset{PartitionID: f.groupIDs[0], Offset: 3}
	join := consumergroup.Heartbeat{Client: consumergroup.Client{SessionTimeout: time.Hour, RebalanceTimeout: time.Hour}, Subscription: consumergroup.Subscription{Pattern: "ev.*"}, HasPattern: true}
	for _, groupName := range []string{"committed", "uncommitted"} {
		f.WaitUntil("the member has the partition", func() bool {
			response, err := f.executeGroupRequest(coordinator.NewConsumerHeartbeat(groupName, coordinator.Sender{MemberID: sender.MemberID}, join))
			require.NoError(t, err)
			sender.Generation = response.Heartbeat.Epoch
			return len(response.Heartbeat.Assigned) == 1
		})
	}
	require.NoError(t, f.commitOffset("committed", sender, ahead))
	fork := f.newFork()
	fork.addForkedCopies("restore", f.Nodes...)
	fork.startFork()
	require.Zero(t, fork.appendValue(fork.Nodes, ahead.PartitionID, "new"))
	fork.requireOffsets("committed", coordinator.Offset{PartitionID: ahead.PartitionID, LeaderEpoch: -1})
	for _, groupName := range []string{"committed", "uncommitted"} {
		require.ErrorIs(t, fork.commitOffset(groupName, sender, ahead), coordinator.ErrUnknownMember)
	}
}
