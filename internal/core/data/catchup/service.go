// Package catchup brings a replica that is behind the leader's in-memory log up
// to date, by copying the files and a checkpoint from another replica.
//
// The receiver drives a transfer in rounds. In each, a source captures a snapshot
// at its applied index, and the receiver pulls the byte ranges that it lacks and
// makes them durable. A round copies what was appended during the previous one,
// so rounds shrink, and the first short one yields a checkpoint that the leader's
// log still follows. Files are append-only and identical on all replicas (see
// package statemachine), so every byte that has arrived stays valid across
// sources, leaders and restarts, and a source keeps no state for a transfer.
//
// Every method is called on the event loop, and every callback runs there.
// protocol.go and cursor.go define the wire and cursor formats.
package catchup

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	defaultMaxBytesPerSecond  = 4 << 30
	defaultMaxActiveTransfers = 4
	// writeQueueCount exceeds the default number of active transfers, so small
	// transfers do not wait for the syncs of large ones.
	writeQueueCount  = 8
	readQueueCount   = 8
	maxHungReadCount = 64
)

// Capture is the state of a replica at its applied index.
type Capture struct {
	Checkpoint raft.Checkpoint
	Snapshot   statemachine.Snapshot
	// AppendBytesPerSecond is the recent rate of the group.
	AppendBytesPerSecond int64
}

// Replicas gives access to the local replicas that other nodes copy from.
type Replicas interface {
	CaptureSnapshot(identity.GroupID, identity.ReplicaID) (Capture, error)
	GetMachine(identity.GroupID, identity.ReplicaID) (statemachine.Machine, error)
	// ObserveTransfer is called for each chunk, and reports whether copies delay the node's clients.
	ObserveTransfer(exceedsReservation bool) (delaysAppends bool)
	// IsStalling reports whether the machine does not run the node in time.
	IsStalling() bool
	// GetLoadBytes is pacing.Meter.GetLoadBytes.
	GetLoadBytes() int64
}

// Volume is the space accounting of the local disk. *storage.Store implements it.
type Volume interface {
	GetUsage() vfs.Usage
	IsExhausted() bool
	RecordGrowth(sizeBytes int64)
	ReportNoSpace()
}

// Config holds the dependencies and limits of a Service.
type Config struct {
	Loop      sched.Queue
	Scheduler sched.Scheduler
	FS        vfs.FS
	// Disk defaults to the vfs.GetBulkScheduler of FS.
	Disk      vfs.BulkScheduler
	Volume    Volume
	Transport *transport.Transport
	Replicas  Replicas
	Random    *rand.Rand
	Logger    *slog.Logger
	// OnFailure reports a failed sync, after which the node must exit. Other disk
	// errors are retried.
	OnFailure func(error)
	// ListPolicies returns the policy of each of groupIDs. It is called several times a second during transfers.
	ListPolicies func(groupIDs []identity.GroupID) []pacing.Policy

	// MaxBytesPerSecond limits what all transfers together receive. It defaults to 4 GiB/s.
	MaxBytesPerSecond int64
	// MaxActiveTransfers is the number of transfers with a large gap that copy at
	// the same time. It defaults to 4.
	MaxActiveTransfers int
	// ChunkBytes is the size of one read. Windows, sync intervals and the size of a
	// small gap are multiples of it. The default and maximum is 1 MiB; a simulation
	// lowers it to exercise all of those with little data.
	ChunkBytes int64
}

// observeChunk reports whether copies delay the appends of this node. One that stalls has handed over
// its leaders, and so measures no append, but the quorums of its groups may still wait for it.
func (c *Config) observeChunk(exceedsReservation bool) (delaysAppends bool) {
	return c.Replicas.ObserveTransfer(exceedsReservation) || c.Replicas.IsStalling() || c.Disk.HasSlowCommits()
}

