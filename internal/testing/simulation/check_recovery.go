package simulation

import "github.com/churnlog/churnlog/internal/core/raft"

// checkRecovery is the rule that a replica restarts either with everything that it has told
// others, or as recovering. It fails long before a forgotten vote or entry loses a record.
const checkRecovery = "recovery"

// commitments is what a replica has most recently reported as synced.
type commitments struct {
	voteTerm   raft.Term
	matchTerm  raft.Term // in which it reported matchIndex
	matchIndex raft.Index
	// provenIndex is the highest committed entry that it reported while it was not recovering.
	provenIndex raft.Index
}

func (s *simulation) checkRestartedReplica(r *replicaRecord) {
	if r.group.IsRecovering() {
		return
	}
	s.addCount(countRestart)
	term, lastIndex := r.group.GetTerm(), r.group.GetLastIndex()
	// Only the leader of a later term may truncate acknowledged entries.
	if term < r.commitments.voteTerm || lastIndex < r.commitments.matchIndex && term <= r.commitments.matchTerm {
		reportViolation(checkRecovery, "replica %v of group %d restarts with term %d and last index %d and is not recovering, but it has reported %+v",
			r.member, r.history.groupID, term, lastIndex, r.commitments)
	}
}
