// Package remote keeps the old segments of partitions in an object store.
//
// A leader uploads a segment, reads it back, and then proposes the command that makes
// it remote on all replicas. Until that commits, the segment is local as on any topic.
// Reads of remote segments go through a cache that never blocks. Nothing else waits
// for the store: not appends, elections, moves or starts.
//
// Unless a method says otherwise it runs on the event loop.
package remote

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const (
	pollInterval = time.Second
	// appendRatePollCount is the time constant of the average append rate.
	appendRatePollCount = 10
	// RequestProgressTimeout is objectstore.PoolConfig.ProgressTimeout for all requests but uploads.
	RequestProgressTimeout = 10 * time.Second
	// Readers of many partitions miss parts of a request, so bytes bound the loads before their number does.
	maxRunningReadCount      = 128
	maxRunningReadChunkCount = 32
	maxRunningAuditCount     = 4
	maxRunningIndexCount     = 4
)

var errNoStore = fmt.Errorf("this node knows no object store: %w", errcode.ErrUnavailable)

// Replicas is the part of replica.Host that a Service uses.
type Replicas interface {
	ScanStandings(visit func(replica.Standing), done func())
	GetStatus(identity.GroupID) (replica.Status, bool)
	Propose(proposals []*replica.Proposal, timeout time.Duration, done func())
	ObserveTransfer(exceedsReservation bool) (delaysAppends bool)
}

// Config holds the dependencies of a Service.
type Config struct {
	Loop      sched.Queue
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	Replicas  Replicas
	OpenStore objectstore.Opener
	// GetPolicy reports false for a group without remote storage.
	GetPolicy func(identity.GroupID) (policy Policy, isEnabled bool)
	// GetAgreedTime returns the cluster time, or zero.
	GetAgreedTime func() time.Time
	// SendCommit calls ProposeCommit on the leader of a group, and done in a later task.
	SendCommit func(groupID identity.GroupID, commit Commit, done func(error))
	Limits     Limits
}

// Service serves all partitions of one node. Without a store it has no queue and no timer.
type Service struct {
	config                          Config
	readPool, auditPool, uploadPool *objectstore.Pool
	checkPool, indexPool            *objectstore.Pool
	cache                           *chunkcache.Cache
	uploader                        uploader
	meter                           objectstore.Meter

	// check is nil, and the remaining fields are zero, until SetStore.
	check *storeCheck
	// writeCheck runs from repeated failures of uploads until a write succeeds, also once this node has no upload left.
	writeCheck *storeCheck
	idCheck    *idCheck
	clusterID  identity.ClusterID
	pollTimer  sched.Timer
	// partitions has the replicas with remote storage as of the last poll. sortedPartitions has them by GroupID.
	partitions       map[identity.GroupID]*partitionState
	sortedPartitions []*partitionState
	isPolling        bool
	rollBytes        int64
	// replicatedBytesPerSecond is the average append rate of all partitions, led or followed.
	replicatedBytesPerSecond float64
	stats                    Stats
}

// partitionState belongs to one machine. None of it is needed for safety.
type partitionState struct {
	groupID      identity.GroupID
	machine      *partition.Machine
	policy       Policy
	isLeader     bool
	appliedBytes int64
	// appendBytesPerSecond is an average that also a follower keeps, so that it holds from the start of a leadership.
	appendBytesPerSecond float64
	window               uploadWindow
	failure              uploadFailure
	audit                audit
	// indexRetryAt follows a failed step of planIndexEdit.
	indexRetryAt time.Time
	// indexedOffset is the local start offset at which the segment list last needed no summary.
	indexedOffset int64
}

// NewService returns a Service without a store.
func NewService(config Config) *Service {
	config.Limits = config.Limits.applyDefaults()
	newPool := func(name string, maxRunningCount int, progressTimeout time.Duration) *objectstore.Pool {
		return objectstore.NewPool(objectstore.PoolConfig{
			Scheduler: config.Scheduler, Loop: config.Loop, Name: name, MaxRunningCount: maxRunningCount, ProgressTimeout: progressTimeout,
			MaxRunningBytes: maxRunningReadChunkCount * config.Limits.ChunkBytes,
		})
	}
	s := &Service{
		config:     config,
		readPool:   newPool("remote-reads", maxRunningReadCount, RequestProgressTimeout),
		auditPool:  newPool("remote-audits", maxRunningAuditCount, RequestProgressTimeout),
		uploadPool: newPool("remote-uploads", maxRunningUploadCount+1, uploadProgressTimeout),
		checkPool:  newPool("remote-checks", 1, RequestProgressTimeout),
		indexPool:  newPool("remote-indexes", maxRunningIndexCount, RequestProgressTimeout),
	}
	s.cache = chunkcache.New(chunkcache.Config{
		Loop: config.Loop, LoadRange: s.loadRange, RequestBytes: config.Limits.ChunkBytes, CapacityBytes: config.Limits.CacheBytes,
	})
	s.uploader = uploader{loop: config.Loop, pool: s.uploadPool, chunkBytes: config.Limits.ChunkBytes, observeTransfer: config.Replicas.ObserveTransfer}
	s.uploader.trigger = sched.NewTrigger(config.Loop, s.uploader.readChunks)
	return s
}

// Close ends all requests.
func (s *Service) Close() {
	if s.pollTimer != nil {
		s.pollTimer.Stop()
	}
	s.cache.Close()
	s.uploader.trigger.Stop()
	for _, pool := range []*objectstore.Pool{s.readPool, s.auditPool, s.uploadPool, s.checkPool, s.indexPool} {
		pool.Close()
	}
}

