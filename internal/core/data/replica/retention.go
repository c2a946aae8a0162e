package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// retentionPauseDelay is how long a deletion stays unconfirmed before Status reports it.
const retentionPauseDelay = 5 * time.Second

// retentionState belongs to a replica whose machine is a statemachine.Retainer.
type retentionState struct {
	// isDeleting is set from the planning of a deletion until it is discarded or has its outcome.
	isDeleting bool
	// unconfirmedSince is when the first of consecutive unconfirmed deletions was planned, or zero.
	unconfirmedSince time.Time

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

// enforceRetention confirms the policy after planning a deletion, and proposes that same
// deletion. It therefore covers no record that was appended after a change of the policy.
func (r *replica) enforceRetention(agreedTime, now time.Time) {
	retainer, isRetainer := r.machine.(statemachine.Retainer)
	if !isRetainer {
		return
	}
	if now.Sub(r.discard.caughtUpAt) >= lostDeletionDelay {
		r.cancelLostDeletion(retainer)
	}
	state := &r.retention
	if !agreedTime.IsZero() && !state.lastAppliedAt.IsZero() {
		retainer.ObserveTime(agreedTime.Add(-now.Sub(state.lastAppliedAt)))
	}
	if state.isDeleting {
		return
	}
	var command []byte
	var isPolicyUnchanged func() bool
	if r.observed.isServing {
		command, isPolicyUnchanged = retainer.PlanDeletion(agreedTime)
	}
	if command == nil {
		state.unconfirmedSince = time.Time{}
		return
	}
	if state.isDeleting = true; state.unconfirmedSince.IsZero() {
		state.unconfirmedSince = now
	}
	leader, finish := r.observed.leader, func() { state.isDeleting = false }
	r.host.config.SyncMetadata(func(err error) {
		if err == nil {
			state.unconfirmedSince = time.Time{}
		}
		if err != nil || r.observed.leader != leader || !isPolicyUnchanged() {
			finish()
			return
		}
		r.proposeOwnCommand(command, finish)
	})
}

func (r *replica) isRetentionPaused() bool {
	since := r.retention.unconfirmedSince
	return !since.IsZero() && r.host.config.Loop.Now().Sub(since) > retentionPauseDelay
}
