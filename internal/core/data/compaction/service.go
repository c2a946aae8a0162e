// Package compaction removes the records of a partition that a later record with the same key has superseded,
// and the tombstones that have expired.
//
// Only the leader does that. It proposes the batches that remain as commands, so all replicas keep identical
// files, and one that was away has nothing to decide. Retained records keep their offsets, order and content.
//
// A node runs one pass at a time, in bounded memory and as fast as its appends allow. The exported
// functions run on the event loop.
package compaction

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	// Compaction may always read and write minReservedRate, in bytes per second, plus reservedWorkFactor times the
	// append rate of the partitions that wait for it. A pass at a dirty ratio of 0.5 has that much work per dirty byte.
	minReservedRate    = 16 << 20
	reservedWorkFactor = 4
	// retentionTime is how long an interrupted pass keeps its memory and its spill file.
	retentionTime = 30 * time.Second
)

// Config holds the dependencies of a Service.
type Config struct {
	Loop      sched.Queue
	Scheduler sched.Scheduler
	Random    *rand.Rand
	Logger    *slog.Logger
	Limits    Limits
	// Passes create their spill files in TemporaryDirectory of FS.
	FS                 vfs.FS
	TemporaryDirectory string
	// GetAgreedTime returns the cluster time, or zero while that is unknown.
	GetAgreedTime func() time.Time
	// ObserveTransfer is pacing.Meter.ObserveTransfer for the node's appends.
	ObserveTransfer func(exceedsReservation bool) (delaysAppends bool)
	// YieldThread, if set, lets the threads that wait for the caller's core run first.
	YieldThread func()
}

// Stats holds the counters and gauges of a Service.
type Stats struct {
	// A pass finishes, is interrupted by normal operation, or fails.
	PassCount, InterruptedPassCount, FailedPassCount uint64
	// ReadBytes is the size of the batches that passes have read, and WrittenBytes of those that they have proposed.
	ReadBytes, WrittenBytes uint64
	// DueCount is the number of partitions whose pass runs or waits for its turn.
	DueCount int
}

// Service owns what the passes of a node share: their order, their thread and their rate.
type Service struct {
	config   Config
	queue    sched.ReadQueue // nil until the first pass
	limiter  pacing.Limiter
	stats    Stats
	isClosed bool
	// turns has at most one element per replica. The first one's pass is running.
	turns deque.Deque[turn]
	// appendRate is the sum over turns.
	appendRate float64
	// startedPassCount names the spill files.
	startedPassCount int
	// retained is the last interrupted pass, or nil. It is nil while a pass runs.
	retained       *pass
	retainedExpiry sched.Timer
}

// turn is one partition's request to run a pass.
type turn struct {
	appendRate float64
	start      func()
}

// NewService returns an idle Service.
func NewService(config Config) *Service {
	config.Limits = config.Limits.applyDefaults()
	return &Service{config: config}
}

// Partition is one replica, which may lead.
type Partition struct {
	GroupID   identity.GroupID
	Machine   *partition.Machine
	GetPolicy func() Policy
	// IsPaused reports whether rewrites would harm the group now, as they do a replica that copies the files.
	IsPaused func() bool
}

// NewTask returns the leader's task that compacts target.
func (s *Service) NewTask(target Partition) leadertask.Task {
	return (&cleaner{service: s, target: target}).planStep
}

// GetStats returns the current statistics.
func (s *Service) GetStats() Stats {
	stats := s.stats
	stats.DueCount = s.turns.Len()
	return stats
}

// Close waits for the running read. The leaderships must have ended.
func (s *Service) Close() {
	if s.isClosed = true; s.queue != nil {
		s.queue.Close()
	}
}

// requestTurn calls next.start, in a later task, once all earlier turns have ended.
func (s *Service) requestTurn(next turn) {
	s.appendRate += next.appendRate
	if s.turns.PushBack(next); s.turns.Len() == 1 {
		s.config.Loop.Post(next.start)
	}
}

func (s *Service) endTurn() {
	if s.appendRate -= s.turns.PopFront().appendRate; s.turns.Len() > 0 {
		s.config.Loop.Post(s.turns.Front().start)
	}
}

func (s *Service) hasWaitingTurns() bool { return s.turns.Len() > 1 }

// acquirePass returns the retained pass if that can follow planned, and otherwise a new one.
func (s *Service) acquirePass(reader *partition.Reader, planned *plan) *pass {
	if retained := s.retained; retained != nil && retained.scanner.reader == reader && retained.adoptPlan(planned) {
		s.retainedExpiry.Stop()
		s.retained = nil
		return retained
	}
	s.closeRetained()
	s.startedPassCount++
	spillPath := filepath.Join(s.config.TemporaryDirectory, fmt.Sprint("compaction-", s.startedPassCount))
	return newPass(reader, planned, s.config.Limits, s.config.Random.Uint64(), s.config.FS, spillPath)
}

// retainPass requires that interrupted does not advance. It closes the pass if another may be about to start.
func (s *Service) retainPass(interrupted *pass) {
	s.closeRetained()
	if s.turns.Len() > 0 {
		s.closePass(interrupted)
		return
	}
	s.retained, s.retainedExpiry = interrupted, s.config.Loop.PostAfter(retentionTime, s.closeRetained)
}

func (s *Service) closeRetained() {
	if s.retained != nil {
		s.retainedExpiry.Stop()
		s.closePass(s.retained)
		s.retained = nil
	}
}

// closePass requires that ended does not advance.
func (s *Service) closePass(ended *pass) {
	if ended.spill.writer != nil && !s.isClosed {
		s.queue.Post(ended.close)
	}
}

// runPaced calls running.advance off the loop as soon as the rate allows, and then done on the loop.
func (s *Service) runPaced(running *pass, done func(*output, error)) {
	loop := s.config.Loop
	if s.isClosed {
		return
	}
	if pause := s.limiter.GetPause(loop.Now()); pause > 0 {
		loop.PostAfter(pause, func() { s.runPaced(running, done) })
		return
	}
	if s.queue == nil {
		s.queue = s.config.Scheduler.NewReadQueue("compaction")
	}
	// A step that yields for this long still keeps the reserved rate.
	maxYieldTime := time.Duration(float64(s.config.Limits.ReadBytes) / 2 / s.getReservedRate() * float64(time.Second))
	s.queue.Post(func() {
		running.yielder = yielder{clock: loop, yieldThread: s.config.YieldThread, deadline: loop.Now().Add(maxYieldTime)}
		previousReadBytes, previousSpillBytes := running.scanner.totalBytes, running.spill.transferredBytes
		next, err := running.advance()
		loop.Post(func() {
			s.chargeStep(running.scanner.totalBytes-previousReadBytes, running.spill.transferredBytes-previousSpillBytes, next)
			done(next, err)
		})
	})
}

func (s *Service) getReservedRate() float64 { return minReservedRate + reservedWorkFactor*s.appendRate }

func (s *Service) chargeStep(readBytes, spillBytes int64, next *output) {
	var writtenBytes int64
	if next != nil {
		writtenBytes = int64(len(next.chunk.Batches))
	}
	s.stats.ReadBytes += uint64(readBytes)
	s.stats.WrittenBytes += uint64(writtenBytes)
	s.limiter.ChargeStep(readBytes+spillBytes+writtenBytes, s.getReservedRate(), s.config.ObserveTransfer, s.config.Loop.Now())
}
