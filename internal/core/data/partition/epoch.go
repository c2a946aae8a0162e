package partition

import (
	"context"

	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// FindEpochEnd returns the first retained offset whose leader epoch is above leaderEpoch,
// or else the end offset, and whether a retained record has leaderEpoch. It searches the batches, so that
// the partition needs no table that grows with each election. It may block, and waits
// for remote segments until ctx ends, so the core must not call it.
func (r *Reader) FindEpochEnd(ctx context.Context, leaderEpoch int32) (endOffset int64, hasEpoch bool, err error) {
	remaining := r.GetOffsets()
	var batch recordbatch.Header
	for remaining.Start < remaining.End {
		middle := remaining.Start + (remaining.End-remaining.Start)/2
		chunkcache.RepeatReads(ctx, 1, func(int) error {
			batch, err = r.ReadStored(batch[:0], middle, middle+1, 0, true)
			return err
		})
		if err != nil {
			return 0, false, err
		}
		if batch.GetLeaderEpoch() > leaderEpoch {
			remaining.End = middle
		} else {
			remaining.Start, hasEpoch = middle+1, batch.GetLeaderEpoch() == leaderEpoch
		}
	}
	return remaining.Start, hasEpoch, nil
}
