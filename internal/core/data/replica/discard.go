package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// lostDeletionDelay lets a leader that has discarded the same files commit their deletion before a follower reports damage.
const lostDeletionDelay = 500 * time.Millisecond

// discardCheck detects that a disaster recovery has lost the committed deletion for which a catch-up
// discarded files: the replica has since applied all that a leader has committed, and still lists them.
type discardCheck struct {
	// commitIndex is the highest index that a leader of generation has reported as committed.
	generation  raft.Generation
	commitIndex raft.Index
	// caughtUpAt is when the follower first reached commitIndex after its last catch-up, or zero.
	caughtUpAt time.Time
}

func (r *replica) raiseDiscardCheckIndex(commitIndex raft.Index) {
	check := &r.discard
	if generation := r.group.GetTerm().GetGeneration(); generation != check.generation {
		*check = discardCheck{generation: generation}
	}
	check.commitIndex = max(check.commitIndex, commitIndex)
}

func (r *replica) updateDiscardCheck(now time.Time) {
	check, term := &r.discard, r.group.GetTerm()
	if check.generation == 0 || check.generation != term.GetGeneration() || !check.caughtUpAt.IsZero() ||
		!r.isFollowingLeader() || r.catchUp.transfer != nil || r.catchUp.isStopping {
		return
	}
	// A leader's commit index is complete only once it has committed an entry of its term.
	if committed := r.group.GetCommittedPosition(); committed.Term == term && r.appliedIndex >= max(committed.Index, check.commitIndex) {
		check.caughtUpAt = now
		if retainer, isRetainer := r.machine.(statemachine.Retainer); isRetainer && retainer.HasUnappliedDeletion() {
			retainer.CancelStoredDeletion() // a restart loses caughtUpAt
		}
	}
}

func (r *replica) cancelLostDeletion(retainer statemachine.Retainer) {
	if !r.discard.caughtUpAt.IsZero() && retainer.HasUnappliedDeletion() {
		retainer.CancelUnappliedDeletion()
	}
}
