package compaction

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	// A copy pauses a pass for minCopyPause, plus the time of the partition's bytes at minCopyRate per second.
	minCopyPause = time.Minute
	minCopyRate  = 4 << 20
	// An exhausted disk takes a rewrite if it then keeps minFreeFraction, which is half of what that level reserves.
	// rewriteSpaceFactor counts the WAL, the output, and the previous sources, which a checkpoint unlinks.
	minFreeFraction    = 0.01
	rewriteSpaceFactor = 3
	// A report of free space is requested again after spaceReportInterval, and expires after spaceReportTimeout.
	spaceReportInterval = 500 * time.Millisecond
	spaceReportTimeout  = 3 * time.Second
)

type spaceReport struct {
	TotalBytes     int64 `cbor:"1,keyasint"`
	AvailableBytes int64 `cbor:"2,keyasint"`
}

var spaceMethod = transport.Method[struct{}, spaceReport]{Name: "compaction.get_space"}

// ServeSpaceReports answers the leaders whose rewrites need the disk that getUsage describes.
func ServeSpaceReports(peers *transport.Transport, getUsage func() vfs.Usage) {
	spaceMethod.Handle(peers, func(_ identity.NodeID, _ struct{}, respond func(spaceReport, error)) {
		respond(spaceReport(getUsage()), nil)
	})
}

// PauseCauses is what a rewrite could harm in a group.
type PauseCauses struct {
	// HasCopy is set while a live replica copies the files, which a rewrite makes obsolete.
	HasCopy bool
	// ExhaustedNodeIDs lists the nodes that would receive the rewrite although their disks are exhausted.
	ExhaustedNodeIDs []identity.NodeID
}

// PauseRule decides when the passes of one partition wait. A copy that never ends, or an exhausted disk
// that has room for one segment, must not stop compaction, which may be all that frees space.
type PauseRule struct {
	Clock     sched.Clock
	Transport *transport.Transport
	Machine   *partition.Machine
	GetCauses func() PauseCauses

	// copyStartedAt and copySeenAt are the first and the last of consecutive calls with a copy.
	copyStartedAt, copySeenAt time.Time

	reports               map[identity.NodeID]spaceReport
	requestedAt, reportAt time.Time
}

// IsPaused implements Partition.IsPaused.
func (r *PauseRule) IsPaused() bool {
	causes, now := r.GetCauses(), r.Clock.Now()
	isPausedForCopy := r.observeCopy(causes.HasCopy, now)
	return !r.hasSpace(causes.ExhaustedNodeIDs, now) || isPausedForCopy
}

func (r *PauseRule) observeCopy(hasCopy bool, now time.Time) (isPaused bool) {
	if !hasCopy {
		r.copySeenAt = time.Time{}
		return false
	}
	if now.Sub(r.copySeenAt) > minCopyPause {
		r.copyStartedAt = now
	}
	r.copySeenAt = now
	return now.Sub(r.copyStartedAt) < minCopyPause+time.Duration(r.Machine.SizeBytes()/minCopyRate)*time.Second
}

func (r *PauseRule) hasSpace(nodeIDs []identity.NodeID, now time.Time) bool {
	if len(nodeIDs) == 0 {
		r.reports = nil
		return true
	}
	if now.Sub(r.requestedAt) >= spaceReportInterval {
		r.requestedAt = now
		spaceMethod.CallAll(r.Transport, nodeIDs, struct{}{}, spaceReportTimeout, func(reports map[identity.NodeID]spaceReport) {
			if now.After(r.reportAt) {
				r.reports, r.reportAt = reports, now
			}
		})
	}
	requiredBytes := rewriteSpaceFactor * min(r.Machine.SizeBytes(), partition.MaxSegmentBytes)
	for _, nodeID := range nodeIDs {
		if report := r.reports[nodeID]; report.AvailableBytes <= int64(minFreeFraction*float64(report.TotalBytes))+requiredBytes {
			return false
		}
	}
	return now.Sub(r.reportAt) < spaceReportTimeout
}
