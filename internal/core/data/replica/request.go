package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// GetMaxHoldTime returns how long requests can wait for a leader transfer and the election that
// ends it. Waiting lets the refusal name the new leader, which saves a client its backoff. The
// bound matters because responses on a connection are ordered, so a group without a leader would
// delay the others. A proposal with a shorter timeout can fail during a transfer that succeeds.
func GetMaxHoldTime(limits *raft.Limits) time.Duration {
	return limits.TransferTimeout + getElectionHoldTime(limits)
}

// getElectionHoldTime returns the longest timeout of a first election, jitter included.
func getElectionHoldTime(limits *raft.Limits) time.Duration { return 2 * limits.Election.Initial }

// request is one call of Propose or ConfirmReads, which may span many groups.
type request struct {
	pendingCount int
	startTime    time.Time
	deadline     time.Time
	done         func()
}

// newRequest returns a request of partCount parts, which may be zero.
func (h *Host) newRequest(partCount int, timeout time.Duration, done func()) *request {
	h.iteration.Schedule()
	if partCount == 0 {
		h.completions.deferCallback(done)
	}
	now := h.config.Loop.Now()
	return &request{pendingCount: partCount, startTime: now, deadline: now.Add(timeout), done: done}
}

func (r *replica) getResponder() responder { return responder{&r.host.completions, r.observed.leader} }

func (r *replica) hasRequests() bool {
	return r.proposals.countPending()+r.reads.waiters.Len() > 0
}

func (r *replica) canServe() bool {
	return r.observed.isServing && (r.isSteady || !r.group.IsTransferring())
}

// updateHoldDeadline starts the hold when requests can be neither served nor
// redirected. That includes a former leader's proposals, until it learns their outcome.
func (r *replica) updateHoldDeadline(now time.Time) {
	switch {
	case r.canServe(), r.isFollowingLeader() && r.proposals.appended.Len() == 0:
		r.holdDeadline = time.Time{}
	case r.group.IsTransferring():
		r.holdDeadline = r.group.GetTransferDeadline().Add(getElectionHoldTime(r.host.limits))
	case !r.holdDeadline.IsZero():
	case r.isBeingRemoved() && !r.isLeader() && r.proposals.appended.Len() == 0:
		// The leader has probably dropped this replica, so no election result will reach it.
		r.holdDeadline = now
	default:
		r.holdDeadline = now.Add(getElectionHoldTime(r.host.limits))
	}
}

func (r *replica) isBeingRemoved() bool {
	return r.assignment.Move.Remove.ReplicaID == r.assignment.ReplicaID
}

// refuseUnservableRequests fails the requests that should wait no longer.
func (r *replica) refuseUnservableRequests(now time.Time) {
	switch {
	case !r.hasRequests():
		return
	case sched.IsDue(r.holdDeadline, now):
		r.abandonRequests(errcode.ErrNotLeader)
	case r.isFollowingLeader():
		r.proposals.failHeld(r.getResponder(), errcode.ErrNotLeader)
		r.reads.failAll(r.getResponder(), errcode.ErrNotLeader)
	}
	if sched.IsDue(r.requestDeadline, now) {
		r.failExpiredRequests(now)
	}
}

// failExpiredRequests also advances requestDeadline. Usually that is all it does,
// because the request that set the deadline has finished.
func (r *replica) failExpiredRequests(now time.Time) {
	r.requestDeadline = time.Time{}
	for range r.reads.waiters.Len() {
		if deadline := r.getReadDeadline(r.reads.waiters.Front().request, now); sched.IsDue(deadline, now) {
			r.getResponder().finishRead(r.reads.waiters.PopFront(), Read{Err: errcode.ErrUnavailable})
		} else {
			r.requestDeadline = sched.GetEarlier(r.requestDeadline, deadline)
			r.reads.waiters.Rotate(1)
		}
	}
	r.requestDeadline = sched.GetEarlier(r.requestDeadline, r.proposals.failExpired(r.getResponder(), now))
}

func (r *replica) trackDeadline(pending *request) {
	r.requestDeadline = sched.GetEarlier(r.requestDeadline, pending.deadline)
}

// abandonRequests fails every request: with err if it had no effect, and with
// ErrUnknownOutcome if it is in the log.
func (r *replica) abandonRequests(err error) {
	r.proposals.failAppended(r.getResponder(), errcode.ErrUnknownOutcome)
	r.proposals.failHeld(r.getResponder(), err)
	r.reads.failAll(r.getResponder(), err)
}
