// Package repair finds damaged files of state machines and restores them from other
// replicas.
//
// A machine verifies every byte that it reads, and reports a file that fails. The
// repair reads that file chunk by chunk and overwrites each failing chunk with a
// peer's, which the peer has verified in turn. Files are identical on all replicas
// (see package statemachine) and hold only committed data, so any member is a valid
// source and consensus takes no part. A slow scrub reads the files that nothing else does.
//
// Methods are called on the event loop, unless their comments say otherwise.
package repair

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	// maxChunkBytes is small because a chunk shares the link with Raft messages.
	maxChunkBytes              = 256 << 10
	defaultScrubInterval       = 24 * time.Hour
	defaultScrubBytesPerSecond = 4 << 20
)

// Config holds the dependencies and limits of a Service.
type Config struct {
	Loop      sched.Queue
	Scheduler sched.Scheduler
	FS        vfs.FS
	// DataDirectory holds the scrub's cursor.
	DataDirectory string
	Transport     *transport.Transport
	Host          *replica.Host
	Logger        *slog.Logger
	// MayFreeExpiredBytes, if set, reports whether to call statemachine.FileEditor.FreeExpiredBytes now.
	MayFreeExpiredBytes func() bool

	// ChunkBytes is the unit of a repair. The default and maximum is 256 KiB.
	ChunkBytes int64
	// ScrubInterval is the time between the starts of two scrub passes, unless a pass
	// takes longer. It defaults to 24 hours.
	ScrubInterval time.Duration
	// ScrubBytesPerSecond limits the reads of the scrub. It defaults to 4 MiB/s.
	ScrubBytesPerSecond int64
}

// Stats holds the gauges and counters of a Service.
type Stats struct {
	DamagedFileCount int // gauge: reported and not yet repaired

	RepairedFileCount uint64
	RepairedBytes     uint64
	// FailedChunkCount counts the attempts in which no peer had an intact chunk, or
	// the local disk did not take it.
	FailedChunkCount uint64
	ScrubbedBytes    uint64
	ScrubPassCount   uint64
	// LastScrubTime is when the last complete pass ended, also in an earlier process, or zero.
	LastScrubTime time.Time
}

// Service repairs and scrubs the files of one node, and serves the repairs of others.
type Service struct {
	config Config
	// queue runs the disk operations that have no timeout. The repairer and the scrubber
	// each have one there at a time, and peers at most maxPendingReads.
	queue            sched.ReadQueue
	pendingReadCount int
	repairer         *repairer
	scrubber         *scrubber
	stats            Stats
	isClosed         bool

	freeingPool *sched.Pool
	// freeingEditors is the set of statemachine.FileEditor whose FreeExpiredBytes is running.
	freeingEditors sync.Map
}

// NewService returns a Service that answers on config.Transport, and starts its scrub.
func NewService(config Config) *Service {
	config.ChunkBytes = min(cmp.Or(config.ChunkBytes, maxChunkBytes), maxChunkBytes)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, defaultScrubInterval)
	config.ScrubBytesPerSecond = cmp.Or(config.ScrubBytesPerSecond, defaultScrubBytesPerSecond)
	s := &Service{config: config, queue: config.Scheduler.NewReadQueue("repair")}
	s.freeingPool = s.newReadPool()
	s.repairer, s.scrubber = newRepairer(s), startScrubber(s)
	readMethod.Handle(config.Transport, s.serveChunk)
	if config.MayFreeExpiredBytes != nil {
		s.scheduleFreeing()
	}
	return s
}

// ReportDamage has a file of the group's local replica checked and repaired. It is
// safe for concurrent use.
func (s *Service) ReportDamage(groupID identity.GroupID, fileName string) {
	s.config.Loop.Post(func() { s.repairer.addFile(groupID, fileName) })
}

// IsDiskFaulty reports whether a file stays damaged although a peer has supplied its
// bytes. Another node would then serve the clients better.
func (s *Service) IsDiskFaulty() bool { return s.repairer.hasIneffectiveWrites() }

// ListDamagedGroups returns, in order, the groups whose local replicas have a file that awaits its repair.
func (s *Service) ListDamagedGroups() (groupIDs []identity.GroupID) {
	for _, file := range s.repairer.files {
		groupIDs = append(groupIDs, file.groupID)
	}
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs)
}

// GetStats returns the current gauges and counters.
func (s *Service) GetStats() Stats {
	stats := s.stats
	stats.DamagedFileCount = len(s.repairer.files)
	if endMillis := s.scrubber.cursor.LastEndMillis; endMillis != 0 {
		stats.LastScrubTime = time.UnixMilli(endMillis)
	}
	return stats
}

// Close waits for the queued disk operations, except hung ones, and starts no more.
func (s *Service) Close() {
	s.isClosed = true
	s.repairer.trigger.Stop()
	s.scrubber.trigger.Stop()
	s.scrubber.reads.Close()
	s.freeingPool.Close()
	s.queue.Close()
}

// newReadPool returns a pool in which a sequential pass over many files continues beside a hung read.
func (s *Service) newReadPool() *sched.Pool {
	const maxHungReadCount = 16
	return sched.NewReadPool(s.config.Scheduler, s.config.Loop, "repair", 1, maxHungReadCount)
}

// runOnDisk runs work off the loop, and then done on it unless the service has closed.
func (s *Service) runOnDisk(work func() error, done func(error)) {
	s.queue.Post(func() {
		err := work()
		s.config.Loop.Post(func() {
			if !s.isClosed {
				done(err)
			}
		})
	})
}

// listFiles passes the current files of machine to done.
func (s *Service) listFiles(machine statemachine.Machine, done func([]statemachine.File)) {
	snapshot := machine.TakeSnapshot()
	var files []statemachine.File
	s.runOnDisk(func() error {
		files = snapshot.Files()
		return nil
	}, func(error) { done(files) })
}
