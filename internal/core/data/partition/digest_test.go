package partition

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// appendValue applies a batch of one record with the current time, in the format of cluster version 3.
func (r *testReplica) appendValue(origin ProducerOrigin, id int64, sequence int32, value string) statemachine.Result {
	batch := recordbatchtest.Batch{
		Records:  []recordbatchtest.Record{{Value: []byte(value), TimestampMillis: r.simulator.Now().UnixMilli()}},
		Producer: &recordbatchtest.Producer{ID: id, Sequence: sequence},
	}.Encode()
	digest, err := recordbatch.ValidateWithin(batch, nil)
	require.NoError(r.t, err)
	return r.machine.Apply(1, EncodeAppendWithDigest(batch, origin, digest, r.simulator.Now()))
}

func TestOtherRecordsUnderAUsedSequenceAreNoDuplicate(t *testing.T) {
	replica := newTestReplica(t)
	for sequence := int32(0); sequence < 4; sequence += 2 {
		offset := uint64(sequence)
		require.Equal(t, statemachine.Result{Value: offset}, replica.appendValue(ProducerOrigin{}, 7, sequence, "a"))
		replica.restartAfterCheckpoint()
		replica.simulator.RunFor(time.Minute)
		require.ErrorIs(t, replica.appendValue(ProducerOrigin{}, 7, sequence, "b").Err, ErrSequenceConflict)
		require.Equal(t, statemachine.Result{Value: offset}, replica.appendValue(ProducerOrigin{}, 7, sequence, "a"), "retry with a later timestamp")
		require.Equal(t, statemachine.Result{Value: offset + 1}, replica.appendValue(ProducerOrigin{}, 7, sequence+1, "b"))
	}
}

func TestRetryAfterTheLongestBackoffOfKafkaJSIsADuplicate(t *testing.T) {
	replica, origin := newTestReplica(t), ProducerOrigin{AwaitsLateRetry: true}
	require.NoError(t, replica.appendValue(origin, 7, 0, "a").Err)
	for range 7 {
		require.ErrorIs(t, replica.appendValue(origin, 7, 0, "b").Err, ErrSequenceConflict)
		replica.simulator.RunFor(5 * time.Second)
	}
	require.Equal(t, statemachine.Result{Value: 0}, replica.appendValue(origin, 7, 0, "a"))
	require.Equal(t, statemachine.Result{Value: 1}, replica.appendValue(origin, 7, 1, "b"))

	require.ErrorIs(t, replica.appendValue(origin, 7, 1, "c").Err, ErrSequenceConflict)
	replica.simulator.RunFor(lateRetryTimeout)
	require.Equal(t, statemachine.Result{Value: 2}, replica.appendValue(origin, 7, 1, "c"), "no retry has come")
}

func TestProducerThatNeverRepeatsAConflictingBatchContinues(t *testing.T) {
	replica := newTestReplica(t)
	require.NoError(t, replica.appendValue(ProducerOrigin{}, 7, 0, "a").Err)
	for range 2 {
		require.ErrorIs(t, replica.appendValue(ProducerOrigin{}, 7, 0, "b").Err, ErrSequenceConflict)
		replica.simulator.RunFor(sequenceConflictTimeout / 2)
	}
	replica.restartAfterCheckpoint()
	for range 2 {
		require.Equal(t, statemachine.Result{Value: 1}, replica.appendValue(ProducerOrigin{}, 7, 0, "b"))
	}
	require.Equal(t, statemachine.Result{Value: 2}, replica.appendValue(ProducerOrigin{}, 7, 1, "c"))
}

func TestSecondBatchOfAnUnknownProducerDoesNotOvertakeItsFirst(t *testing.T) {
	replica := newTestReplica(t)
	const collidingID, olderID, continuingID = 7, 8, 9
	replica.machine.producers.evicted.add(collidingID, anySequence)
	replica.machine.producers.evicted.add(collidingID, 1)
	for id, origin := range map[int64]ProducerOrigin{collidingID: {}, olderID: {PredatesTopic: true}} {
		require.ErrorIs(t, replica.appendValue(origin, id, 1, "b").Err, ErrUnconfirmedSequence)
		require.NoError(t, replica.appendValue(origin, id, 0, "a").Err)
		require.NoError(t, replica.appendValue(origin, id, 1, "b").Err)
	}
	require.ErrorIs(t, replica.appendValue(ProducerOrigin{PredatesTopic: true}, continuingID, 5, "f").Err, ErrUnconfirmedSequence)
	replica.restartAfterCheckpoint()
	require.NoError(t, replica.appendValue(ProducerOrigin{PredatesTopic: true}, continuingID, 5, "f").Err)
}

func TestRetriesAreDuplicatesAcrossTheUpgradeToDigests(t *testing.T) {
	replica := newTestReplica(t)
	require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, 7, 0))
	require.Equal(t, statemachine.Result{Value: 0}, replica.appendValue(ProducerOrigin{}, 7, 0, "a"))
	require.EqualValues(t, 3, binary.LittleEndian.Uint32(replica.machine.TakeSnapshot().State()))
	require.Equal(t, statemachine.Result{Value: 1}, replica.appendValue(ProducerOrigin{}, 7, 1, "b"))
	require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, 7, 1))
	require.EqualValues(t, 2, replica.machine.GetOffsets().End)
}
