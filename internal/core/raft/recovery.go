package raft

import (
	"cmp"
	"math"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// noRecoveryIndex is the recoveryIndex of a session that no entry names yet.
const noRecoveryIndex Index = math.MaxUint64

// StartRecovery sets IsRecovering in a stored state that may be outdated. With
// isAfterShutdown, the state is that of an orderly shutdown of the machine, after which no
// process could resume it without a recovery. A recovering state keeps its shutdown record.
func (s *State) StartRecovery(isAfterShutdown bool) {
	if s.HardState.IsRecovering {
		return
	}
	s.HardState.IsRecovering, s.HardState.ShutdownPosition = true, Position{}
	if isAfterShutdown {
		s.HardState.ShutdownPosition = s.Checkpoint.Position
		if count := len(s.Entries); count > 0 {
			s.HardState.ShutdownPosition = s.Entries[count-1].getPosition()
		}
	}
}

// TrustDisk clears IsRecovering without a proof, on an operator's assertion that the
// replica has forgotten nothing. If that is wrong, committed entries may be lost. It
// does nothing on an empty replica, or on one whose leader can end the recovery safely.
// A shutdown record stays until a leader has revoked it, because a backup may have it too.
// Any other replica gets one, so that a leader appends the entry that names its lineage.
func (g *Group) TrustDisk() {
	if g.getStoredHardState().IsRecovering && g.leader.IsZero() && g.log.getLastIndex() > 0 {
		g.hardState.ShutdownPosition = cmp.Or(g.hardState.ShutdownPosition, g.log.getLastPosition())
		g.clearRecoveringFlag()
	}
}

// endRecovery requires that the recovery entry of this process is synced and committed. A
// checkpoint may have superseded that entry while the leader's message was in transit.
func (r *localState) endRecovery() {
	if r.hardState.IsRecovering && r.log.recoveries.isSuperseded(r.config.Self.ReplicaID, r.config.LineageID, Position{}) {
		return
	}
	r.clearRecoveringFlag()
	if r.hardState.ShutdownPosition != (Position{}) {
		r.hardState.ShutdownPosition = Position{}
		r.writes.markHardStateChanged()
		r.flagIfSuperseded()
	}
}

// clearRecoveringFlag clears the flag on disk, and in memory once that is durable. Otherwise
// a process crash could bring the flag back after a promotion has relied on its absence.
func (r *localState) clearRecoveringFlag() {
	if w := &r.writes; r.hardState.IsRecovering && w.recoveryEndSequence == 0 {
		w.markFlagChanged()
		w.recoveryEndSequence = w.hardStateSequence
	}
}

// getSenderProof checks the sender's lineageID and the shutdown record in response against this replica's log.
func (r *localState) getSenderProof(response *Message, lineageID identity.LineageID) diskProof {
	switch {
	case response.IsRecovering:
		return r.log.recoveries.checkShutdownRecord(response.From.ReplicaID, response.FromBootID, response.ShutdownPosition)
	case r.log.recoveries.isSuperseded(response.From.ReplicaID, lineageID, response.ShutdownPosition):
		return proofSuperseded
	default:
		return proofComplete
	}
}

func (g *Group) getOwnProof() diskProof {
	switch {
	case g.leadership != nil:
		return g.leadership.getOwnProof()
	case !g.hardState.IsRecovering:
		return proofComplete
	default:
		return g.log.recoveries.checkShutdownRecord(g.config.Self.ReplicaID, g.config.BootID, g.hardState.ShutdownPosition)
	}
}

func (s *session) needsRecovery() bool {
	return s.proof.isFlagged() || s.hasShutdownRecord
}

// getMinRecoveringIndex returns the first index that is newer than the processes of all
// recovering voters. An earlier entry could collect its acknowledgements from one old
// disk after another, with a recovery under a later leader in between.
func (l *leadership) getMinRecoveringIndex() Index {
	var index Index
	for _, f := range l.followers {
		if f.isVoter && f.proof != proofComplete {
			index = max(index, f.recoveryIndex)
		}
	}
	return index
}

// canEndRecovery reports whether f has synced its recovery entry and that entry is
// committed. A quorum then holds an entry that is newer than anything f forgot, so f
// has every entry that it acknowledged and none of its forgotten votes can win.
func (r *localState) canEndRecovery(f *follower) bool {
	return f.needsRecovery() && min(f.matchIndex, r.commitIndex) >= f.recoveryIndex
}

// appendFirstEntry starts the term. The entry is also the recovery entry of the leader
// and of the voters that were recovering in ballots, which saves them a round trip.
func (l *leadership) appendFirstEntry(ballots []ballot) {
	var recoveries []Recovery
	if l.local.hardState.IsRecovering || l.local.hardState.ShutdownPosition != (Position{}) {
		recoveries = append(recoveries, newRecovery(l.local.config.Self.ReplicaID, l.local.config.BootID, l.local.config.LineageID, l.getOwnProof()))
	}
	for _, b := range ballots {
		if f := l.findFollower(b.voter.ReplicaID); f != nil && f.bootID == b.bootID && b.proof.isFlagged() {
			f.recoveryIndex = l.firstIndex
			recoveries = append(recoveries, newRecovery(b.voter.ReplicaID, b.bootID, b.lineageID, b.proof))
		}
	}
	if len(recoveries) == 0 {
		l.local.appendEntry(EntryNoOp, nil)
	} else {
		l.local.appendEntry(EntryRecovery, codec.Marshal(recoveries))
	}
}

// appendRecoveryEntry appends one entry for the followers that need one in their session.
func (l *leadership) appendRecoveryEntry() {
	var recoveries []Recovery
	for _, f := range l.followers {
		if f.needsRecovery() && f.recoveryIndex == noRecoveryIndex {
			f.recoveryIndex = l.local.log.getLastIndex() + 1
			recoveries = append(recoveries, newRecovery(f.member.ReplicaID, f.bootID, f.lineageID, f.proof))
		}
	}
	if len(recoveries) > 0 {
		l.local.appendEntry(EntryRecovery, codec.Marshal(recoveries))
	}
}

func newRecovery(replicaID identity.ReplicaID, bootID identity.BootID, lineageID identity.LineageID, proof diskProof) Recovery {
	if proof != proofShutdown {
		return Recovery{ReplicaID: replicaID, LineageID: lineageID}
	}
	return Recovery{ReplicaID: replicaID, LineageID: lineageID, ExemptBootID: bootID}
}
