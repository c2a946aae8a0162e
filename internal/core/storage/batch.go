package storage

import (
	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// Batch collects writes without a change to the Store, so that the loop can fill several in parallel, each for its own replicas.
// It passes them to AppendBatch in the same task, before any other write of those replicas. The zero value is empty.
type Batch struct {
	records codec.Gather
	// waiters have positions relative to records.
	waiters     []commitWaiter
	replayBytes int64
	// dueReplicas have exceeded their share of the budget.
	dueReplicas []*Replica
}

// CanBatch reports whether Batch.Add accepts the replica. It then does until Delete.
func (r *Replica) CanBatch() bool { return r.checkpoint.isPinned }

// Add is Replica.Append for a write without a checkpoint.
func (b *Batch) Add(r *Replica, write *raft.Write) {
	b.records.ReserveTail()
	replicalog.AppendRecord(&b.records, &replicalog.Record{Kind: replicalog.KindWrite, ReplicaID: r.id, Write: *write})
	b.waiters = append(b.waiters, commitWaiter{end: wal.Position(b.records.Len()), replica: r, sequence: write.Sequence})
	replayBytes := countReplayBytes(write.Entries)
	b.replayBytes += replayBytes
	if r.checkpoint.uncapturedBytes += replayBytes; r.store.checkpoints.exceedsReplicaShare(r) {
		b.dueReplicas = append(b.dueReplicas, r)
	}
}

// AppendBatch leaves batch empty.
func (s *Store) AppendBatch(batch *Batch) {
	if len(batch.waiters) == 0 {
		return
	}
	start, sizeBytes := s.log.GetEnd(), int64(batch.records.Len())
	batch.records.MoveTo(s.log.GetBuffer())
	for _, waiter := range batch.waiters {
		waiter.end += start
		s.commits.waiters.PushBack(waiter)
	}
	s.checkpoints.appendedBytes += sizeBytes
	s.checkpoints.uncapturedBytes += batch.replayBytes
	for _, replica := range batch.dueReplicas {
		s.checkpoints.requestCheckpoint(replica)
	}
	s.checkpoints.scheduleIfDue()
	s.RecordGrowth(sizeBytes)
	clear(batch.waiters)
	batch.waiters, batch.replayBytes, batch.dueReplicas = batch.waiters[:0], 0, nil
}