// SetStore passes on the store of the cluster clusterID. It may repeat the current one.
func (s *Service) SetStore(clusterID identity.ClusterID, location objectstore.Location, storeID identity.Token) {
	if store := s.GetStore(); store != nil && store.Location == location && store.ID == storeID && s.clusterID == clusterID {
		return
	}
	s.clusterID, s.check = clusterID, &storeCheck{
		store: objectstore.NewStore(s.meter.WrapOpener(s.config.OpenStore), location, storeID),
		pool:  s.checkPool, clock: s.config.Loop, logger: s.config.Logger, err: errStoreUnchecked,
		operation: (*objectstore.Session).CheckStoreID, interval: StoreCheckInterval,
	}
	s.writeCheck, s.idCheck = nil, &idCheck{store: s.check.store, pool: s.uploadPool}
	if s.pollTimer == nil {
		s.pollTimer = sched.RepeatAligned(s.config.Loop, pollInterval, s.poll)
	}
}

// GetStore returns the store of the last SetStore, or nil.
func (s *Service) GetStore() *objectstore.Store {
	if s.check == nil {
		return nil
	}
	return s.check.store
}

// NewReader returns the source of the remote segments of a partition.
func (s *Service) NewReader(groupID identity.GroupID, partitionID objectstore.PartitionID) segment.RemoteReader {
	return &segmentReader{cache: s.cache, partition: partitionID, onSuspect: func(suspect segment.Segment) {
		s.config.Loop.Post(func() {
			if state := s.partitions[groupID]; state != nil {
				state.audit.addSuspect(suspect)
			}
		})
	}}
}

func (s *Service) loadRange(key string, position, sizeBytes int64, allocate func() [][]byte, done func(error)) {
	check := s.check
	if check == nil {
		s.config.Loop.Post(func() { done(errNoStore) })
		return
	}
	read := func(session *objectstore.Session) error { return session.ReadRange(key, position, allocate()) }
	s.readPool.RunTransfer(context.Background(), check.store, sizeBytes, read, func(err error) {
		if err != nil {
			s.stats.FailedReadCount++
			check.requestCheck()
		}
		done(err)
	})
}

func (s *Service) poll() {
	s.check.poll()
	if s.pollWriteCheck(); s.isPolling {
		return
	}
	s.isPolling = true
	agreedTime := s.config.GetAgreedTime()
	var activeSizes []int64
	var usage Usage
	var uploadedBytesPerSecond, replicatedBytesPerSecond float64
	s.scanPartitions(func(state *partitionState, appliedBytes int64) {
		state.appendBytesPerSecond += (float64(appliedBytes-state.appliedBytes)/pollInterval.Seconds() - state.appendBytesPerSecond) / appendRatePollCount
		if replicatedBytesPerSecond += state.appendBytesPerSecond; state.isLeader || len(state.window.uploads) > 0 {
			uploadedBytesPerSecond += state.appendBytesPerSecond
		}
		s.advanceUploads(state, agreedTime)
		active, _ := state.machine.GetActiveSegment()
		state.appliedBytes, activeSizes = appliedBytes, append(activeSizes, active.FileBytes)
		usage.addPartition(state, agreedTime)
		s.pollAudit(state, agreedTime)
	}, func() {
		s.isPolling, s.stats.Usage, s.rollBytes = false, usage, chooseRollBytes(activeSizes, &s.config.Limits)
		s.uploader.appendBytesPerSecond, s.replicatedBytesPerSecond = uploadedBytesPerSecond, replicatedBytesPerSecond
	})
}

func (s *Service) pollAudit(state *partitionState, agreedTime time.Time) {
	state.audit.scheduleListing(state.groupID, s.config.Limits.AuditInterval, state.isLeader, agreedTime)
	if s.check.err == nil {
		state.audit.poll(s.auditPool, s.check.store, s.config.Loop.Now(), func(err error) {
			s.config.Logger.Error("an object of remote storage is lost", "partition", state.policy.FormatName(), "error", err)
		})
	}
}

// scanPartitions updates partitions and sortedPartitions, and calls visit for each element. Other tasks may run in between.
func (s *Service) scanPartitions(visit func(state *partitionState, appliedBytes int64), done func()) {
	partitions, sorted := make(map[identity.GroupID]*partitionState, len(s.partitions)), make([]*partitionState, 0, len(s.partitions))
	s.config.Replicas.ScanStandings(func(standing replica.Standing) {
		policy, isEnabled := s.config.GetPolicy(standing.GroupID)
		if !isEnabled {
			return
		}
		status, _ := s.config.Replicas.GetStatus(standing.GroupID)
		machine, isPartition := status.Machine.(*partition.Machine)
		if !isPartition || status.IsSealed {
			return
		}
		state := s.partitions[status.GroupID]
		if state == nil || state.machine != machine {
			state = &partitionState{groupID: status.GroupID, machine: machine, appliedBytes: status.AppliedBytes}
			state.audit = audit{partition: policy.Partition, reader: machine.Reader}
		}
		policy.limitDefaultRetention(s.replicatedBytesPerSecond, &s.config.Limits)
		if state.policy, state.isLeader = policy, status.IsServing; !state.isLeader {
			state.failure = uploadFailure{}
		}
		partitions[status.GroupID], sorted = state, append(sorted, state)
		visit(state, status.AppliedBytes)
	}, func() {
		for _, previous := range s.sortedPartitions {
			if partitions[previous.groupID] != previous {
				previous.window.cancelFrom(0)
			}
		}
		s.partitions, s.sortedPartitions = partitions, sorted
		done()
	})
}
