package replica

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Read asks for a linearizable read of one group. ConfirmReads sets all fields but GroupID.
type Read struct {
	GroupID identity.GroupID
	// Machine reflects every write that was acknowledged before ConfirmReads was
	// called. It and AppliedIndex are valid if Err is nil.
	Machine      statemachine.Machine
	AppliedIndex raft.Index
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
	// The readProber's last round that included the group, and one that a quorum has confirmed
	// for the observed leader. With these, many readers of one group cost little more than one.
	probedRound, confirmedProbeRound uint64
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
	h.prober.add(reads, h.newRequest(len(reads), timeout, done))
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
		h.finishPart(parent)
		return
	}
	r.reads.waiters.PushBack(readWaiter{read: read, request: parent})
	r.trackDeadline(parent)
	r.markReady()
}

// startReadRound gives a round to the waiters that have none.
func (r *replica) startReadRound(now time.Time) {
	queue := &r.reads
	if queue.waiters.Len() == 0 || queue.waiters.Back().round != 0 {
		return
	}
	round, isStarted := r.group.StartRead(now)
	if !isStarted {
		return
	}
	r.host.stats.ReadRoundCount++
	for index := queue.waiters.Len() - 1; index >= 0 && queue.waiters.At(index).round == 0; index-- {
		queue.setRound(index, round)
	}
}

func (r *replica) finishConfirmedReads(confirmedRound uint64) {
	for waiters := &r.reads.waiters; waiters.Len() > 0; {
		if round := waiters.Front().round; round == 0 || round > confirmedRound {
			return
		}
		r.finishFirstRead(Read{Machine: r.machine, AppliedIndex: r.appliedIndex})
	}
}

func (r *replica) failReads(err error) {
	for r.reads.waiters.Len() > 0 {
		r.finishFirstRead(Read{Err: err})
	}
}

func (r *replica) finishFirstRead(outcome Read) {
	r.finishRead(r.reads.waiters.PopFront(), outcome)
}

func (r *replica) finishRead(waiter readWaiter, outcome Read) {
	outcome.GroupID, outcome.Leader = r.assignment.GroupID, r.observed.leader
	*waiter.read = outcome
	r.host.finishPart(waiter.request)
}
