package storage

import (
	"fmt"
	"unsafe"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/volume"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// commitTracker tells replicas and checkpoints when their records are durable.
type commitTracker struct {
	durableEnd wal.Position
	stall      volume.StallTimer
	// waiters is ordered by end, and has an element per record after durableEnd.
	waiters deque.Deque[commitWaiter]
	// affectedReplicas is reused by every call to advance.
	affectedReplicas []*Replica
}

// commitWaiter waits for the record that ends at end. It has either a replica's
// write sequence or a callback.
type commitWaiter struct {
	end      wal.Position
	replica  *Replica
	sequence uint64
	done     func()
}

// handleSync stores the marker before any replica can acknowledge a record before end.
func (s *Store) handleSync(end wal.Position) {
	report := func() {
		if s.isRunning() {
			s.commits.advance(max(end, s.commits.durableEnd))
		}
	}
	if isStored := s.marker.Advance(end); isStored {
		report()
		return
	}
	s.markerQueue.Post(func() { s.writeMarker(report) })
}

// writeMarker runs on markerQueue. It repeats the write while the disk has no space,
// and then calls done on the loop or fails the store.
func (s *Store) writeMarker(done func()) {
	switch err := s.WriteWithReserve(s.marker.WriteEnd); {
	case vfs.IsNoSpace(err):
		s.markerQueue.PostAfter(volume.NoSpaceRetryDelay, func() { s.writeMarker(done) })
	case err != nil:
		s.Fail(fmt.Errorf("write the marker: %w", err))
	default:
		s.config.Loop.Post(done)
	}
}

func (t *commitTracker) advance(durableEnd wal.Position) {
	const prefetchDistance = 8
	t.durableEnd = durableEnd
	t.stall.Reset()
	for t.waiters.Len() > 0 && t.waiters.Front().end <= durableEnd {
		if t.waiters.Len() > prefetchDistance {
			prefetch.Range(t.waiters.At(prefetchDistance).replica, 0, unsafe.Offsetof(Replica{}.checkpoint))
		}
		waiter := t.waiters.PopFront()
		if waiter.done != nil {
			waiter.done()
			continue
		}
		if waiter.replica.unreportedSequence == 0 {
			t.affectedReplicas = append(t.affectedReplicas, waiter.replica)
		}
		waiter.replica.unreportedSequence = waiter.sequence
	}
	for index, replica := range t.affectedReplicas {
		if ahead := index + prefetchDistance; ahead < len(t.affectedReplicas) {
			prefetch.Interface(t.affectedReplicas[ahead].owner)
		}
		sequence := replica.unreportedSequence
		if replica.unreportedSequence = 0; !replica.isDeleted {
			replica.owner.HandleDurable(sequence)
		}
	}
	clear(t.affectedReplicas)
	t.affectedReplicas = t.affectedReplicas[:0]
}
