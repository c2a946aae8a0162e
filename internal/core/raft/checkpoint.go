package raft

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// CatchUp asks the host to fetch a checkpoint and to pass it to Install.
type CatchUp struct {
	// Sources have applied MinIndex. The leader is last.
	Sources []identity.Member
	// MinIndex is the lowest checkpoint index from which the leader can append.
	MinIndex Index
	// IsUrgent means that the group commits nothing until a voter catches up.
	IsUrgent bool
}

// CanInstall reports whether Install would accept checkpoint.
func (g *Group) CanInstall(checkpoint Checkpoint) bool {
	return g.leadership == nil && checkpoint.Position.Index > g.commitIndex && len(checkpoint.Configuration.Voters) > 0 &&
		!g.isFrozen && checkpoint.Position.Term.GetGeneration() <= g.hardState.Term.GetGeneration()
}

// Install advances the replica to checkpoint, which must be committed, if CanInstall
// allows it. Entries after a matching one stay, because they may be acknowledged.
// Output.Committed continues after the checkpoint.
func (g *Group) Install(checkpoint Checkpoint, now time.Time) {
	if !g.CanInstall(checkpoint) {
		return
	}
	g.observeTerm(checkpoint.Position.Term, now)

	w, index := &g.writes, checkpoint.Position.Index
	if g.log.hasPosition(checkpoint.Position) {
		g.log.compactThrough(index)
		g.upstream.acceptedIndex = max(g.upstream.acceptedIndex, index)
	} else {
		g.log = newEntryLog(checkpoint)
		w.invalidateAfter(g.commitIndex)
		g.upstream.acceptedIndex = index
		g.flagIfSuperseded()
	}
	// Unless the matching entry was written, the stored log may continue with conflicting entries.
	w.discardsLog = w.discardsLog || w.writtenIndex < index
	w.checkpoint, w.writtenIndex = &checkpoint, max(w.writtenIndex, index)
	g.commitIndex, g.appliedIndex = index, index
	g.upstream.catchUp, g.upstream.isRejected, g.upstream.isResponseDue = nil, false, true

	if g.leader.IsZero() {
		g.candidacy = nil // its ballots follow the previous configuration
		g.scheduleFirstElection(now)
	}
}

// Compact drops the entries up to index from memory, but none that has yet to be in Output.Committed.
func (r *localState) Compact(index Index) {
	if index = min(index, r.appliedIndex); index > r.log.base.Index {
		r.log.compactThrough(index)
	}
}

// CaptureState returns the replica's state with a checkpoint at the last applied
// index. The result does not alias the log.
func (r *localState) CaptureState() State {
	return State{
		HardState:   r.getStoredHardState(),
		Checkpoint:  r.log.buildCheckpoint(r.appliedIndex),
		Entries:     slices.Concat(r.log.getEntries(r.appliedIndex, r.log.getLastIndex())),
		CommitIndex: r.commitIndex,
	}
}

// sendCatchUp tells target where to fetch a checkpoint.
func (l *leadership) sendCatchUp(target *follower, output *Output) {
	message := l.sendAppend(MessageCatchUp, target, output)
	for _, f := range l.followers {
		if f != target && f.isResponsive() && f.commitIndex >= l.local.log.base.Index {
			message.Sources = append(message.Sources, f.member)
		}
	}
	message.Sources = append(message.Sources, l.local.config.Self)
	message.IsUrgent = target.isVoter && !l.hasQuorumWith(l.local.getConfiguration(), func(f *follower) bool {
		return f.isResponsive() && !f.isCatchingUp
	})
}
