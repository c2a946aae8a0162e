package raft

import (
	"slices"
	"time"
)

// writeTracker records which part of the state has been handed out in a Write, and
// which part is durable.
type writeTracker struct {
	lastSequence, durableSequence uint64
	// hardStateSequence is the write that holds, or will hold, the latest hard state.
	hardStateSequence uint64
	// recoveryEndSequence is the unacknowledged write that clears IsRecovering, or 0.
	recoveryEndSequence uint64
	// flagSequence is the last write that sets or clears IsRecovering.
	flagSequence uint64

	// Both indexes describe the log as it is now: replacing an entry lowers them.
	writtenIndex, durableIndex Index
	// unacknowledged has one element per write after durableSequence.
	unacknowledged []Index

	// The installation that the next write holds.
	checkpoint  *Checkpoint
	discardsLog bool
}

func (w *writeTracker) markHardStateChanged() { w.hardStateSequence = w.lastSequence + 1 }

func (w *writeTracker) isHardStateDurable() bool { return w.hardStateSequence <= w.durableSequence }

func (w *writeTracker) markFlagChanged() {
	w.markHardStateChanged()
	w.flagSequence = w.hardStateSequence
}

func (w *writeTracker) isFlagDurable() bool { return w.flagSequence <= w.durableSequence }

// invalidateAfter records that the entries after index were replaced, so that the
// acknowledgement of an earlier write does not count for their successors.
func (w *writeTracker) invalidateAfter(index Index) {
	w.writtenIndex, w.durableIndex = min(w.writtenIndex, index), min(w.durableIndex, index)
	for offset, lastIndex := range w.unacknowledged {
		w.unacknowledged[offset] = min(lastIndex, index)
	}
}

// takeWrite fills write, which is zero, if any persistent state has changed.
func (r *localState) takeWrite(write *Write) {
	w, lastIndex := &r.writes, r.log.getLastIndex()
	hasHardStateChanged := w.hardStateSequence > w.lastSequence
	if !hasHardStateChanged && w.checkpoint == nil && w.writtenIndex == lastIndex {
		return
	}
	if hasHardStateChanged || w.lastSequence == 0 {
		write.HardState, write.HasHardState = r.getStoredHardState(), true
	}
	w.lastSequence++
	write.Sequence = w.lastSequence
	write.Checkpoint, write.DiscardsLog = w.checkpoint, w.discardsLog
	write.Entries = r.log.getEntries(w.writtenIndex, lastIndex)
	write.CommitIndex = r.commitIndex

	w.checkpoint, w.discardsLog, w.writtenIndex = nil, false, lastIndex
	w.unacknowledged = append(w.unacknowledged, lastIndex)
}

// getStoredHardState returns the hard state that belongs on disk.
func (r *localState) getStoredHardState() HardState {
	stored := r.hardState
	stored.IsRecovering = stored.IsRecovering && r.writes.recoveryEndSequence == 0
	return stored
}

// AcknowledgeWrite reports that the writes up to sequence are durable.
func (g *Group) AcknowledgeWrite(sequence uint64, now time.Time) {
	w := &g.writes
	if sequence <= w.durableSequence {
		return
	}
	count := int(sequence - w.durableSequence)
	w.durableSequence, w.durableIndex = sequence, w.unacknowledged[count-1]
	w.unacknowledged = slices.Delete(w.unacknowledged, 0, count)

	if w.recoveryEndSequence != 0 && w.recoveryEndSequence <= sequence {
		w.recoveryEndSequence, g.hardState.IsRecovering, g.upstream.isResponseDue = 0, false, true
	}
	g.releaseVote()
	if g.GetRole() == RoleCandidate {
		g.countBallots(now)
	}
}
