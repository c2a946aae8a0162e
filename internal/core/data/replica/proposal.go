package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Proposal is one command for one group, and its outcome.
type Proposal struct {
	GroupID identity.GroupID
	// Command becomes part of the log and must never change.
	Command []byte
	// Previous is the unanswered proposal that the same client sent to the same group
	// before this one, if any. If it has failed, this one is refused too, so that the
	// client's retries keep their order. Propose clears the field.
	Previous *Proposal
	// IgnoresDiskLimit exempts a small command that may free space from ErrDiskFull.
	IgnoresDiskLimit bool

	// Result is what the machine returned. It is valid if Err is nil.
	Result statemachine.Result
	// Err is errcode.ErrNotLeader, errcode.ErrUnavailable, ErrDiskFull or that of Config.CheckCommand if the command
	// can never commit, and errcode.ErrUnknownOutcome if it may.
	Err error
	// Leader is the group's leader as this node knew it when the proposal finished.
	Leader Leader
	Times  ProposalTimes

	request  *request
	position raft.Position
	grant    admission.Grant
}

// ProposalTimes has the progress of a proposal on this node. AdmittedAt is zero until its admission, and the others until its commit.
type ProposalTimes struct {
	AdmittedAt time.Time
	// DurableAt is the end of the leader's WAL sync, or CommittedAt if the followers were faster.
	DurableAt   time.Time
	CommittedAt time.Time
}

// A queue that has reached busyQueueLength keeps busyQueueCapacity. It would otherwise shrink and grow with each batch.
const busyQueueLength, busyQueueCapacity = 32, 128

type proposalQueue struct {
	// held proposals are not in the log yet.
	held deque.Deque[*Proposal]
	// appended proposals are in the log and not applied. Invariant: they have the same
	// term, because a leader appends only after it has applied an entry of its own term.
	appended deque.Deque[*Proposal]
	// flow is in the admission queue whenever held has proposals that the group can append.
	flow admission.Flow
	// unloggedCount is the number of the last appended proposals that the group has yet to receive.
	// It is 0 except between an admission and the process that directly follows.
	unloggedCount int
	// distanceEpoch is that of the Host at the last updateDistance.
	distanceEpoch uint64
	// syncs has at most one element for each entry from the last committed proposal on, in ascending order.
	syncs []walSync
}

func (q *proposalQueue) countPending() int { return q.held.Len() + q.appended.Len() }

// logAdmitted appends the admitted proposals to the log of group.
func (q *proposalQueue) logAdmitted(group *raft.Group) {
	for ; q.unloggedCount > 0; q.unloggedCount-- {
		index := q.appended.Len() - q.unloggedCount
		if ahead := index + maxPrefetchedReplicaCount; ahead < q.appended.Len() {
			prefetch.Object(q.appended.At(ahead))
		}
		proposal := q.appended.At(index)
		position, isAppended := group.Propose(proposal.Command)
		if !isAppended {
			panic(fmt.Sprintf("group %d: a serving leader refused a proposal in term %d", proposal.GroupID, group.GetTerm()))
		}
		proposal.position = position
	}
}

// Propose replicates the commands, in order within each group, and calls done when
// every proposal has its outcome, which takes at most timeout.
func (h *Host) Propose(proposals []*Proposal, timeout time.Duration, done func()) {
	parent := h.newRequest(len(proposals), timeout, done)
	h.stats.ProposalCount += uint64(len(proposals))
	for _, proposal := range proposals {
		prefetch.Elements(proposal.Command[:min(len(proposal.Command), 1)])
	}
	for index, proposal := range proposals {
		prefetchProposers(h.replicas, proposals, index)
		previous := proposal.Previous
		proposal.Previous, proposal.request = nil, parent
		switch r := h.replicas[proposal.GroupID]; {
		case r == nil:
			h.completions.failProposal(proposal, Leader{}, errcode.ErrNotLeader)
		case !proposal.IgnoresDiskLimit && h.config.IsAppendSuspended(proposal.GroupID):
			h.completions.failProposal(proposal, r.observed.leader, errcode.ErrUnavailable)
		case previous == nil || previous.Err == nil:
			r.holdProposal(proposal)
		case errors.Is(previous.Err, errcode.ErrNotLeader), errors.Is(previous.Err, ErrDiskFull):
			h.completions.failProposal(proposal, r.observed.leader, previous.Err)
		default:
			h.completions.failProposal(proposal, r.observed.leader, errcode.ErrUnavailable)
		}
	}
}

func (r *replica) holdProposal(proposal *Proposal) {
	if r.observed.isServing {
		if err := r.host.config.CheckCommand(r.machine, proposal.Command); err != nil {
			r.host.completions.failProposal(proposal, r.observed.leader, err)
			return
		}
	}
	if r.proposals.held.PushBack(proposal); r.proposals.held.Len() == busyQueueLength {
		r.proposals.held.SetBaseCap(busyQueueCapacity)
		r.proposals.appended.SetBaseCap(busyQueueCapacity)
	}
	r.trackDeadline(proposal.request)
	if !r.canAppend() {
		r.markReady()
		return
	}
	r.host.timers.schedule(r, r.requestDeadline)
	r.host.admission.Enqueue(&r.proposals.flow, len(proposal.Command))
}

func (q *proposalQueue) failHeld(out responder, err error) {
	for q.held.Len() > 0 {
		out.failProposal(q.held.PopFront(), err)
	}
}

func (q *proposalQueue) failAppended(out responder, err error) {
	for q.appended.Len() > 0 {
		out.failProposal(q.appended.PopFront(), err)
	}
}

