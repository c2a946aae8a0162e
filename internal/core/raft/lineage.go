package raft

import "github.com/churnlog/churnlog/internal/base/identity"

// A copy of a data directory may run beside its original, so one ReplicaID can have several
// processes. A recovery entry replaces all earlier lineages of a replica with the one that it
// names, like a change of the configuration that takes effect when it is appended:
//
//  1. A candidate or leader whose log has the entry counts no other lineage toward a
//     majority. The entry commits on a quorum without them, so every later leader has it.
//  2. The new lineage counts only once the entry is committed, because until then it is
//     flagged. So an entry names only a process whose flag is durable and is not being cleared.
//  3. A replica that finds itself superseded sets its flag, and recovers like an old disk.

// isSuperseded reports whether a replica that is not flagged has been replaced by another
// lineage. With a shutdownPosition it has been passed to TrustDisk, and awaits its own entry.
func (t recoveryTable) isSuperseded(replicaID identity.ReplicaID, lineageID identity.LineageID, shutdownPosition Position) bool {
	return shutdownPosition == Position{} && t.findLast(replicaID).LineageID.ConflictsWith(lineageID)
}

// flagIfSuperseded must follow every addition to the recovery table of a follower.
func (r *localState) flagIfSuperseded() {
	stored := r.getStoredHardState()
	if !stored.IsRecovering && r.log.recoveries.isSuperseded(r.config.Self.ReplicaID, r.config.LineageID, stored.ShutdownPosition) {
		r.hardState.IsRecovering, r.writes.recoveryEndSequence = true, 0
		r.writes.markFlagChanged()
	}
}

// getFollowerProof is getSenderProof for a response in the session of f.
func (r *localState) getFollowerProof(f *follower, response *Message) diskProof {
	if f.hasResponded && f.proof == proofComplete {
		return proofComplete
	}
	proof := r.getSenderProof(response, f.lineageID)
	precedesRecovery := f.recoveryIndex != noRecoveryIndex && response.MatchIndex < f.recoveryIndex
	if proof == proofComplete && precedesRecovery && response.ShutdownPosition == (Position{}) {
		return proofSuperseded // the follower sent response before it set its flag
	}
	return proof
}
