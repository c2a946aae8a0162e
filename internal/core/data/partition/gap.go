package partition

import (
	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// confirmGap decides about a batch whose predecessors the log may have forgotten. It accepts only a
// repeated batch that continues no refused one, whose retry it would overtake.
func (t *producerTable) confirmGap(batch recordbatch.Header, expectedSequence int32) error {
	const baseMark, endMark = 0, 1
	id, baseSequence := batch.GetProducerID(), batch.GetBaseSequence()
	hashMark := func(mark int64, sequence int32) uint64 {
		return xxhash.Sum64(appendVarints(nil, mark, id, int64(batch.GetProducerEpoch()), int64(t.generation), int64(sequence)))
	}
	marks := t.evicted.listSinceEviction(id)
	t.evicted.recordFingerprint(hashMark(endMark, batch.GetEndSequence()), marks)
	switch isRepeated := t.evicted.recordFingerprint(hashMark(baseMark, baseSequence), marks); {
	case !isRepeated:
		return newSequenceError(batch, expectedSequence, ErrUnconfirmedSequence)
	case marks.hasFingerprint(hashMark(endMark, baseSequence)):
		return newSequenceError(batch, expectedSequence, ErrOutOfOrderSequence)
	default:
		return nil
	}
}
