package partition

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/raft"
)

// appendSequence applies a batch of one record in the format of cluster version 2.
func (r *testReplica) appendSequence(generation raft.Generation, origin ProducerOrigin, id int64, sequence int32) error {
	command := EncodeIdempotentAppend(encodeIdempotentBatch(id, 0, sequence, 1), origin, r.simulator.Now())
	return r.machine.Apply(uint64(generation.GetFirstTerm()), command).Err
}

func (r *testReplica) expireProducers() {
	r.simulator.RunFor(producerIdleTimeout)
	r.leadFor(time.Minute)
	require.Empty(r.t, r.machine.producers.slotsByID)
}

func TestOnlyAnEvictedProducerMayStartAtAnySequence(t *testing.T) {
	replica := newTestReplica(t)
	for index := range int64(maxProducerCount + 100) {
		require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, 2*index, 0))
	}
	replica.restartAfterCheckpoint()
	for index := range int64(100) {
		require.ErrorIs(t, replica.appendSequence(0, ProducerOrigin{}, 2*index+1, 1), ErrOutOfOrderSequence)
		require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, 2*index, 1))
	}
}

func TestProducerThatPredatesTheLogStartsAtAnySequence(t *testing.T) {
	replica := newTestReplica(t)
	for id, origin := range []ProducerOrigin{{PredatesTopic: true, Generation: 1}, {Generation: 0}} {
		require.ErrorIs(t, replica.appendSequence(1, ProducerOrigin{Generation: 1}, int64(id), 5), ErrOutOfOrderSequence)
		require.NoError(t, replica.appendSequence(1, origin, int64(id), 5))
		require.ErrorIs(t, replica.appendSequence(1, origin, int64(id), 7), ErrOutOfOrderSequence)
	}
}

func TestKnownProducerMayLeaveOneGapPerRecovery(t *testing.T) {
	replica, origin := newTestReplica(t), ProducerOrigin{PredatesTopic: true}
	const lastSequence = math.MaxInt32 - 1
	require.NoError(t, replica.appendSequence(0, origin, 7, lastSequence))
	require.ErrorIs(t, replica.appendSequence(0, origin, 7, 3), ErrOutOfOrderSequence)

	require.NoError(t, replica.appendSequence(1, origin, 7, lastSequence))
	require.EqualValues(t, 1, replica.machine.GetOffsets().End, "end offset after a duplicate")
	replica.restartAfterCheckpoint()
	require.ErrorIs(t, replica.appendSequence(1, origin, 7, lastSequence-1), ErrOutOfOrderSequence)
	require.NoError(t, replica.appendSequence(1, origin, 7, 3))
	replica.restartAfterCheckpoint()
	require.ErrorIs(t, replica.appendSequence(1, origin, 7, 5), ErrOutOfOrderSequence)
	require.NoError(t, replica.appendSequence(2, origin, 7, 5))
}

func TestFullEvictionFilterAcceptsOnlyARepeatedFirstBatch(t *testing.T) {
	replica := newTestReplica(t)
	require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, 7, 0))
	replica.expireProducers()
	for index := range int64(2 * maxFingerprintCount) {
		replica.machine.producers.evicted.add(1000+index, anySequence)
	}
	for id := int64(100); id < 200; id++ { // new producers that lose their first batch
		require.ErrorIs(t, replica.appendSequence(0, ProducerOrigin{}, id, 1), ErrUnconfirmedSequence)
		require.ErrorIs(t, replica.appendSequence(0, ProducerOrigin{}, id, 2), ErrUnconfirmedSequence)
		require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, id, 0))
	}
	require.ErrorIs(t, replica.appendSequence(0, ProducerOrigin{}, 7, 1), ErrUnconfirmedSequence)
	replica.restartAfterCheckpoint()
	require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, 7, 1))
	require.Len(t, replica.machine.producers.evicted, maxFingerprintCount)
}

func TestFirstIdempotentAppendUpgradesTheState(t *testing.T) {
	replica := newTestReplica(t)
	getVersion := func() uint32 { return binary.LittleEndian.Uint32(replica.machine.TakeSnapshot().State()) }
	replica.requireOffset(0, encodeIdempotentBatch(7, 0, 0, 1))
	replica.requireOffset(1, encodeIdempotentBatch(math.MaxInt64, 0, 0, 1)) // from a clock in 2093
	replica.expireProducers()
	replica.requireOffset(2, encodeIdempotentBatch(8, 0, 0, 1))
	require.EqualValues(t, 1, getVersion())

	require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, 8, 1))
	require.EqualValues(t, 2, getVersion())
	replica.restartAfterCheckpoint()
	require.NoError(t, replica.appendSequence(0, ProducerOrigin{}, 7, 1))
	require.ErrorIs(t, replica.appendSequence(0, ProducerOrigin{}, maxVersion1ProducerID+1, 1), ErrOutOfOrderSequence)
}
