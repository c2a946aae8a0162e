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

// minSpreadStepCount is the number of replicas that one task of a spread scan visits while the loop is on time.
const minSpreadStepCount = 64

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

// scanReplicas is ScanStandings for replicas. If it needs several steps, it spreads smaller ones over spreadTime, unless that is 0.
// Steps at full speed take most of the loop's time, so the appends of a busy node would queue during the whole scan.
func (h *Host) scanReplicas(spreadTime time.Duration, visit func(*replica), done func()) {
	replicaCount, stepDelay := len(h.sortedReplicas), scanStepDelay
	isSpread := spreadTime > 0 && replicaCount > MaxScanStepCount
	if isSpread {
		stepDelay = max(spreadTime*minSpreadStepCount/time.Duration(replicaCount), scanStepDelay)
	}
	previousStepAt := h.config.Loop.Now()
	var runStep func(firstID identity.GroupID)
	runStep = func(firstID identity.GroupID) {
		stepCount := MaxScanStepCount
		if now := h.config.Loop.Now(); isSpread {
			dueCount := int(float64(replicaCount) * float64(now.Sub(previousStepAt)) / float64(spreadTime))
			stepCount, previousStepAt = min(max(dueCount, minSpreadStepCount), MaxScanStepCount), now
		}
		remaining := h.listReplicasFrom(firstID)
		for _, r := range remaining[:min(len(remaining), stepCount)] {
			visit(r)
		}
		if len(remaining) <= stepCount {
			done()
			return
		}
		nextID := remaining[stepCount].assignment.GroupID
		h.config.Loop.PostAfter(stepDelay, func() { runStep(nextID) })
	}
	runStep(0)
}

func (h *Host) listReplicasFrom(firstID identity.GroupID) []*replica {
	index, _ := slices.BinarySearchFunc(h.sortedReplicas, firstID, func(r *replica, id identity.GroupID) int {
		return cmp.Compare(r.assignment.GroupID, id)
	})
	return h.sortedReplicas[index:]
}