// Stats holds the gauges and counters of a Service.
type Stats struct {
	TransferCount        int   // gauge
	WaitingTransferCount int   // gauge: not admitted
	RemainingBytes       int64 // gauge: not yet requested in the current rounds
	// ReservedBytesPerSecond is a gauge of the rate that the transfers get regardless of the client load.
	ReservedBytesPerSecond float64

	CompletedTransferCount uint64
	RoundCount             uint64
	FailedRoundCount       uint64
	ReceivedBytes          uint64 // of files
	SentBytes              uint64 // of files
}

// Service runs the transfers of one node and serves those of others.
type Service struct {
	config    Config
	startedAt time.Time
	transfers []*Transfer // all but those that wait for their first start slot
	clients   []*client   // at most one per source node
	admission admission
	window    requestWindow // restarts when the last client closes
	avoidance loadAvoidance // the same
	schedule  schedule      // the same
	writers   *sched.Pool
	server    *server
	stats     Stats
	silence   silentSources
	// spareFrames holds the frames of written chunks. It is empty while there are no clients.
	spareFrames bufferPool

	lastTransferNumber uint64
}

// NewService returns a Service that serves the streams of config.Transport.
func NewService(config Config) *Service {
	config.MaxBytesPerSecond = cmp.Or(config.MaxBytesPerSecond, defaultMaxBytesPerSecond)
	if config.Disk == nil {
		config.Disk = vfs.GetBulkScheduler(config.FS)
	}
	config.MaxActiveTransfers = cmp.Or(config.MaxActiveTransfers, defaultMaxActiveTransfers)
	config.ChunkBytes = min(cmp.Or(config.ChunkBytes, maxChunkBytes), maxChunkBytes)
	s := &Service{config: config, startedAt: config.Loop.Now(), window: requestWindow{chunkBytes: config.ChunkBytes}}
	s.window.restart()
	s.admission.trigger = sched.NewTrigger(config.Loop, s.admitTransfers)
	s.admission.waiting, s.admission.requesting = newTransferQueue(), newTransferQueue()
	s.writers = sched.NewPool(config.Scheduler, config.Loop, "catchup-write", writeQueueCount)
	s.server = &server{config: &s.config, stats: &s.stats}
	s.server.readers = sched.NewReadPool(config.Scheduler, config.Loop, "catchup-read", readQueueCount, maxHungReadCount)
	s.server.spareBuffers = bufferPool{sizeBytes: config.ChunkBytes, maxCount: serverUnsentChunks}
	s.spareFrames = bufferPool{sizeBytes: responseTrailerBytes + config.ChunkBytes, maxCount: nodeWindowChunks}
	config.Transport.HandleStreams(s.server.acceptStream)
	return s
}

// GetStats returns the current gauges and counters.
func (s *Service) GetStats() Stats {
	stats, largeGapCount := s.stats, 0
	for _, t := range s.transfers {
		stats.RemainingBytes += t.getRemainingBytes()
		if t.hasLargeGap {
			largeGapCount++
		}
	}
	stats.TransferCount, stats.ReservedBytesPerSecond = len(s.transfers)+s.admission.unstartedCount, s.getReservedRate()
	stats.WaitingTransferCount = max(largeGapCount-s.config.MaxActiveTransfers, 0) + s.admission.waiting.Len()
	return stats
}

// Close stops all transfers and keeps their cursors for the next process. It
// waits for the disk operations that are running. Start must not be called afterwards.
func (s *Service) Close() {
	s.config.Transport.HandleStreams(nil)
	s.admission.trigger.Stop()
	s.server.close()
	s.writers.Close()
	transfers := s.listTransfers()
	s.transfers = nil // so that no release has to search it
	for _, t := range transfers {
		t.stop()
		t.destination.closeFile()
		t.release()
	}
	for _, c := range slices.Clone(s.clients) {
		c.close()
	}
}

func (s *Service) listTransfers() []*Transfer {
	transfers := slices.Clone(s.transfers)
	s.admission.waiting.Ascend(func(next rankedTransfer) bool {
		if !next.transfer.isStarted {
			transfers = append(transfers, next.transfer)
		}
		return true
	})
	return transfers
}

// deleteElement removes element from list and keeps the order of the others.
func deleteElement[T comparable](list []T, element T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == element })
}
