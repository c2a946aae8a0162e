package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// retentionState belongs to a replica whose machine is a statemachine.Retainer.
type retentionState struct {
	// replayEndIndex is the last index known to have committed before this process took part in the
	// group: the stored commit index, or that of the first append from a leader.
	replayEndIndex raft.Index
	hasAppend      bool
	// lastAppliedAt is the time of the last command, or zero until the replay has ended.
	lastAppliedAt time.Time
}

// observeMessage receives each message that the group has accepted.
func (r *replica) observeMessage(message *raft.Message) {
	if message.Kind != raft.MessageAppend || message.Term != r.group.GetTerm() {
		return
	}
	r.raiseDiscardCheckIndex(message.CommitIndex)
	if state := &r.retention; !state.hasAppend {
		state.hasAppend, state.replayEndIndex = true, max(state.replayEndIndex, message.CommitIndex)
	}
}

// observeCommand precedes the application of the command at index.
func (r *replica) observeCommand(index raft.Index, now time.Time) {
	state := &r.retention
	if state.lastAppliedAt.IsZero() {
		retainer, isRetainer := r.machine.(statemachine.Retainer)
		if !isRetainer || index <= state.replayEndIndex {
			return
		}
		retainer.ObserveReplayEnd()
	}
	state.lastAppliedAt = now
}

// observeRetentionTime precedes the planning of deletions, on leaders and followers.
func (r *replica) observeRetentionTime(agreedTime, now time.Time) {
	retainer, isRetainer := r.machine.(statemachine.Retainer)
	if !isRetainer {
		return
	}
	if now.Sub(r.discard.caughtUpAt) >= lostDeletionDelay {
		r.cancelLostDeletion(retainer)
	}
	if lastAppliedAt := r.retention.lastAppliedAt; !agreedTime.IsZero() && !lastAppliedAt.IsZero() {
		retainer.ObserveTime(agreedTime.Add(-now.Sub(lastAppliedAt)))
	}
}
