package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// replicateTo sends f whatever is due and maintains its retry timer.
func (g *Group) replicateTo(f *follower, isNewReadRound, isCommitDue, isLazy bool, now time.Time, output *Output) {
	// A learner gets no entry before this term has a commit. Otherwise it could hold the
	// only entry of the term, and refuse every candidate that needs a unanimous vote.
	if f.bootID == 0 || !f.isVoter && !g.IsServing() {
		return
	}
	if f.nextIndex <= g.log.base.Index && !f.isCatchingUp {
		f.isCatchingUp, f.hasReachedTail, f.isMessageDue = true, false, true
	}

	messageCount := len(output.Messages)
	switch {
	case f.isCatchingUp && f.isMessageDue:
		g.sendCatchUp(f, output)
	case g.isTimeoutNowDue(f):
		g.sendAppend(MessageTimeoutNow, f, output)
		g.leadership.transfer.hasSentTimeoutNow = true
	case !f.isCatchingUp && f.pauseDeadline.IsZero():
		g.sendEntries(f, output)
	}
	// An empty append is also the only retransmission. If an earlier append was lost
	// the follower rejects it, so entries that wait for a slow disk are not sent twice.
	isAwaited := f.isMessageDue || f.isVoter && isNewReadRound || g.canEndRecovery(f) && !f.hasSentRecoveryEnd
	if len(output.Messages) == messageCount && (isAwaited || isCommitDue) {
		g.sendAppend(MessageAppend, f, output).IsDeferrable = !isAwaited
	}

	switch retry := g.config.Limits.Retry; {
	case g.isWaitingFor(f):
		delay := retry.getDelay(f.retryCount)
		if isLazy && f.retryCount == 0 && f.isHealthy() && g.leadership.transfer.target == nil {
			delay = max(delay, g.config.Limits.LazyCommitDelay) // a late response is then far more likely than a lost message
		}
		f.retryDeadline = sched.GetEarlier(f.retryDeadline, now.Add(delay))
	case f.commitIndex >= g.commitIndex:
		f.resetRetryTimer()
	case f.retryDeadline.IsZero():
		// The hosts may defer both the announcement of the commit index and its response.
		f.retryDeadline = now.Add(retry.Max)
	}
}

// isWaitingFor reports whether f has yet to report something other than the commit index. The leader
// is idle only when this holds for no follower whose link is up, and all those know the commit index.
func (g *Group) isWaitingFor(f *follower) bool {
	l := g.leadership
	return f.matchIndex < g.log.getLastIndex() ||
		f.unansweredCount > 0 ||
		g.canEndRecovery(f) ||
		f.isVoter && max(f.readRound, l.reads.confirmedRound) < l.reads.startedRound ||
		l.transfer.target == f
}

// sendEntries fills the flow control window of f.
func (g *Group) sendEntries(f *follower, output *Output) {
	limits := g.config.Limits
	for f.nextIndex <= g.log.getLastIndex() &&
		g.log.countBytes(max(f.matchIndex, f.rewindIndex), f.nextIndex-1) < limits.MaxInflightBytes {
		message := g.sendAppend(MessageAppend, f, output)
		message.Entries = g.log.getBatch(f.nextIndex-1, limits.MaxMessageBytes)
		f.nextIndex += Index(len(message.Entries))
	}
}

// sendAppend adds an append without entries to output and returns it for completion.
func (g *Group) sendAppend(kind MessageKind, f *follower, output *Output) *Message {
	output.Messages = append(output.Messages, g.newMessage(kind, f.member, f.bootID, f.sessionID))
	message := &output.Messages[len(output.Messages)-1]
	message.Position = g.log.getPosition(max(f.nextIndex-1, g.log.base.Index))
	message.CommitIndex = g.commitIndex
	message.RewindCount = f.rewindCount
	message.EndsRecovery = g.canEndRecovery(f)
	if f.isVoter {
		message.ReadRound = g.leadership.reads.startedRound
	}
	f.sentCommitIndex, f.hasSentRecoveryEnd, f.isMessageDue = g.commitIndex, message.EndsRecovery, false
	return message
}
