package remote

import (
	"cmp"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// Usage is the size of the partitions with remote storage that one node leads, so sums over nodes count each once.
type Usage struct {
	PartitionCount int   `cbor:"1,keyasint"`
	LocalBytes     int64 `cbor:"2,keyasint"`
	RemoteBytes    int64 `cbor:"3,keyasint"`
	// DueBytes is the part of LocalBytes that exceeds the local retention.
	DueBytes           int64 `cbor:"4,keyasint"`
	RemoteSegmentCount int   `cbor:"5,keyasint"`
}

// Stats holds the gauges, as of the last second, and the counters of a Service.
type Stats struct {
	Usage
	Cache   chunkcache.Stats
	Traffic objectstore.Traffic
	// IsStoreFailing means that the node cannot read the store's ID.
	IsStoreFailing bool
	LossCount      int

	UploadCount, UploadedBytes         uint64
	FailedUploadCount, FailedReadCount uint64
}

func (u *Usage) addPartition(state *partitionState, now time.Time) {
	if !state.isLeader {
		return
	}
	u.PartitionCount++
	u.LocalBytes += state.machine.SizeBytes()
	u.RemoteBytes += state.machine.GetRetainedBytes() - state.machine.SizeBytes()
	u.RemoteSegmentCount += state.machine.CountRemoteSegments()
	for due := range state.policy.listDueSegments(state.machine, now) {
		u.DueBytes += due.FileBytes
	}
}

// GetStats returns the current statistics.
func (s *Service) GetStats() Stats {
	stats := s.stats
	stats.Cache, stats.IsStoreFailing, stats.LossCount = s.cache.GetStats(), s.check.isFailing(), len(s.ListLosses())
	stats.Traffic = s.meter.GetTraffic()
	return stats
}

// Loss is the newest missing or damaged object of a partition.
type Loss struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// EndOffset is the start offset from which no retained record is known to be lost.
	EndOffset int64  `cbor:"2,keyasint"`
	Cause     string `cbor:"3,keyasint"`
}

// ListLosses returns what reads and audits of this node's replicas have found, by GroupID.
func (s *Service) ListLosses() (losses []Loss) {
	for _, state := range s.sortedPartitions {
		if found := &state.audit; found.lossErr != nil && found.suspect.EndOffset > state.machine.GetOffsets().Start {
			losses = append(losses, Loss{GroupID: state.groupID, EndOffset: found.suspect.EndOffset, Cause: found.lossErr.Error()})
		}
	}
	return losses
}

// DescribeProblem returns why this node does not upload or read, or "".
func (s *Service) DescribeProblem() string {
	if s.check.isFailing() {
		return fmt.Sprintf("remote reads fail and local segments accumulate: %v", s.check.err)
	}
	for _, state := range s.sortedPartitions {
		if state.failure.count >= minReportedFailureCount {
			return fmt.Sprintf("uploads of %s fail, so its local segments accumulate: %v", state.policy.FormatName(), state.failure.err)
		}
	}
	if s.writeCheck.isFailing() {
		return fmt.Sprintf("uploads from this node would fail: %v", s.writeCheck.err)
	}
	return ""
}

// SumInheritedBytes returns the part of Usage.RemoteBytes that an ancestor of this cluster has uploaded.
func (s *Service) SumInheritedBytes() (sizeBytes int64) {
	for _, state := range s.sortedPartitions {
		for remote := range state.machine.ListSegments(0) {
			if !state.isLeader || !remote.IsRemote || remote.Object.ClusterID == s.clusterID {
				break // a fork uploads only after what it has inherited
			}
			sizeBytes += remote.FileBytes
		}
	}
	return sizeBytes
}

// CompareListings checks that store lists an object of the expected size for each remote segment of the partitions that
// this node leads. It calls done with the groups that it has checked, and the newest unlisted segment of each that has one.
func (s *Service) CompareListings(store *objectstore.Store, done func(groupIDs []identity.GroupID, losses []Loss, err error)) {
	s.scanPartitions(func(*partitionState, int64) {}, func() { s.compareListings(store, done) })
}

func (s *Service) compareListings(store *objectstore.Store, done func(groupIDs []identity.GroupID, losses []Loss, err error)) {
	var groupIDs []identity.GroupID
	var losses []Loss
	var firstErr error
	sched.RunForEach(s.sortedPartitions, func(_ int, state *partitionState, finish func()) {
		if !state.isLeader {
			finish()
			return
		}
		state.audit.compareListing(s.auditPool, store, func(unlisted segment.Segment, err error) {
			if groupIDs, firstErr = append(groupIDs, state.groupID), cmp.Or(firstErr, err); unlisted.IsRemote {
				cause := fmt.Sprintf("%s has no intact object %q of %d bytes", store.Location.URL, getKey(state.policy.Partition, unlisted), unlisted.GetObjectBytes())
				losses = append(losses, Loss{GroupID: state.groupID, EndOffset: unlisted.EndOffset, Cause: cause})
				state.audit.addSuspect(unlisted)
			}
			finish()
		})
	}, func() { done(groupIDs, losses, firstErr) })
}
