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
	require.Nil(t, replica.machine.PlanCommand(time.Time{}))

	replica.appendBytes(4<<20, 1<<10)
	replica.policy.RetentionBytes = 1 << 20
	require.NoError(t, replica.machine.Apply(1, replica.machine.PlanCommand(time.Time{})).Err)
	require.Positive(t, replica.machine.GetOffsets().Start)
}
