package replica

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// ReadRound numbers the probes with which a Host confirms reads.
type ReadRound uint64

// Read asks for a linearizable read of one group. ConfirmReads replaces all fields but GroupID with the outcome.
type Read struct {
	GroupID identity.GroupID
	// IsUrgent asks for probes at once, and not in the frames of the next batch of proposals.
	IsUrgent bool
	// IsLongPoll means that the caller waits if the log ends at Offset.
	IsLongPoll bool
	Offset     int64
	// PendingRound is set in an outcome that is not confirmed, which only a long poll gets. The caller may only Watch
	// it. Before it answers, it calls ConfirmReads again with this value, and usually gets the confirmation at once.
	PendingRound ReadRound

	// Machine reflects every write that was acknowledged before ConfirmReads was
	// called. It and AppliedIndex are valid if Err is nil.
	Machine      statemachine.Machine
	AppliedIndex raft.Index
	// IsProbed means that probes have confirmed the read, and so all groups with its quorum digest; see WatchQuorum.
	IsProbed bool
	// Leader is the group's leader as this node knew it when the read finished.
	Leader Leader
	// Err is errcode.ErrNotLeader or errcode.ErrUnavailable.
	Err error
}

type readWaiter struct {
	read    *Read
	request *request
	// round is the confirmation round that started after the read arrived, in the
	// current term, or 0.
	round uint64
}

type readQueue struct {
	// Invariant: waiters with a round come first, in the order of their rounds.
	waiters deque.Deque[readWaiter]
	// The highest rounds of the readProber for which a quorum was probed, and that one has confirmed
	// for the observed leader. With these, many readers of one group cost little more than one.
	probedRound, confirmedProbeRound ReadRound
	// deferredRound is that of the last DeferReads, until the readProber probes for it.
	deferredRound ReadRound
}

// forgetRounds makes every waiter need a new round, as a change of leader requires.
func (q *readQueue) forgetRounds() {
	q.confirmedProbeRound = 0
	for index := range q.waiters.Len() {
		q.setRound(index, 0)
	}
}

func (q *readQueue) setRound(index int, round uint64) {
	waiter := q.waiters.At(index)
	waiter.round = round
	q.waiters.Set(index, waiter)
}

// ConfirmReads confirms with a quorum that this node leads each group, and calls
// done when every element of reads has its outcome. That takes at most timeout plus two
// round trips to the most distant of the quorums.
func (h *Host) ConfirmReads(reads []Read, timeout time.Duration, done func()) {
	if len(reads) == 0 || slices.ContainsFunc(reads, h.needsConfirmationNow) {
		h.prober.add(reads, h.newRequest(len(reads), timeout, done))
		return
	}
	round := h.DeferReads(reads)
	for index := range reads {
		r := h.replicas[reads[index].GroupID]
		reads[index] = Read{GroupID: r.assignment.GroupID, PendingRound: round, Machine: r.machine, AppliedIndex: r.appliedIndex, Leader: r.observed.leader}
	}
	h.newRequest(0, timeout, done)
}

// DeferReads returns the PendingRound of reads that arrive now, and whose caller waits for an append before it
// calls ConfirmReads. The frames of that append can then carry the probes.
func (h *Host) DeferReads(reads []Read) ReadRound {
	round := h.prober.requestRound()
	for index := range reads {
		if r := h.replicas[reads[index].GroupID]; r != nil {
			if r.reads.deferredRound == 0 {
				h.prober.deferredIDs = append(h.prober.deferredIDs, r.assignment.GroupID)
			}
			r.reads.deferredRound = round
		}
	}
	return round
}

// recordLog is a machine whose readers can wait at its end. GetEndOffset is safe for concurrent use.
type recordLog interface{ GetEndOffset() int64 }

// needsConfirmationNow is false for a long poll at the end of an idle group.
func (h *Host) needsConfirmationNow(read Read) bool {
	r := h.replicas[read.GroupID]
	if !read.IsLongPoll || r == nil || !r.canServe() || r.observed.isSealed || r.hasRequests() {
		return true
	}
	return !isAtEnd(r.machine, read.Offset)
}

func isAtEnd(machine statemachine.Machine, offset int64) bool {
	log, isLog := machine.(recordLog)
	return isLog && log.GetEndOffset() == offset
}

// getReadDeadline returns the deadline of a read, or an earlier time that is still to come.
func (r *replica) getReadDeadline(parent *request, now time.Time) time.Time {
	if now.Before(parent.deadline) || !r.observed.isServing {
		return parent.deadline
	}
	return parent.deadline.Add(2 * r.group.GetQuorumRoundTripTime())
}

// queueRead confirms read with a round of its own group, for when probes cannot.
func (h *Host) queueRead(read *Read, parent *request) {
	r := h.replicas[read.GroupID]
	if r == nil {
		*read = Read{GroupID: read.GroupID, Err: errcode.ErrNotLeader}
		h.completions.finishPart(parent)
		return
	}
	r.reads.waiters.PushBack(readWaiter{read: read, request: parent})
	r.trackDeadline(parent)
	r.markReady()
}

// startRound gives a round of group to the waiters that have none, and reports whether it has started one.
func (q *readQueue) startRound(group *raft.Group, now time.Time) bool {
	if q.waiters.Len() == 0 || q.waiters.Back().round != 0 {
		return false
	}
	round, isStarted := group.StartRead(now)
	for index := q.waiters.Len() - 1; isStarted && index >= 0 && q.waiters.At(index).round == 0; index-- {
		q.setRound(index, round)
	}
	return isStarted
}

func (q *readQueue) finishConfirmed(out responder, confirmedRound uint64, outcome Read) {
	for q.waiters.Len() > 0 && q.waiters.Front().round != 0 && q.waiters.Front().round <= confirmedRound {
		out.finishRead(q.waiters.PopFront(), outcome)
	}
}

func (q *readQueue) failAll(out responder, err error) {
	for q.waiters.Len() > 0 {
		out.finishRead(q.waiters.PopFront(), Read{Err: err})
	}
}
