package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// MaxScanStepCount is the number of replicas that one task of a scan visits.
const MaxScanStepCount = 512

// scanStepDelay lets the loop read its sockets between two steps.
const scanStepDelay = time.Millisecond

// Standing is the part of a Status that a scan of all replicas needs. It costs a fraction of the whole.
type Standing struct {
	GroupID                 identity.GroupID
	IsServing, IsRecovering bool
	CommitIndex             raft.Index
	AppliedBytes, SizeBytes int64
}

// ScanStandings calls visit for each replica, ordered by GroupID, and then done. Other tasks run after
// each MaxScanStepCount replicas, so it may miss one that is opened meanwhile. A shorter scan ends before it returns.
func (h *Host) ScanStandings(visit func(Standing), done func()) {
	h.scanReplicas(0, func(r *replica) {
		visit(Standing{r.assignment.GroupID, r.observed.isServing, r.group.IsRecovering(), r.group.GetCommitIndex(), r.appliedBytes, r.sizeBytes})
	}, done)
}

// VisitInSteps calls visit for each of groupIDs and then done, with the steps of ScanStandings.
func (h *Host) VisitInSteps(groupIDs []identity.GroupID, visit func(identity.GroupID), done func()) {
	for _, groupID := range groupIDs[:min(len(groupIDs), MaxScanStepCount)] {
		visit(groupID)
	}
	if len(groupIDs) <= MaxScanStepCount {
		done()
		return
	}
	h.config.Loop.PostAfter(scanStepDelay, func() { h.VisitInSteps(groupIDs[MaxScanStepCount:], visit, done) })
}

func (h *Host) scanReplicas(firstID identity.GroupID, visit func(*replica), done func()) {
	index, _ := slices.BinarySearchFunc(h.sortedReplicas, firstID, func(r *replica, id identity.GroupID) int {
		return cmp.Compare(r.assignment.GroupID, id)
	})
	remaining := h.sortedReplicas[index:]
	for _, r := range remaining[:min(len(remaining), MaxScanStepCount)] {
		visit(r)
	}
	if len(remaining) <= MaxScanStepCount {
		done()
		return
	}
	nextID := remaining[MaxScanStepCount].assignment.GroupID
	h.config.Loop.PostAfter(scanStepDelay, func() { h.scanReplicas(nextID, visit, done) })
}
