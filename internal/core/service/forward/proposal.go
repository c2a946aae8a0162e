package forward

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// submission is one call of Propose.
type submission struct {
	pendingCount int
	deadline     time.Time
	isAbandoned  func() bool // may be nil
	done         func()
}

// entry is one proposal on its way to the leader.
type entry struct {
	proposal   *replica.Proposal
	submission *submission
	lane       *lane
	// attempt receives the outcome of the last attempt. Only a final one is copied to
	// proposal, because the proposals behind it fail if it has an error.
	attempt    replica.Proposal
	isAnswered bool
	// isDelayed is set if the entry may be sent after the task that proposed it.
	isDelayed bool
}

// mustRefuse reports whether e gets no further attempt.
func (e *entry) mustRefuse(now time.Time) bool {
	previous, parent := e.proposal.Previous, e.submission
	return (previous != nil && previous.Err != nil) || sched.IsDue(parent.deadline, now) ||
		(e.isDelayed && parent.isAbandoned != nil && parent.isAbandoned())
}

// lane keeps the proposals of one group in order.
//
// All sent entries have the same destination, which refuses those that follow one that
// failed. After a failure the lane sends nothing until all are answered, and then repeats
// the refused ones first. So no entry overtakes one that is repeated.
type lane struct {
	route
	destination destination
	// Invariant: the concatenation of the three queues is in the order of Propose.
	refused, sent, unsent deque.Deque[*entry]
	isPaused              bool // from a failure until resumeSending
	idleTime              time.Duration
}

// Propose is replica.Host.Propose for partitions that any node leads. proposals is not
// empty. If a leader falls silent, the outcome may take silenceTimeout longer than timeout.
func (r *Router) Propose(proposals []*replica.Proposal, timeout time.Duration, done func()) {
	r.ProposeUnlessAbandoned(proposals, timeout, nil, done)
}

// ProposeUnlessAbandoned is Propose that calls isAbandoned before each delayed or repeated attempt,
// and refuses the proposal if that returns true.
func (r *Router) ProposeUnlessAbandoned(proposals []*replica.Proposal, timeout time.Duration, isAbandoned func() bool, done func()) {
	now := r.config.Loop.Now()
	parent := &submission{pendingCount: len(proposals), deadline: now.Add(timeout), isAbandoned: isAbandoned, done: done}
	entries := make([]entry, len(proposals))
	for index, proposal := range proposals {
		l := r.ensureLane(proposal.GroupID)
		entries[index] = entry{proposal: proposal, submission: parent, lane: l}
		l.unsent.PushBack(&entries[index])
		l.sendEntries(now)
		entries[index].isDelayed = true
	}
}

func (r *Router) ensureLane(groupID identity.GroupID) *lane {
	l := r.lanes[groupID]
	if l == nil {
		l = &lane{route: route{router: r, groupID: groupID}}
		r.lanes[groupID] = l
		r.scheduleTick()
	}
	l.idleTime = 0
	return l
}

// measureIdleTime counts one tick.
func (l *lane) measureIdleTime() time.Duration {
	if !l.isPaused && l.sent.Len() == 0 {
		l.idleTime += tickInterval
	}
	return l.idleTime
}

func (l *lane) sendEntries(now time.Time) {
	for !l.isPaused && l.unsent.Len() > 0 {
		e := l.unsent.PopFront()
		if e.mustRefuse(now) {
			e.attempt.Err = errcode.ErrUnavailable
			e.finish()
		} else {
			l.sendEntry(e, e.submission.deadline.Sub(now))
		}
	}
}

func (l *lane) sendEntry(e *entry, timeout time.Duration) {
	r := l.router
	e.attempt = replica.Proposal{GroupID: l.groupID, Command: e.proposal.Command, IgnoresDiskLimit: e.proposal.IgnoresDiskLimit}
	e.isAnswered = false
	if l.sent.Len() == 0 {
		l.destination = l.chooseDestination()
	}
	l.sent.PushBack(e)
	if r.isLocal(l.destination.nodeID) {
		if count := l.sent.Len(); count > 1 {
			e.attempt.Previous = &l.sent.At(count - 2).attempt
		}
		r.config.Host.Propose([]*replica.Proposal{&e.attempt}, timeout, e.handleAnswer)
		return
	}
	r.stats.ForwardedProposalCount++
	c := r.ensureChannel(l.destination.nodeID)
	request := proposeRequest{GroupID: l.groupID, Timeout: timeout, ResponseCount: c.responseCount, IgnoresDiskLimit: e.attempt.IgnoresDiskLimit}
	startCall(c, messagePropose, request, e.attempt.Command, func(response proposeResponse, err error) {
		if e.attempt.Err = err; err == nil {
			response.copyTo(&e.attempt)
			r.config.Cluster.ObserveNewNode(response.Leader.NodeID, response.LeaderAddresses)
		}
		e.handleAnswer()
	})
}

func (e *entry) handleAnswer() {
	l := e.lane
	e.isAnswered = true
	l.isPaused = l.isPaused || e.attempt.Err != nil
	for l.sent.Len() > 0 && l.sent.Front().isAnswered {
		first := l.sent.PopFront()
		l.recordOutcome(l.destination, first.attempt.Leader, first.attempt.Err)
		if isRefusal(first.attempt.Err) {
			l.refused.PushBack(first)
		} else {
			first.finish()
		}
	}
	if l.isPaused && l.sent.Len() == 0 {
		l.retryRefusedEntries()
	}
}

func (l *lane) retryRefusedEntries() {
	delay, isRetried := l.planRetry()
	for l.refused.Len() > 0 {
		if isRetried {
			l.unsent.PushFront(l.refused.PopBack())
		} else {
			l.refused.PopFront().finish()
		}
	}
	l.router.config.Loop.PostAfter(delay, l.resumeSending)
}

func (l *lane) resumeSending() {
	l.isPaused = false
	l.sendEntries(l.router.config.Loop.Now())
}

// finish makes the outcome of the last attempt final.
func (e *entry) finish() {
	proposal := e.proposal
	proposal.Previous = nil
	proposal.Result, proposal.Err, proposal.Leader, proposal.Times = e.attempt.Result, e.attempt.Err, e.attempt.Leader, e.attempt.Times
	if e.submission.pendingCount--; e.submission.pendingCount == 0 {
		// The callback may call Propose, which must not find a lane in the middle of an update.
		e.lane.router.config.Loop.Post(e.submission.done)
	}
}
