// Package storage owns a node's data directory: its identity, its metadata view, and
// the Raft state and checkpoints of all its replicas, which share one WAL.
//
// The store guarantees that a replica comes back from a restart either with every
// write that HandleDurable reported, or with HardState.IsRecovering set. It decides
// the order of syncs, checkpoints and unlinks. Which replicas exist is not its
// decision: the caller opens and deletes them from the persisted view.
//
// Methods run on the event loop and do not block, unless their comments say otherwise.
package storage

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/documents"
	"github.com/churnlog/churnlog/internal/core/storage/marker"
	"github.com/churnlog/churnlog/internal/core/storage/salvage"
	"github.com/churnlog/churnlog/internal/core/storage/volume"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// maintenanceInterval is how often the store reads the disk usage and checks
// whether the WAL can shrink.
const maintenanceInterval = time.Second

// An unlink that fails every attempt is repeated by the next process.
const (
	maxCleanupAttempts = 5
	cleanupRetryDelay  = 10 * time.Second
)

// Stats holds the counters and gauges of a Store.
type Stats struct {
	WAL wal.Stats
	// RetainedBytes is the part of the WAL that a restart would replay.
	RetainedBytes          int64
	QueuedBytes            int64
	CheckpointCount        int64
	RunningCheckpointCount int
	// ReplicaCount includes replicas that are stored but not open.
	ReplicaCount int
	DiskLevel    DiskLevel
}

// Store is an open data directory. It has the logs of the replicas, and orders the steps of its other parts.
type Store struct {
	*documents.Documents
	*volume.Volume

	config  Config
	lock    io.Closer
	log     *wal.Log
	marker  *marker.Marker
	damaged *salvage.DamagedWALs
	// documentQueue writes the identity and the view. It is separate from
	// cleanupQueue, where one unlink can take seconds.
	documentQueue sched.Queue
	cleanupQueue  sched.Queue
	markerQueue   sched.Queue // writes a marker that is not mapped

	hasFailed atomic.Bool
	isStopped atomic.Bool
	isClosed  atomic.Bool

	copiesCheckpoints atomic.Bool

	replicas        map[identity.ReplicaID]*Replica
	commits         commitTracker
	initialPosition DiskPosition
	measuredEnd     wal.Position // commits.durableEnd at the last MeasureStall
	checkpoints     *checkpointer
	recordsShutdown bool
}

// Flush hands everything that has been appended to the WAL writer. One sync covers
// all flushes that the writer has not started on.
func (s *Store) Flush() {
	s.log.Flush()
	s.measureAppendStall(s.config.Loop.Now())
}

// GetQueuedBytes returns how many appended bytes are not durable yet. The caller
// bounds them by refusing new work.
func (s *Store) GetQueuedBytes() int64 { return int64(s.log.GetEnd() - s.commits.durableEnd) }

// GetStats returns the counters and gauges.
func (s *Store) GetStats() Stats {
	return Stats{
		WAL:                    s.log.GetStats(),
		RetainedBytes:          int64(s.log.GetEnd() - s.checkpoints.getReplayStart()),
		QueuedBytes:            s.GetQueuedBytes(),
		CheckpointCount:        s.checkpoints.completedCount,
		RunningCheckpointCount: s.checkpoints.runningCount,
		ReplicaCount:           len(s.replicas),
		DiskLevel:              s.GetDiskLevel(),
	}
}

// Fail stops the store because a write or sync in the data directory has failed. The
// page cache may now differ from the disk, so Fail deletes the marker before it
// reports err through OnFailure. It is safe for concurrent use.
func (s *Store) Fail(err error) {
	if s.hasFailed.Swap(true) {
		return
	}
	err = errors.Join(err, s.marker.Invalidate())
	s.config.Loop.Post(func() { s.config.OnFailure(err) })
}

// RecordShutdownOnClose makes Close move the marker into the data directory, where it
// survives a reboot. Every replica then restarts as recovering, but with a shutdown record.
// If no reboot follows, that costs only the recovery.
func (s *Store) RecordShutdownOnClose() { s.recordsShutdown = true }

// Stop ends checkpoints and all callbacks, because the owners of the replicas have closed.
func (s *Store) Stop() { s.isStopped.Store(true) }

// Close waits for running disk operations and unlocks the directory. The loop must
// have stopped. The next Open finishes pending deletions through DeleteRetired.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	s.Stop()
	var err error
	if s.log != nil {
		err = s.log.Close()
	}
	s.checkpoints.close()
	s.markerQueue.Close()
	s.documentQueue.Close()
	s.cleanupQueue.Close()
	if s.recordsShutdown && err == nil {
		if err = s.WriteWithReserve(func() error { return s.marker.MoveTo(s.config.getPath(shutdownFileName)) }); err != nil {
			err = fmt.Errorf("write the shutdown record: %w", err)
		}
	}
	return errors.Join(err, s.marker.Close(), s.lock.Close())
}

// postToLoop runs task on the loop, unless the store has failed or closed by then.
// It is safe for concurrent use.
func (s *Store) postToLoop(task func()) {
	s.config.Loop.Post(func() {
		if s.isRunning() {
			task()
		}
	})
}

func (s *Store) isRunning() bool { return !s.hasFailed.Load() && !s.isStopped.Load() }

// runCleanup runs an unlink in the background. A failure only wastes space.
func (s *Store) runCleanup(unlink func() error) {
	s.cleanupQueue.Post(func() { s.attemptCleanup(unlink, 1) })
}

func (s *Store) attemptCleanup(unlink func() error, attemptNumber int) {
	err := unlink()
	if err == nil {
		return
	}
	s.config.Logger.Warn("cannot delete obsolete files", "attempt", attemptNumber, "error", err)
	if attemptNumber < maxCleanupAttempts {
		s.cleanupQueue.PostAfter(cleanupRetryDelay, func() { s.attemptCleanup(unlink, attemptNumber+1) })
	}
}

// scheduleMaintenance starts a cycle that ends when the store stops running.
func (s *Store) scheduleMaintenance() {
	s.documentQueue.PostAfter(sched.GetAlignedDelay(s.documentQueue.Now(), maintenanceInterval), func() {
		// The last known usage stays in effect after an error.
		_ = s.RefreshUsage()
		s.restoreMarker()
		_ = s.AllocateReserve() // the next interval repeats it
		s.postToLoop(func() {
			s.applyUsage()
			s.checkpoints.resumeDeferred()
			s.checkpoints.updateBudget()
			s.checkpoints.shrinkWAL()
			s.checkpoints.scheduleIfDue() // a WAL that starts over budget gets no append to do so
			s.scheduleMaintenance()
		})
	})
}

// applyUsage follows a measurement of the volume.
func (s *Store) applyUsage() {
	s.UpdateDiskLevel()
	s.checkpoints.limitWALToFreeSpace()
}
