package compaction

import (
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// chunkBuilder turns the batches of adjacent segments into the chunks of their replacement.
//
// One empty batch spans each run of batches that lose all records, so offsets stay contiguous. It has the
// lowest leader epoch of the run, and never spans two generations, whose boundary tells clients of a recovery.
type chunkBuilder struct {
	chunk partition.RewriteChunk
	// The offsets from gapOffset to nextOffset have no batch in a chunk yet.
	gapOffset, nextOffset int64
	gapEpoch              int32
}

func (b *chunkBuilder) beginRewrite(rewriteID uint64, baseOffset, endOffset int64) {
	b.continueRewrite(rewriteID, baseOffset, endOffset)
	b.chunk.IsFirst = true
}

// continueRewrite follows committed chunks that end at nextOffset.
func (b *chunkBuilder) continueRewrite(rewriteID uint64, nextOffset, endOffset int64) {
	b.chunk = partition.RewriteChunk{RewriteID: rewriteID, EndOffset: endOffset, Batches: b.chunk.Batches[:0]}
	b.gapOffset, b.nextOffset = nextOffset, nextOffset
}

// addBatch replaces batch with kept, which is empty or spans its offsets. Only trimmed offsets may precede batch unreported.
func (b *chunkBuilder) addBatch(batch recordbatch.Header, kept []byte) {
	if raft.GetEpochGeneration(batch.GetLeaderEpoch()) != raft.GetEpochGeneration(b.gapEpoch) {
		b.closeGap(b.nextOffset)
	}
	if b.gapOffset == b.nextOffset {
		b.gapEpoch = batch.GetLeaderEpoch()
	}
	if b.nextOffset = batch.GetEndOffset(); len(kept) > 0 {
		b.closeGap(batch.GetBaseOffset())
		b.chunk.Batches, b.gapOffset = append(b.chunk.Batches, kept...), b.nextOffset
	}
	if b.isComplete() {
		b.closeGap(b.nextOffset)
	}
}

// closeGap adds empty batches up to endOffset.
func (b *chunkBuilder) closeGap(endOffset int64) {
	for b.gapOffset < endOffset {
		batchEnd := min(endOffset, b.gapOffset+recordbatch.MaxOffsetSpan)
		b.chunk.Batches, b.gapOffset = recordbatch.AppendEmpty(b.chunk.Batches, b.gapOffset, batchEnd, b.gapEpoch), batchEnd
	}
}

// isComplete reports whether the builder has received the last batch.
func (b *chunkBuilder) isComplete() bool { return b.nextOffset >= b.chunk.EndOffset }

func (b *chunkBuilder) getChunkBytes() int { return len(b.chunk.Batches) }

// takeChunk returns the batches since its last call. They are valid until the next call of another method.
func (b *chunkBuilder) takeChunk() partition.RewriteChunk {
	taken := b.chunk
	b.chunk.IsFirst, b.chunk.Batches = false, b.chunk.Batches[:0]
	return taken
}
