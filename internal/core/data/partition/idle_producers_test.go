package partition

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/statemachine"
)

func newDemotingReplica(t *testing.T, maxProducerBytes int64) *testReplica {
	replica := newTestReplica(t)
	replica.policy.DemotesProducers, replica.machine.producerMemory.MaxBytes = true, maxProducerBytes
	return replica
}

func (r *testReplica) encodeInOrder(producerID int64, epoch int16, sequence int32) []byte {
	return EncodeAppendWithDigest(encodeIdempotentBatch(producerID, epoch, sequence, 2), ProducerOrigin{}, 1, r.simulator.Now())
}

func (r *testReplica) appendInOrder(producerID int64, epoch int16, sequence int32) statemachine.Result {
	return r.machine.Apply(1, r.encodeInOrder(producerID, epoch, sequence))
}

func TestDemotedProducerKeepsItsSequenceAndEpoch(t *testing.T) {
	replica := newDemotingReplica(t, 1)
	for _, sequence := range []int32{0, 2} {
		require.NoError(t, replica.appendInOrder(7, 1, sequence).Err)
	}
	require.Zero(t, replica.leadFor(minDemotionIdleTime))
	require.Equal(t, 1, replica.leadFor(time.Minute))
	require.Nil(t, replica.machine.producers.slots)
	replica.restartAfterCheckpoint()

	require.ErrorIs(t, replica.appendInOrder(7, 0, 4).Err, ErrStaleProducerEpoch)
	require.ErrorIs(t, replica.appendInOrder(7, 1, 3).Err, ErrOutOfOrderSequence)
	require.ErrorIs(t, replica.appendInOrder(7, 1, 6).Err, ErrOutOfOrderSequence)
	for range 2 { // the second round has a slot again
		require.ErrorIs(t, replica.appendInOrder(7, 1, 0).Err, ErrDuplicateSequence)
		require.ErrorIs(t, replica.appendInOrder(7, 1, 2).Err, ErrDuplicateSequence)
		require.Equal(t, statemachine.Result{Value: 4}, replica.appendInOrder(7, 1, 4))
	}
	require.EqualValues(t, 6, replica.machine.GetOffsets().End)
}

func TestNoDemotionAppendsABatchTwiceOrRefusesTheNextOne(t *testing.T) {
	random, leader, follower := rand.New(rand.NewPCG(1, 0)), newDemotingReplica(t, 1), newTestReplica(t)
	apply := func(command []byte) statemachine.Result {
		result := leader.machine.Apply(1, command)
		require.Equal(t, result, follower.machine.Apply(1, command))
		return result
	}
	sequences, endOffset := make([]int32, 200), uint64(0)
	for step := range 10_000 {
		id := random.IntN(1 + random.IntN(len(sequences)))
		if sequences[id] > 0 && random.IntN(3) == 0 {
			if err := apply(leader.encodeInOrder(int64(id), 0, max(sequences[id]-2-2*random.Int32N(recentBatchCount), 0))).Err; err != nil {
				require.ErrorIs(t, err, ErrDuplicateSequence)
			}
		} else {
			require.Equal(t, statemachine.Result{Value: endOffset}, apply(leader.encodeInOrder(int64(id), 0, sequences[id])))
			sequences[id], endOffset = sequences[id]+2, endOffset+2
		}
		leader.simulator.RunFor(100 * time.Millisecond)
		if command := leader.machine.PlanCommand(leader.simulator.Now()); command != nil {
			require.NoError(t, apply(command).Err)
		}
		if step%1000 == 0 {
			follower.restartAfterCheckpoint()
		}
	}
	require.EqualValues(t, endOffset, leader.machine.GetOffsets().End)
	require.NotEmpty(t, leader.machine.producers.idle.sorted)
	require.Equal(t, leader.machine.TakeSnapshot().State(), follower.machine.TakeSnapshot().State())
}

func TestFullTableDemotesUntilItsIdleProducersAreFullToo(t *testing.T) {
	replica := newDemotingReplica(t, 0)
	for id := range int64(maxIdleProducerCount + 2*maxProducerCount) {
		require.NoError(t, replica.appendInOrder(id*7919%1_000_003, 0, 0).Err)
		if id%1000 == 0 {
			replica.leadFor(time.Second)
		}
		if id == maxIdleProducerCount {
			require.ErrorIs(t, replica.appendInOrder(0, 0, 0).Err, ErrDuplicateSequence)
		}
	}
	producers := &replica.machine.producers
	require.InDelta(t, maxIdleProducerCount*15/16, len(producers.idle.sorted), maxIdleProducerCount/16)
	require.True(t, producers.evicted.contains(0, anySequence))
}

func TestExpiryOfIdleProducersEndsTheRefusalOfNewOnes(t *testing.T) {
	const producerCount = 5000
	replica := newDemotingReplica(t, 10<<10)
	memory := replica.machine.producerMemory
	for id := range int64(producerCount) {
		require.NoError(t, replica.appendInOrder(id, 0, 0).Err)
	}
	slotBytes := memory.UsedBytes
	replica.leadFor(time.Minute)
	require.Less(t, memory.UsedBytes, slotBytes/7)
	require.ErrorIs(t, replica.machine.CheckCommand(replica.encodeInOrder(producerCount, 0, 0)), ErrProducerMemory)
	require.NoError(t, replica.machine.CheckCommand(replica.encodeInOrder(0, 0, 0)), "a retry")
	require.NoError(t, replica.machine.CheckCommand(replica.encodeInOrder(0, 0, 2)))

	replica.simulator.RunFor(producerIdleTimeout + time.Hour)
	replica.leadFor(time.Minute)
	require.NoError(t, replica.machine.CheckCommand(replica.encodeInOrder(producerCount, 0, 0)))
	require.ErrorIs(t, replica.appendInOrder(0, 0, 2).Err, ErrUnconfirmedSequence)
	require.NoError(t, replica.appendInOrder(0, 0, 2).Err, "an expired producer continues, although its fingerprint is trimmed")
	replica.machine.Close()
	require.Zero(t, memory.UsedBytes)
}
