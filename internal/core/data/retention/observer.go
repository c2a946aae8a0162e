// Package retention tells a statemachine.Retainer what only its replica knows: when the replay has ended,
// when the last command was applied, and whether a disaster recovery has lost a deletion.
package retention

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// lostDeletionDelay lets a leader that has discarded the same files commit their deletion before a follower reports damage.
const lostDeletionDelay = 500 * time.Millisecond

// Observer belongs to one replica. It has no effect on a machine that is no Retainer.
type Observer struct {
	retainer statemachine.Retainer // or nil
	// replayEndIndex is the last index known to have committed before this process took part in the
	// group: the stored commit index, or that of the first append from a leader.
	replayEndIndex raft.Index
	hasAppend      bool
	// lastAppliedAt is the time of the last command, or zero until the replay has ended.
	lastAppliedAt time.Time
	discard       discardCheck
}

// discardCheck detects that a disaster recovery has lost the committed deletion for which a catch-up
// discarded files: the replica has since applied all that a leader has committed, and still lists them.
type discardCheck struct {
	// commitIndex is the highest index that a leader of generation has reported as committed.
	generation  raft.Generation
	commitIndex raft.Index
	// caughtUpAt is when the follower first reached commitIndex after its last catch-up, or zero.
	caughtUpAt time.Time
}

// NewObserver takes the commit index that the replica had stored.
func NewObserver(machine statemachine.Machine, storedCommitIndex raft.Index) Observer {
	retainer, _ := machine.(statemachine.Retainer)
	return Observer{retainer: retainer, replayEndIndex: storedCommitIndex}
}

// ObserveMessage receives each message that the group has accepted, and the group's term afterward.
func (o *Observer) ObserveMessage(message *raft.Message, term raft.Term) {
	if message.Kind != raft.MessageAppend || message.Term != term {
		return
	}
	o.ObserveCommitIndex(message.CommitIndex, term)
	if !o.hasAppend {
		o.hasAppend, o.replayEndIndex = true, max(o.replayEndIndex, message.CommitIndex)
	}
}

// ObserveCommitIndex receives an index that the leader of term has reported as committed.
func (o *Observer) ObserveCommitIndex(commitIndex raft.Index, term raft.Term) {
	if generation := term.GetGeneration(); generation != o.discard.generation {
		o.discard = discardCheck{generation: generation}
	}
	o.discard.commitIndex = max(o.discard.commitIndex, commitIndex)
}

// ObserveCatchUp precedes a transfer of files, which may discard some.
func (o *Observer) ObserveCatchUp() { o.discard.caughtUpAt = time.Time{} }

// ObserveCommand precedes the application of the command at index.
func (o *Observer) ObserveCommand(index raft.Index, now time.Time) {
	if o.lastAppliedAt.IsZero() {
		if o.retainer == nil || index <= o.replayEndIndex {
			return
		}
		o.retainer.ObserveReplayEnd()
	}
	o.lastAppliedAt = now
}

// ObserveFollower follows each output of a replica that knows its leader and has no transfer.
func (o *Observer) ObserveFollower(group *raft.Group, appliedIndex raft.Index, now time.Time) {
	check, term := &o.discard, group.GetTerm()
	if check.generation == 0 || check.generation != term.GetGeneration() || !check.caughtUpAt.IsZero() {
		return
	}
	// A leader's commit index is complete only once it has committed an entry of its term.
	if committed := group.GetCommittedPosition(); committed.Term == term && appliedIndex >= max(committed.Index, check.commitIndex) {
		if check.caughtUpAt = now; o.HasUnappliedDeletion() {
			o.retainer.CancelStoredDeletion() // a restart loses caughtUpAt
		}
	}
}

// ObserveLeadership is called when the replica starts to serve in term.
func (o *Observer) ObserveLeadership(term raft.Term) {
	if o.retainer != nil {
		o.cancelLostDeletion()
		o.retainer.ObserveLeadership(uint64(term))
	}
}

// ObserveTime precedes the planning of deletions, on leaders and followers. agreedTime is the cluster time as of now, or zero.
func (o *Observer) ObserveTime(agreedTime, now time.Time) {
	if now.Sub(o.discard.caughtUpAt) >= lostDeletionDelay {
		o.cancelLostDeletion()
	}
	if !agreedTime.IsZero() && !o.lastAppliedAt.IsZero() {
		o.retainer.ObserveTime(agreedTime.Add(-now.Sub(o.lastAppliedAt)))
	}
}

// HasUnappliedDeletion is that of statemachine.Retainer.
func (o *Observer) HasUnappliedDeletion() bool {
	return o.retainer != nil && o.retainer.HasUnappliedDeletion()
}

func (o *Observer) cancelLostDeletion() {
	if !o.discard.caughtUpAt.IsZero() && o.HasUnappliedDeletion() {
		o.retainer.CancelUnappliedDeletion()
	}
}
