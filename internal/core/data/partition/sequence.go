package partition

import (
	"fmt"
	"math"
	"time"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	// sequenceConflictTimeout is how long conflicting batches are refused before version.LateRetries.
	sequenceConflictTimeout = 5 * time.Second
	// lateRetryTimeout replaces it. An idempotent kafkajs producer retries without limit, at most 30 s apart.
	lateRetryTimeout = 40 * time.Second
)

// ProducerOrigin is what the proposer's metadata says about the producer of a batch.
type ProducerOrigin struct {
	// PredatesTopic means that the producer's ID was issued before the topic was created or last
	// recovered, so its earlier batches may have gone to a log that no longer exists.
	PredatesTopic bool
	// Generation is that of the partition in the same metadata.
	Generation raft.Generation
	// AwaitsLateRetry selects lateRetryTimeout. It needs version.LateRetries.
	AwaitsLateRetry bool
	// mustConfirmGap is set by Apply for a commandAppendInOrder.
	mustConfirmGap bool
	// forbidsGap is set by Apply for a transaction that has records, and would commit without those of the gap.
	forbidsGap bool
}

// mayPredateLog also holds if the proposer had not learned of the recovery that started generation.
func (o ProducerOrigin) mayPredateLog(generation raft.Generation) bool {
	return o.PredatesTopic || o.Generation < generation
}

func (o ProducerOrigin) getConflictTimeout() time.Duration {
	if o.AwaitsLateRetry {
		return lateRetryTimeout
	}
	return sequenceConflictTimeout
}

// checkBatch decides whether batch is next in its producer's sequence, repeats a
// recent batch, or must be refused.
func (t *producerTable) checkBatch(
	batch recordbatch.Header, origin ProducerOrigin, digest recordbatch.Digest, nowMillis int64,
) (originalOffset int64, isDuplicate bool, err error) {
	state := t.findProducer(batch.GetProducerID())
	if state == nil {
		return 0, false, t.checkFirstBatch(batch, origin)
	}
	epoch, baseSequence := batch.GetProducerEpoch(), batch.GetBaseSequence()
	if epoch < state.epoch {
		return 0, false, fmt.Errorf("producer %d: expected epoch %d or higher, actual %d: %w", state.id, state.epoch, epoch, ErrStaleProducerEpoch)
	}
	expectedSequence := int32(0)
	if epoch == state.epoch {
		expectedSequence = state.batches[0].endSequence
		switch recent := state.findBatch(batch); {
		case recent == nil:
		case recent.digest == digest || recent.digest == 0 || digest == 0:
			return recent.baseOffset, true, nil
		default:
			return 0, false, state.checkConflict(batch, origin.getConflictTimeout(), nowMillis)
		}
	}
	// A disaster recovery may have lost the producer's latest batches.
	isPermittedGap := state.generation < t.generation && isSequenceAhead(baseSequence, expectedSequence) && !origin.forbidsGap
	if isPermittedGap && origin.mustConfirmGap {
		return 0, false, t.confirmGap(batch, expectedSequence)
	}
	if baseSequence == expectedSequence || isPermittedGap {
		return 0, false, nil
	}
	if t.idle.coversBatch(batch) {
		return 0, false, newSequenceError(batch, expectedSequence, ErrDuplicateSequence)
	}
	return 0, false, newSequenceError(batch, expectedSequence, ErrOutOfOrderSequence)
}

// findBatch returns the recent batch that has the sequences of batch, or nil.
func (p *producer) findBatch(batch recordbatch.Header) *recentBatch {
	for index := range p.batchCount {
		if recent := &p.batches[index]; recent.baseSequence == batch.GetBaseSequence() && recent.endSequence == batch.GetEndSequence() {
			return recent
		}
	}
	return nil
}

// checkConflict decides about a batch that has the sequences of a recent one, but other records.
// kafkajs gives the sequences of a failed send to the next one, and advances when it has repeated
// the failed one. If it never does, a permanent refusal would stop the producer.
func (p *producer) checkConflict(batch recordbatch.Header, timeout time.Duration, nowMillis int64) error {
	if p.conflictMillis == 0 {
		p.conflictMillis = nowMillis
	}
	if nowMillis-p.conflictMillis >= timeout.Milliseconds() {
		return nil
	}
	return fmt.Errorf("producer %d in epoch %d, sequence %d: %w", p.id, p.epoch, batch.GetBaseSequence(), ErrSequenceConflict)
}

// checkFirstBatch requires sequence 0 of an unknown producer, unless it may have appended before.
// Its second batch could otherwise overtake a first one that was lost.
func (t *producerTable) checkFirstBatch(batch recordbatch.Header, origin ProducerOrigin) error {
	id, sequence := batch.GetProducerID(), batch.GetBaseSequence()
	if sequence == 0 {
		return nil
	}
	mayContinue := origin.mayPredateLog(t.generation) || id <= t.highestEvictedID || t.evicted.contains(id, anySequence)
	if !mayContinue && !t.evicted.isFull() && !t.hasTrimmedEvictions { // a full filter may have dropped this producer
		return newSequenceError(batch, 0, ErrOutOfOrderSequence)
	}
	// A producer that continues retries the same batch, whereas a new one goes back to sequence 0.
	if origin.mustConfirmGap {
		return t.confirmGap(batch, 0)
	}
	if t.hasDigests {
		if t.evicted.recordFirstBatch(id, sequence) {
			return nil
		}
	} else {
		if mayContinue || t.evicted.contains(id, sequence) {
			return nil
		}
		t.evicted.add(id, sequence)
	}
	return newSequenceError(batch, 0, ErrUnconfirmedSequence)
}

// isSequenceAhead compares two sequences, which wrap around after math.MaxInt32.
func isSequenceAhead(sequence, reference int32) bool {
	return (sequence-reference-1)&math.MaxInt32 < math.MaxInt32/2
}

func newSequenceError(batch recordbatch.Header, expectedSequence int32, reason error) error {
	return fmt.Errorf("producer %d in epoch %d: expected sequence %d, actual %d: %w",
		batch.GetProducerID(), batch.GetProducerEpoch(), expectedSequence, batch.GetBaseSequence(), reason)
}