// failExpired returns the earliest deadline that remains, or a time before it, or zero.
func (q *proposalQueue) failExpired(out responder, now time.Time) (deadline time.Time) {
	hasExpired := false
	failDue := func(queue *deque.Deque[*Proposal], err error) {
		for range queue.Len() {
			if proposal := queue.Front(); sched.IsDue(proposal.request.deadline, now) {
				out.failProposal(queue.PopFront(), err)
				hasExpired = true
			} else {
				deadline = sched.GetEarlier(deadline, proposal.request.deadline)
				queue.Rotate(1)
			}
		}
	}
	failDue(&q.appended, errcode.ErrUnknownOutcome)
	if failDue(&q.held, errcode.ErrUnavailable); hasExpired {
		q.failHeld(out, errcode.ErrUnavailable) // a held proposal must not overtake the retry of an expired one
	}
	return deadline
}

// getReservedBytes exempts the controller and the consumer groups from the limit that partitions share.
func getReservedBytes(kind statemachine.Kind) int {
	if kind == statemachine.KindPartition {
		return admission.DefaultReservedBytes
	}
	return math.MaxInt
}

func (r *replica) canAppend() bool { return r.canServe() && !r.isLogFull() }

// enqueueHeldProposals resumes the proposals that were held while the group could not append.
func (r *replica) enqueueHeldProposals() {
	if r.proposals.held.Len() > 0 && r.canAppend() {
		r.host.admission.Enqueue(&r.proposals.flow, 0)
	}
}

// PrepareProposal implements admission.Source. It requires that r.observed is current.
func (r *replica) PrepareProposal() (sizeBytes int, arrivedAt time.Time, exists bool) {
	held := &r.proposals.held
	if r.proposals.distanceEpoch != r.host.distanceEpoch {
		r.updateDistance()
	}
	if held.Len() > 0 && r.canServe() {
		if r.space.isOutOfSpace(r.peerIDs) {
			r.proposals.refuseLimited(r.getResponder(), ErrDiskFull)
		} else if !r.isSteady && r.retention.HasUnappliedDeletion() {
			r.proposals.refuseLimited(r.getResponder(), errcode.ErrUnavailable)
		}
	}
	if held.Len() == 0 || !r.canAppend() {
		return 0, time.Time{}, false
	}
	return len(held.Front().Command), held.Front().request.startTime, true
}

// AppendProposal implements admission.Source.
func (r *replica) AppendProposal(grant admission.Grant) {
	proposal := r.proposals.held.PopFront()
	if held := &r.proposals.held; held.Len() > 1 { // for the flow's next two turns
		prefetch.Object(held.Front().request)
		prefetch.Object(held.At(1))
	}
	if r.proposals.appended.Len() == 0 {
		r.proposals.syncs = r.proposals.syncs[:0] // they may be of entries that a later leader has replaced
	}
	proposal.grant, proposal.Times = grant, ProposalTimes{AdmittedAt: grant.GetAdmissionTime()}
	r.proposals.appended.PushBack(proposal)
	r.proposals.unloggedCount++
	r.addToReadyList()
}

// refuseLimited fails the held proposals without IgnoresDiskLimit.
func (q *proposalQueue) refuseLimited(out responder, err error) {
	held := &q.held
	for range held.Len() {
		if proposal := held.PopFront(); proposal.IgnoresDiskLimit {
			held.PushBack(proposal)
		} else {
			out.failProposal(proposal, err)
		}
	}
}

// walSync is the time at which a leader's log became durable up to an index.
type walSync struct {
	index   raft.Index
	endedAt time.Time
}

// recordDurability visits no proposal, because that would cost a cache miss for each.
func (q *proposalQueue) recordDurability(durableIndex raft.Index, now time.Time) {
	if q.appended.Len() > 0 && (len(q.syncs) == 0 || q.syncs[len(q.syncs)-1].index < durableIndex) {
		q.syncs = append(q.syncs, walSync{durableIndex, now})
	}
}

// takeDurableTime returns when the entry at index became durable, or now if it is not. It forgets the earlier syncs.
func (q *proposalQueue) takeDurableTime(index raft.Index, now time.Time) time.Time {
	for position, sync := range q.syncs {
		if sync.index >= index {
			q.syncs = slices.Delete(q.syncs, 0, position)
			return sync.endedAt
		}
	}
	q.syncs = q.syncs[:0]
	return now
}

// finishApplied ends the proposals whose outcome the applied entry decides. It returns the proposal of entry, if any, for
// completions.finishCommit, and uses out.completions only after a change of the term.
func (q *proposalQueue) finishApplied(out responder, entry *raft.Entry, result statemachine.Result, now time.Time) (committed commit, exists bool) {
	if q.appended.Len() == 0 {
		return commit{}, false
	}
	switch first := q.appended.Front(); {
	case first.position == raft.Position{Index: entry.Index, Term: entry.Term}:
		committed, first.Result = commit{grant: first.grant, request: first.request, isBackground: result.IsBackground}, result
		first.Times.DurableAt, first.Times.CommittedAt = q.takeDurableTime(entry.Index, now), now
		first.Leader, first.Err, first.grant, first.request = out.leader, nil, admission.Grant{}, nil
		q.appended.PopFront()
		return committed, true
	case first.position.Term < entry.Term:
		// Terms never decrease along a log, so no entry of an earlier term can follow.
		q.failAppended(out, errcode.ErrNotLeader)
		q.failHeld(out, errcode.ErrNotLeader)
	}
	return commit{}, false
}
