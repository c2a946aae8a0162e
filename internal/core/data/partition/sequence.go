package partition

import (
	"fmt"
	"math"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// ProducerOrigin is what the proposer's metadata says about the producer of a batch.
type ProducerOrigin struct {
	// PredatesTopic means that the producer's ID was issued before the topic was created or last
	// recovered, so its earlier batches may have gone to a log that no longer exists.
	PredatesTopic bool
	// Generation is that of the partition in the same metadata.
	Generation raft.Generation
}

// mayPredateLog also holds if the proposer had not learned of the recovery that started generation.
func (o ProducerOrigin) mayPredateLog(generation raft.Generation) bool {
	return o.PredatesTopic || o.Generation < generation
}

// checkBatch decides whether batch is next in its producer's sequence, repeats a
// recent batch, or must be refused.
func (t *producerTable) checkBatch(batch recordbatch.Header, origin ProducerOrigin) (originalOffset int64, isDuplicate bool, err error) {
	slot, isKnown := t.slotsByID[batch.GetProducerID()]
	if !isKnown {
		return 0, false, t.checkFirstBatch(batch, origin)
	}
	state, epoch, baseSequence := &t.slots[slot], batch.GetProducerEpoch(), batch.GetBaseSequence()
	if epoch < state.epoch {
		return 0, false, fmt.Errorf("producer %d: expected epoch %d or higher, actual %d: %w", state.id, state.epoch, epoch, ErrStaleProducerEpoch)
	}
	expectedSequence := int32(0)
	if epoch == state.epoch {
		expectedSequence = state.batches[0].endSequence
		for _, recent := range state.batches[:state.batchCount] {
			if recent.baseSequence == baseSequence && recent.endSequence == batch.GetEndSequence() {
				return recent.baseOffset, true, nil
			}
		}
	}
	// A disaster recovery may have lost the producer's latest batches.
	if baseSequence == expectedSequence || state.generation < t.generation && isSequenceAhead(baseSequence, expectedSequence) {
		return 0, false, nil
	}
	return 0, false, newSequenceError(batch, expectedSequence, ErrOutOfOrderSequence)
}

// checkFirstBatch requires sequence 0 of an unknown producer, unless it may have appended before.
// Its second batch could otherwise overtake a first one that was lost.
func (t *producerTable) checkFirstBatch(batch recordbatch.Header, origin ProducerOrigin) error {
	switch id, sequence := batch.GetProducerID(), batch.GetBaseSequence(); {
	case sequence == 0, origin.mayPredateLog(t.generation), id <= t.highestEvictedID, t.evicted.contains(id, anySequence):
		return nil
	case !t.evicted.isFull():
		return newSequenceError(batch, 0, ErrOutOfOrderSequence)
	case t.evicted.contains(id, sequence):
		return nil
	default:
		// The filter may have dropped this producer. If so it retries the same batch, whereas a
		// new producer goes back to sequence 0.
		t.evicted.add(id, sequence)
		return newSequenceError(batch, 0, ErrUnconfirmedSequence)
	}
}

// isSequenceAhead compares two sequences, which wrap around after math.MaxInt32.
func isSequenceAhead(sequence, reference int32) bool {
	return (sequence-reference-1)&math.MaxInt32 < math.MaxInt32/2
}

func newSequenceError(batch recordbatch.Header, expectedSequence int32, reason error) error {
	return fmt.Errorf("producer %d in epoch %d: expected sequence %d, actual %d: %w",
		batch.GetProducerID(), batch.GetProducerEpoch(), expectedSequence, batch.GetBaseSequence(), reason)
}
