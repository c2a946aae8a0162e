package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/raft"
)

// enterGeneration follows a disaster recovery that kept this replica.
func (r *replica) enterGeneration(assignment Assignment, now time.Time) {
	origin := assignment.Origin
	if origin.Generation <= r.getAssignedGeneration() {
		return
	}
	r.assignment.Origin = origin
	r.freeze(now)
	// A transfer may still write bytes of the previous generation where the machine will append.
	r.catchUp.runAfterStop(func() {
		if r.isClosed || r.host.isFrozen {
			return
		}
		if err := r.group.EnterGeneration(origin, assignment.InitialVoters, assignment.SkippedTermCount, r.host.config.Loop.Now()); err != nil {
			r.host.config.Logger.Warn("the replica stays frozen", "group_id", assignment.GroupID, "error", err)
		}
		r.markReady()
	})
}

func (r *replica) getAssignedGeneration() raft.Generation {
	return max(r.assignment.Origin.Generation, r.group.GetTerm().GetGeneration())
}

func (r *replica) freeze(now time.Time) {
	r.group.Freeze(now)
	r.cancelCatchUp()
	r.markReady()
}

// FreezeReplicas ends the part of a retired node in all its groups, and deletes nothing.
// Nodes that were declared lost could otherwise still form a quorum of their own.
func (h *Host) FreezeReplicas() {
	h.isFrozen = true
	for _, r := range h.sortedReplicas {
		r.freeze(h.config.Loop.Now())
	}
}
