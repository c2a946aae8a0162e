package partition

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func encodeIdempotentBatch(id int64, epoch int16, sequence int32, recordCount int) []byte {
	return recordbatchtest.Batch{
		Records:  make([]recordbatchtest.Record, recordCount),
		Producer: &recordbatchtest.Producer{ID: id, Epoch: epoch, Sequence: sequence},
	}.Encode()
}

func (r *testReplica) requireOffset(expected int, batch []byte) {
	r.t.Helper()
	require.Equal(r.t, statemachine.Result{Value: uint64(expected)}, r.applyBatch(batch))
}

func (r *testReplica) requireRefusal(expected error, batch []byte) {
	r.t.Helper()
	offsets := r.machine.GetOffsets()
	require.ErrorIs(r.t, r.applyBatch(batch).Err, expected)
	require.Equal(r.t, offsets, r.machine.GetOffsets())
}

func TestLastFiveBatchesAreDeduplicated(t *testing.T) {
	replica := newTestReplica(t)
	for index := range 6 {
		replica.requireOffset(2*index, encodeIdempotentBatch(7, 0, int32(2*index), 2))
	}
	replica.restartAfterCheckpoint()
	for index := 1; index < 6; index++ {
		replica.requireOffset(2*index, encodeIdempotentBatch(7, 0, int32(2*index), 2))
	}
	replica.requireRefusal(ErrOutOfOrderSequence, encodeIdempotentBatch(7, 0, 0, 2))  // the sixth latest
	replica.requireRefusal(ErrOutOfOrderSequence, encodeIdempotentBatch(7, 0, 10, 3)) // overlaps
	replica.requireRefusal(ErrOutOfOrderSequence, encodeIdempotentBatch(7, 0, 13, 1)) // leaves a gap
	replica.requireOffset(12, encodeIdempotentBatch(7, 0, 12, 1))
}

func TestHigherEpochStartsAtSequenceZero(t *testing.T) {
	replica := newTestReplica(t)
	replica.requireOffset(0, encodeIdempotentBatch(7, 0, 0, 1))
	replica.requireOffset(1, encodeIdempotentBatch(7, 0, 1, 1))
	replica.requireRefusal(ErrOutOfOrderSequence, encodeIdempotentBatch(7, 1, 2, 1))
	replica.requireOffset(2, encodeIdempotentBatch(7, 1, 0, 1))
	replica.requireOffset(3, encodeIdempotentBatch(7, 1, 1, 1)) // no duplicate of epoch 0
	replica.restartAfterCheckpoint()
	replica.requireRefusal(ErrStaleProducerEpoch, encodeIdempotentBatch(7, 0, 2, 1))
}

func TestSecondBatchCannotOvertakeLostFirstBatch(t *testing.T) {
	replica := newTestReplica(t)
	replica.requireRefusal(ErrOutOfOrderSequence, encodeIdempotentBatch(0, 0, 1, 1))
	replica.requireOffset(0, encodeIdempotentBatch(0, 0, 0, 1))
	replica.requireOffset(1, encodeIdempotentBatch(0, 0, 1, 1))
}

func TestSequenceWrapsToZero(t *testing.T) {
	for _, recordCount := range []int{2, 5} {
		replica := newTestReplica(t)
		replica.machine.producers.highestEvictedID = 7 // permits any first sequence
		replica.requireOffset(0, encodeIdempotentBatch(7, 0, math.MaxInt32-1, recordCount))
		replica.requireOffset(recordCount, encodeIdempotentBatch(7, 0, int32(recordCount-2), 1))
		replica.requireOffset(0, encodeIdempotentBatch(7, 0, math.MaxInt32-1, recordCount))
	}
}

func TestProducerOutlivesRetentionUntilIdleTimeout(t *testing.T) {
	replica := newTestReplica(t)
	replica.policy.RetentionTime = time.Minute
	replica.requireOffset(0, encodeIdempotentBatch(7, 0, 0, 1))
	replica.simulator.RunFor(producerIdleTimeout - time.Second)
	replica.leadFor(time.Second)
	require.Equal(t, Offsets{Start: 1, End: 1}, replica.machine.GetOffsets())
	replica.requireOffset(0, encodeIdempotentBatch(7, 0, 0, 1))

	require.Equal(t, 1, replica.leadFor(time.Minute))
	require.Nil(t, replica.machine.producers.slots)
	replica.restartAfterCheckpoint()
	replica.requireOffset(1, encodeIdempotentBatch(7, 0, 9, 1))
	replica.requireRefusal(ErrOutOfOrderSequence, encodeIdempotentBatch(8, 0, 9, 1))
}

func TestLeastRecentlyUsedProducerIsEvicted(t *testing.T) {
	replica := newTestReplica(t)
	for id := range maxProducerCount {
		replica.requireOffset(id, encodeIdempotentBatch(int64(id), 0, 0, 1))
	}
	require.Less(t, replica.machine.GetMetadataBytes(), 64)
	replica.requireOffset(maxProducerCount, encodeIdempotentBatch(0, 0, 1, 1))
	replica.restartAfterCheckpoint()
	for id := maxProducerCount; id < maxProducerCount+3; id++ { // these evict 1, 2 and 3
		replica.requireOffset(id+1, encodeIdempotentBatch(int64(id), 0, 0, 1))
	}
	require.Len(t, replica.machine.producers.slotsByID, maxProducerCount)
	replica.requireOffset(0, encodeIdempotentBatch(0, 0, 0, 1))
	replica.requireOffset(4, encodeIdempotentBatch(4, 0, 0, 1))
	replica.requireOffset(maxProducerCount+4, encodeIdempotentBatch(3, 0, 50, 1))
}
