package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// applySequence applies one record of producer 7 as a command of kind, which has a digest.
func (r *testReplica) applySequence(kind commandKind, generation raft.Generation, sequence int32) error {
	command := EncodeAppendWithDigest(encodeIdempotentBatch(7, 0, sequence, 1), ProducerOrigin{Generation: generation}, 1, r.simulator.Now())
	command[0] = byte(kind)
	return r.machine.Apply(uint64(generation.GetFirstTerm()), command).Err
}

func TestRetryAfterAGapDoesNotOvertakeItsPredecessor(t *testing.T) {
	for name, permitGap := range map[string]func(*testReplica, *raft.Generation){
		"eviction": func(replica *testReplica, _ *raft.Generation) { replica.expireProducers() },
		"recovery": func(_ *testReplica, generation *raft.Generation) { *generation++ },
	} {
		t.Run(name, func(t *testing.T) {
			replica := newTestReplica(t)
			var generation raft.Generation
			appendBatch := func(sequence int32) error { return replica.applySequence(commandAppendInOrder, generation, sequence) }
			require.NoError(t, appendBatch(0))
			for _, first := range []int32{5, 10} {
				permitGap(replica, &generation)
				for _, index := range []int32{1, 0, 2} {
					require.ErrorIs(t, appendBatch(first+index), ErrUnconfirmedSequence)
				}
				replica.restartAfterCheckpoint()
				require.ErrorIs(t, appendBatch(first+1), ErrOutOfOrderSequence)
				require.ErrorIs(t, appendBatch(first+2), ErrOutOfOrderSequence)
				for index := range int32(3) {
					require.NoError(t, appendBatch(first+index))
				}
			}
		})
	}
}

func TestProducerContinuesAfterEachEviction(t *testing.T) {
	replica := newTestReplica(t)
	require.NoError(t, replica.applySequence(commandAppendInOrder, 0, 0))
	for sequence := int32(1); sequence < 4; sequence++ {
		replica.expireProducers()
		require.ErrorIs(t, replica.applySequence(commandAppendInOrder, 0, sequence), ErrUnconfirmedSequence)
		require.NoError(t, replica.applySequence(commandAppendInOrder, 0, sequence))
	}
}

// A replay must append what was acknowledged.
func TestStoredCommandOfKind5KeepsItsOutcomeAfterAGap(t *testing.T) {
	replica := newTestReplica(t)
	require.NoError(t, replica.applySequence(commandAppendWithDigest, 0, 0))
	require.NoError(t, replica.applySequence(commandAppendWithDigest, 1, 3))
	replica.expireProducers()
	require.ErrorIs(t, replica.applySequence(commandAppendWithDigest, 1, 4), ErrUnconfirmedSequence)
	require.ErrorIs(t, replica.applySequence(commandAppendWithDigest, 1, 5), ErrUnconfirmedSequence)
	require.NoError(t, replica.applySequence(commandAppendWithDigest, 1, 5))
}

func TestBatchThatArrivesTwiceBeforeItsPredecessorDoesNotOvertakeIt(t *testing.T) {
	replica := newTestReplica(t)
	require.NoError(t, replica.applySequence(commandAppendInOrder, 0, 0))
	replica.expireProducers()
	require.ErrorIs(t, replica.applySequence(commandAppendInOrder, 0, 2), ErrUnconfirmedSequence)
	err := replica.applySequence(commandAppendInOrder, 0, 2)
	knownbug.ExpectFailure(t, "retry-overtakes-after-gap", "sequence 2 precedes 1", func(t require.TestingT) {
		require.Error(t, err, "sequence 2 precedes 1")
	})
}
