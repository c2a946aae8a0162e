package replica

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// One step opens, deletes or updates at most maxStepChangeCount replicas. The elections and leader
// transfers that follow cost several times as much, so the next step waits for reconciliationStepDelay.
const (
	maxStepChangeCount      = 128
	reconciliationStepDelay = 16 * time.Millisecond
)

// reconciliation is a call of Reconcile that has yet to take full effect.
type reconciliation struct {
	assignments []*Assignment
	isRetired   func(identity.ReplicaID) bool
}

// replicaList has replicas ordered by GroupID, and the last Assignment of each.
type replicaList struct {
	sortedReplicas []*replica
	assignments    []*Assignment
}

func (l *replicaList) appendReplica(r *replica, assignment *Assignment) {
	l.sortedReplicas, l.assignments = append(l.sortedReplicas, r), append(l.assignments, assignment)
}

func (l *replicaList) dropPrefix(count int) {
	l.sortedReplicas, l.assignments = l.sortedReplicas[count:], l.assignments[count:]
}

func (l *replicaList) takePrefix(source *replicaList, count int) {
	l.sortedReplicas, l.assignments = append(l.sortedReplicas, source.sortedReplicas[:count]...), append(l.assignments, source.assignments[:count]...)
	source.dropPrefix(count)
}

// Reconcile makes the node's replicas equal to assignments, from the next iteration on and in steps.
// It is the only way to create or delete a replica: no message does either. assignments must be sorted by
// GroupID, and the caller must not modify it afterward. An element costs nothing if the last call had the same pointer.
//
// The metadata that adds or omits a ReplicaID must already be durable, so that a
// restart never finds an assignment whose state was deleted.
func (h *Host) Reconcile(self identity.NodeID, assignments []*Assignment, isRetired func(identity.ReplicaID) bool) {
	h.nodeID = self
	h.reconciliation = &reconciliation{assignments: assignments, isRetired: isRetired}
	h.iteration.Schedule()
}

// advanceReconciliation returns the time of its next step, or zero.
func (h *Host) advanceReconciliation(now time.Time) time.Time {
	target := h.reconciliation
	if target == nil {
		return time.Time{}
	}
	if delay := h.nextReconciliationAt.Sub(now); delay > 0 && delay <= reconciliationStepDelay {
		return h.nextReconciliationAt
	}
	hasUnopenedReplicas := func() bool { return h.config.Store.GetStats().ReplicaCount > len(h.replicas) }
	maxChangeCount := maxStepChangeCount
	if hasUnopenedReplicas() { // a restart opens all stored replicas before it takes any message
		maxChangeCount = len(target.assignments) + len(h.assignments)
	}
	h.isRetired = target.isRetired
	if isComplete := h.applyAssignments(target.assignments, maxChangeCount, now); !isComplete {
		h.nextReconciliationAt = now.Add(reconciliationStepDelay)
		return h.nextReconciliationAt
	}
	if h.reconciliation = nil; hasUnopenedReplicas() {
		h.config.Store.DeleteRetired(target.isRetired)
	}
	return time.Time{}
}

// applyAssignments merges the two lists, and touches only the replicas whose assignment differs.
func (h *Host) applyAssignments(targets []*Assignment, maxChangeCount int, now time.Time) (isComplete bool) {
	// The first keptCount replicas keep their indexes. next replaces the others, so a new topic or an update copies nothing.
	previous, next, keptCount := h.replicaList, replicaList{h.spareList.sortedReplicas[:0], h.spareList.assignments[:0]}, 0
	keepReplicas := func(count int) {
		if len(next.assignments) == 0 && keptCount+len(previous.assignments) == len(h.assignments) {
			keptCount += count
			previous.dropPrefix(count)
		} else {
			next.takePrefix(&previous, count)
		}
	}
	for changeCount := 0; ; {
		equalCount := 0
		for equalCount < min(len(targets), len(previous.assignments)) && targets[equalCount] == previous.assignments[equalCount] {
			equalCount++
		}
		keepReplicas(equalCount)
		targets = targets[equalCount:]
		if isComplete = len(targets)+len(previous.assignments) == 0; isComplete || changeCount >= maxChangeCount {
			break
		}
		changeCount++
		switch hasPrevious := len(previous.assignments) > 0; {
		case hasPrevious && len(targets) > 0 && previous.assignments[0].ReplicaID == targets[0].ReplicaID:
			if r := previous.sortedReplicas[0]; targets[0].differsFrom(previous.assignments[0]) {
				r.enterGeneration(*targets[0], now)
				r.updateAssignment(*targets[0], now)
			} else {
				changeCount--
			}
			previous.assignments[0] = targets[0]
			keepReplicas(1)
			targets = targets[1:]
		case hasPrevious && (len(targets) == 0 || previous.assignments[0].GroupID <= targets[0].GroupID):
			previous.sortedReplicas[0].delete()
			previous.dropPrefix(1)
		default:
			r := h.openReplica(*targets[0], now)
			r.updateAssignment(*targets[0], now)
			h.earlyPreVotes.deliverMessage(r, now)
			next.appendReplica(r, targets[0])
			targets = targets[1:]
		}
	}
	keepReplicas(len(previous.assignments))
	h.sortedReplicas = slices.Replace(h.sortedReplicas, keptCount, len(h.sortedReplicas), next.sortedReplicas...)
	h.assignments = slices.Replace(h.assignments, keptCount, len(h.assignments), next.assignments...)
	h.spareList = next
	clear(h.spareList.sortedReplicas)
	clear(h.spareList.assignments)
	return isComplete
}

// differsFrom compares the fields that affect an open replica.
func (a *Assignment) differsFrom(other *Assignment) bool {
	return a.Move != other.Move || a.PreferredLeader != other.PreferredLeader || a.IsLeaderPinned != other.IsLeaderPinned || a.Origin != other.Origin
}
