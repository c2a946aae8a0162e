package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// replicateTo sends f whatever is due and maintains its retry timer.
func (l *leadership) replicateTo(f *follower, isNewReadRound, isCommitDue, isLazy bool, now time.Time, output *Output) {
	// A learner gets no entry before this term has a commit. Otherwise it could hold the
	// only entry of the term, and refuse every candidate that needs a unanimous vote.
	if f.bootID == 0 || !f.isVoter && !l.isServing() {
		return
	}
	if f.nextIndex <= l.local.log.base.Index && !f.isCatchingUp {
		f.isCatchingUp, f.hasReachedTail, f.isMessageDue = true, false, true
	}

	messageCount := len(output.Messages)
	switch {
	case f.isCatchingUp && f.isMessageDue:
		l.sendCatchUp(f, output)
	case l.isTimeoutNowDue(f):
		l.sendAppend(MessageTimeoutNow, f, output)
		l.transfer.hasSentTimeoutNow = true
	case !f.isCatchingUp && f.pauseDeadline.IsZero():
		l.sendEntries(f, output)
	}
	// An empty append is also the only retransmission. If an earlier append was lost
	// the follower rejects it, so entries that wait for a slow disk are not sent twice.
	isAwaited := f.isMessageDue || f.isVoter && isNewReadRound || l.local.canEndRecovery(f) && !f.hasSentRecoveryEnd
	if len(output.Messages) == messageCount && (isAwaited || isCommitDue) {
		l.sendAppend(MessageAppend, f, output).IsDeferrable = !isAwaited
	}

	switch retry := l.local.config.Limits.Retry; {
	case l.isWaitingFor(f):
		delay := retry.getDelay(f.retryCount)
		if isLazy && f.retryCount == 0 && f.isHealthy() && l.transfer.target == nil {
			delay = max(delay, l.local.config.Limits.LazyCommitDelay) // a late response is then far more likely than a lost message
		}
		f.retryDeadline = sched.GetEarlier(f.retryDeadline, now.Add(delay))
	case f.commitIndex >= l.local.commitIndex:
		f.resetRetryTimer()
	case f.retryDeadline.IsZero():
		// The hosts may defer both the announcement of the commit index and its response.
		f.retryDeadline = now.Add(retry.Max)
	}
}

// isWaitingFor reports whether f has yet to report something other than the commit index. The leader
// is idle only when this holds for no follower whose link is up, and all those know the commit index.
func (l *leadership) isWaitingFor(f *follower) bool {
	return f.matchIndex < l.local.log.getLastIndex() ||
		f.unansweredCount > 0 ||
		l.local.canEndRecovery(f) ||
		f.isVoter && max(f.readRound, l.reads.confirmedRound) < l.reads.startedRound ||
		l.transfer.target == f
}

// sendEntries fills the flow control window of f.
func (l *leadership) sendEntries(f *follower, output *Output) {
	limits := l.local.config.Limits
	for f.nextIndex <= l.local.log.getLastIndex() &&
		l.local.log.countBytes(max(f.matchIndex, f.rewindIndex), f.nextIndex-1) < limits.MaxInflightBytes {
		message := l.sendAppend(MessageAppend, f, output)
		message.Entries = l.local.log.getBatch(f.nextIndex-1, limits.MaxMessageBytes)
		f.nextIndex += Index(len(message.Entries))
	}
}

// sendAppend adds an append without entries to output and returns it for completion.
func (l *leadership) sendAppend(kind MessageKind, f *follower, output *Output) *Message {
	output.Messages = append(output.Messages, l.local.newMessage(kind, f.member, f.bootID, f.sessionID))
	message := &output.Messages[len(output.Messages)-1]
	message.Position = l.local.log.getPosition(max(f.nextIndex-1, l.local.log.base.Index))
	message.CommitIndex = l.local.commitIndex
	message.RewindCount = f.rewindCount
	message.EndsRecovery = l.local.canEndRecovery(f)
	if f.isVoter {
		message.ReadRound = l.reads.startedRound
	}
	f.sentCommitIndex, f.hasSentRecoveryEnd, f.isMessageDue = l.local.commitIndex, message.EndsRecovery, false
	return message
}
