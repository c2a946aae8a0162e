package replica

import (
	"errors"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// overloadPause is how long proposals wait before they check a full node again.
	overloadPause         = 2 * time.Millisecond
	plannedCommandTimeout = 30 * time.Second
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
	// Err is errcode.ErrNotLeader, errcode.ErrUnavailable or ErrDiskFull if the command
	// can never commit, and errcode.ErrUnknownOutcome if it may.
	Err error
	// Leader is the group's leader as this node knew it when the proposal finished.
	Leader Leader

	request  *request
	position raft.Position
	charge   windowCharge
}

type proposalQueue struct {
	// held proposals are not in the log yet.
	held deque.Deque[*Proposal]
	// appended proposals are in the log and not applied. Invariant: they have the same
	// term, because a leader appends only after it has applied an entry of its own term.
	appended deque.Deque[*Proposal]
	// pausedUntil is when backpressure admits the next proposal.
	pausedUntil time.Time
	// awaitsWindow is set while the replica is in the queue of the proposalWindow.
	awaitsWindow bool
	// awaitsBatch is set while the batcher lists the replica.
	awaitsBatch bool
	// hasPlannedCommand is set while a command from Machine.PlanCommand is pending.
	hasPlannedCommand bool
}

// Propose replicates the commands, in order within each group, and calls done when
// every proposal has its outcome, which takes at most timeout.
func (h *Host) Propose(proposals []*Proposal, timeout time.Duration, done func()) {
	parent := h.newRequest(len(proposals), timeout, done)
	h.stats.ProposalCount += uint64(len(proposals))
	for _, proposal := range proposals {
		previous := proposal.Previous
		proposal.Previous, proposal.request = nil, parent
		switch r := h.replicas[proposal.GroupID]; {
		case r == nil:
			h.finishProposal(proposal, Leader{}, errcode.ErrNotLeader)
		case previous == nil || previous.Err == nil:
			r.holdProposal(proposal)
		case errors.Is(previous.Err, errcode.ErrNotLeader), errors.Is(previous.Err, ErrDiskFull):
			h.finishProposal(proposal, r.observed.leader, previous.Err)
		default:
			h.finishProposal(proposal, r.observed.leader, errcode.ErrUnavailable)
		}
	}
}

func (r *replica) holdProposal(proposal *Proposal) {
	r.proposals.held.PushBack(proposal)
	r.trackDeadline(proposal.request)
	r.host.batch.proposedBytes += len(proposal.Command)
	if !r.canServe() || !r.host.batch.deferReplica(r) {
		r.markReady()
	}
}

func (h *Host) finishProposal(proposal *Proposal, leader Leader, err error) {
	if err != nil {
		h.stats.FailedProposalCount++
	}
	proposal.Leader, proposal.Err = leader, err
	h.window.releaseCharge(proposal)
	h.finishPart(proposal.request)
	proposal.request = nil
}

func (r *replica) failProposals(queue *deque.Deque[*Proposal], err error) {
	for queue.Len() > 0 {
		r.host.finishProposal(queue.PopFront(), r.observed.leader, err)
	}
}

func (r *replica) appendHeldProposals(now time.Time) {
	queue := &r.proposals
	if queue.held.Len() == 0 || !r.canServe() || r.group.GetTerm() != r.observed.leader.Term || now.Before(queue.pausedUntil) {
		return
	}
	if r.host.batch.deferReplica(r) {
		return
	}
	if r.isOutOfSpace() {
		r.refuseLimitedProposals()
	}
	if r.host.isDiskBacklogged() || r.isLogFull() {
		queue.pausedUntil = now.Add(overloadPause)
		return
	}
	limit, appendedBytes := r.updateThrottle(), int64(0)
	for queue.held.Len() > 0 && appendedBytes < limit.getBurstBytes() {
		proposal := queue.held.Front()
		if !r.host.window.chargeProposal(r, proposal) {
			break
		}
		position, isAppended := r.group.Propose(proposal.Command)
		if !isAppended {
			r.host.window.releaseCharge(proposal)
			break
		}
		proposal.position = position
		appendedBytes += int64(len(proposal.Command))
		queue.appended.PushBack(queue.held.PopFront())
	}
	queue.pausedUntil = now.Add(limit.getPause(appendedBytes))
}

func (r *replica) refuseLimitedProposals() {
	held := &r.proposals.held
	for range held.Len() {
		if proposal := held.PopFront(); proposal.IgnoresDiskLimit {
			held.PushBack(proposal)
		} else {
			r.host.finishProposal(proposal, r.observed.leader, ErrDiskFull)
		}
	}
}

// finishAppendedProposals finishes the proposals whose outcome the applied entry decides.
func (r *replica) finishAppendedProposals(entry *raft.Entry, result statemachine.Result, now time.Time) {
	queue := &r.proposals
	if queue.appended.Len() == 0 {
		return
	}
	switch first := queue.appended.Front(); {
	case first.position == raft.Position{Index: entry.Index, Term: entry.Term}:
		first.Result = result
		if r.assignment.Kind == statemachine.KindPartition {
			r.host.latency.RecordAppend(first.request.startTime, now)
		}
		r.host.finishProposal(queue.appended.PopFront(), r.observed.leader, nil)
	case first.position.Term < entry.Term:
		// Terms never decrease along a log, so no entry of an earlier term can follow.
		r.failProposals(&queue.appended, errcode.ErrNotLeader)
		r.failProposals(&queue.held, errcode.ErrNotLeader)
	}
}

// ProposePlannedCommands makes the leaders of the given groups on this node plan a
// command now, instead of at their next periodic check.
func (h *Host) ProposePlannedCommands(groupIDs []identity.GroupID) {
	for _, groupID := range groupIDs {
		if r := h.replicas[groupID]; r != nil && r.observed.isServing {
			r.proposePlannedCommand()
		}
	}
}

func (r *replica) proposePlannedCommand() {
	if r.proposals.hasPlannedCommand {
		return
	}
	command := r.machine.PlanCommand(r.host.config.GetAgreedTime())
	if command == nil {
		return
	}
	r.proposals.hasPlannedCommand = true
	proposal := &Proposal{GroupID: r.assignment.GroupID, Command: command, IgnoresDiskLimit: true}
	r.host.Propose([]*Proposal{proposal}, plannedCommandTimeout, func() { r.proposals.hasPlannedCommand = false })
}
