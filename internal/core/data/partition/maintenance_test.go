package partition

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func requireWithinRetention(t *testing.T, retentionBytes, actualBytes int64) {
	t.Helper()
	require.GreaterOrEqual(t, actualBytes, retentionBytes)
	require.LessOrEqual(t, actualBytes, retentionBytes+max(retentionBytes/4, 1<<20))
}

func TestRetentionBytesBoundsRecordsAndDisk(t *testing.T) {
	for _, retentionBytes := range []int64{1, 1 << 20, 6 << 20} {
		for _, valueBytes := range []int{1000, 300_000, 1_000_000} {
			t.Run(fmt.Sprintf("retention=%d/value=%d", retentionBytes, valueBytes), func(t *testing.T) {
				replica := newTestReplica(t)
				replica.policy.RetentionBytes = retentionBytes
				for _, burstBytes := range []int{int(retentionBytes) + 3<<20, 1 << 20, 2 << 20} { // the first precedes any planned command
					replica.appendBytes(burstBytes, valueBytes)
					replica.leadFor(time.Second)
					replica.saveCheckpoint(replica.machine.TakeSnapshot())
					requireWithinRetention(t, retentionBytes, int64(len(replica.readAll())))
					requireWithinRetention(t, retentionBytes, replica.fileSystem.CountBytes(replicaDirectory))
				}
				require.Zero(t, replica.leadFor(time.Minute))
			})
		}
	}
}

func TestLoweredRetentionBytesTrimsWithinLargeSegment(t *testing.T) {
	for _, isRolled := range []bool{false, true} {
		replica := newTestReplica(t)
		replica.appendBytes(minSegmentBytes, 1000)
		replica.leadFor(time.Second)
		replica.appendBytes(10<<20, 1000)
		require.Len(t, replica.machine.TakeSnapshot().Files(), 2)
		if isRolled {
			replica.machine.log.Roll()
		}
		replica.restartAfterCheckpoint()
		replica.policy.RetentionBytes = 2 << 20
		replica.leadFor(2 * time.Second)
		requireWithinRetention(t, 2<<20, int64(len(replica.readAll())))
		require.Zero(t, replica.leadFor(time.Minute))

		replica.appendBytes(2<<20, 1000)
		replica.leadFor(time.Second)
		requireWithinRetention(t, 2<<20, replica.machine.SizeBytes())
	}
}

func TestRetentionTimeBoundsRecordAge(t *testing.T) {
	replica := newTestReplica(t)
	replica.policy.RetentionTime = 100 * time.Second
	for second := range int64(500) {
		replica.appendBytes(10, 10)
		replica.leadFor(time.Second)
		offsets := replica.machine.GetOffsets()
		require.GreaterOrEqual(t, offsets.End-offsets.Start, min(second+1, 100))
		require.LessOrEqual(t, offsets.End-offsets.Start, int64(125))
	}
}

func TestIdlePartitionExpiresByAppendTime(t *testing.T) {
	for _, timestampMillis := range []int64{-1, 0, math.MaxInt64} {
		replica := newTestReplica(t)
		replica.policy.RetentionTime = time.Minute
		batch := recordbatchtest.Batch{Records: []recordbatchtest.Record{{TimestampMillis: timestampMillis}}}.Encode()
		require.NoError(t, replica.applyBatch(batch).Err)
		replica.leadFor(time.Minute)
		require.Equal(t, Offsets{Start: 0, End: 1}, replica.machine.GetOffsets())
		replica.leadFor(time.Second)
		require.Equal(t, Offsets{Start: 1, End: 1}, replica.machine.GetOffsets())
		replica.saveCheckpoint(replica.machine.TakeSnapshot())
		require.Zero(t, replica.fileSystem.CountBytes(replicaDirectory))

		replica.losePower(nil)
		require.Zero(t, replica.leadFor(time.Minute))
		require.EqualValues(t, 1, replica.applyBatch(batch).Value)
		require.Len(t, replica.readAll(), len(batch))
	}
}

func TestLeaderWithSlowClockDoesNotShortenRetention(t *testing.T) {
	replica := newTestReplica(t)
	replica.policy.RetentionTime = time.Minute
	replica.appendBytes(10, 10)
	require.NoError(t, replica.machine.Apply(2, EncodeAppend(encodeBatch(10), time.Unix(1, 0))).Err)
	replica.leadFor(time.Minute)
	require.Equal(t, Offsets{End: 2}, replica.machine.GetOffsets())
}

func TestDefaultPolicyKeepsEverythingAndPlansNothing(t *testing.T) {
	replica := newTestReplica(t)
	replica.appendBytes(10_000, 1000)
	replica.simulator.RunFor(10_000 * time.Hour)
	require.Zero(t, replica.leadFor(time.Minute))
}

func TestCrashBetweenRetentionAndCheckpointFindsEverySegment(t *testing.T) {
	replica := newTestReplica(t)
	replica.appendBytes(3<<20, 1000)
	expected, snapshot := replica.readAll(), replica.machine.TakeSnapshot()
	replica.policy.RetentionBytes = 1
	replica.leadFor(time.Second)
	require.Positive(t, replica.machine.GetOffsets().Start)
	replica.saveCheckpoint(snapshot) // began before the retention step
	replica.leadFor(time.Minute)
	require.NoError(t, replica.fileSystem.SyncDirectory(replicaDirectory)) // would make an early unlink durable

	replica.losePower(nil)
	require.Len(t, replica.readAll(), len(expected))
}

func TestSealedPartitionRefusesAppends(t *testing.T) {
	replica := newTestReplica(t)
	replica.policy.IsDeleting = true
	require.Equal(t, 1, replica.leadFor(time.Minute))
	replica.restartAfterCheckpoint()
	require.True(t, replica.machine.IsSealed())
	require.ErrorIs(t, replica.applyBatch(encodeBatch(1)).Err, ErrSealed)
	require.Zero(t, replica.machine.GetOffsets())
}

func TestSegmentTimeBoundsTheAgeOfExpiredRecords(t *testing.T) {
	replica := newTestReplica(t)
	replica.policy.RetentionTime, replica.policy.SegmentMillis = 100*time.Second, 5000
	for second := range int64(200) {
		replica.appendBytes(10, 10)
		replica.leadFor(time.Second)
		offsets := replica.machine.GetOffsets()
		require.GreaterOrEqual(t, offsets.End-offsets.Start, min(second+1, 100))
		require.LessOrEqual(t, offsets.End-offsets.Start, int64(105))
	}
}
