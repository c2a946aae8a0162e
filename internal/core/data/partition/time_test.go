package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAppendWithoutTimeAgesFromNextCommandWithTime(t *testing.T) {
	replica := newTestReplica(t)
	replica.policy.RetentionTime = time.Minute
	replica.requireOffset(0, encodeBatch(1))
	replica.simulator.RunFor(2 * producerIdleTimeout)
	retried := encodeIdempotentBatch(7, 0, 0, 1)
	for _, batch := range [][]byte{retried, encodeIdempotentBatch(8, 0, 0, 1), encodeBatch(minSegmentBytes), encodeBatch(minSegmentBytes)} {
		require.NoError(t, replica.machine.Apply(1, EncodeAppend(batch, time.Time{})).Err)
	}
	replica.restartAfterCheckpoint()
	snapshot := replica.machine.TakeSnapshot()

	replica.leadFor(time.Minute)
	require.Equal(t, Offsets{Start: 0, End: 5}, replica.machine.GetOffsets())
	replica.requireOffset(1, retried)
	require.Equal(t, replica.checkpointState, snapshot.State())

	replica.leadFor(2 * time.Second)
	require.Equal(t, Offsets{Start: 5, End: 5}, replica.machine.GetOffsets())
	replica.simulator.RunFor(producerIdleTimeout)
	replica.leadFor(time.Second)
	require.Empty(t, replica.machine.producers.slotsByID)
}

func TestLeaderWithoutTimeDeletesOnlyBySize(t *testing.T) {
	replica := newTestReplica(t)
	replica.policy.RetentionTime = time.Second
	require.NoError(t, replica.machine.Apply(1, EncodeAppend(encodeBatch(1), time.Time{})).Err)
	require.Empty(t, planCommands(replica.machine, time.Time{}))

	replica.appendBytes(4<<20, 1<<10)
	replica.policy.RetentionBytes = 1 << 20
	deletion, _ := replica.machine.PlanDeletion(time.Time{})
	require.NoError(t, replica.machine.Apply(1, deletion).Err)
	require.Positive(t, replica.machine.GetOffsets().Start)
}

func TestLateBatchAgesFromItsCommit(t *testing.T) {
	for _, isReplicated := range []bool{false, true} {
		replica := newTestReplica(t)
		replica.policy = Policy{RetentionTime: 20 * time.Second, ReplicatesLateCommits: isReplicated}
		command := EncodeAppend(encodeBatch(minSegmentBytes), replica.simulator.Now())
		replica.leadFor(25 * time.Second)
		replica.machine.ObserveReplayEnd()
		for range 3 {
			require.NoError(t, replica.machine.Apply(1, command).Err)
		}
		replica.leadFor(5 * time.Second)
		if isReplicated {
			replica.restartAfterCheckpoint()
		}
		replica.leadFor(15 * time.Second)
		require.Equal(t, Offsets{Start: 0, End: 3}, replica.machine.GetOffsets())
		replica.leadFor(2 * time.Second)
		require.Equal(t, Offsets{Start: 3, End: 3}, replica.machine.GetOffsets())
	}
}

func TestReplayDoesNotExtendRetention(t *testing.T) {
	replica := newTestReplica(t)
	replica.policy = Policy{RetentionTime: time.Minute, ReplicatesLateCommits: true}
	command := EncodeAppend(encodeBatch(1), replica.simulator.Now())
	replica.simulator.RunFor(50 * time.Second)
	replica.losePower(nil)
	replica.leadFor(5 * time.Second)
	require.NoError(t, replica.machine.Apply(1, command).Err)
	replica.machine.ObserveReplayEnd()
	replica.leadFor(6 * time.Second)
	require.Equal(t, Offsets{Start: 1, End: 1}, replica.machine.GetOffsets())
}
