package recovery

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// appendCopiedTails adds an override for each partition of a fork whose best copied log has an uncommitted tail.
// The logs are still as they were copied, because their first election needs the controller's confirmation.
func (s *survey) appendCopiedTails(overrides []metadata.GroupOverride) []metadata.GroupOverride {
	if !s.view.IsForking() {
		return overrides
	}
	isOverrideVoter := map[identity.Member]bool{}
	for _, override := range overrides {
		for _, voter := range override.Voters {
			isOverrideVoter[voter] = true
		}
	}
	copied := s.collectCopiedReplicas()
	for group := range s.view.Groups() {
		kept := slices.DeleteFunc(copied[group.ID], func(state Replica) bool {
			return !isOverrideVoter[state.Member] && s.view.IsReplicaRetired(state.Member.ReplicaID)
		})
		if tail := s.findUncommittedTail(kept); tail != nil {
			overrides = append(overrides, metadata.GroupOverride{GroupID: group.ID, UncommittedTail: tail})
		}
	}
	return overrides
}

// findUncommittedTail returns nil if replicas prove that all records of their best log were committed,
// or if the metadata cannot store a tail.
func (s *survey) findUncommittedTail(replicas []Replica) *metadata.UncommittedTail {
	survivors := chooseSurvivors(replicas)
	if len(survivors) == 0 {
		return nil
	}
	best := survivors[0]
	startOffset := computeCommittedEndOffset(best, replicas)
	if startOffset >= best.EndOffset || !s.canStoreTails() {
		return nil
	}
	return &metadata.UncommittedTail{StartOffset: startOffset, LeaderEpoch: best.Log.Last.Term.GetLeaderEpoch()}
}

// computeCommittedEndOffset returns the end of those records of best that replicas prove to be committed.
func computeCommittedEndOffset(best Replica, replicas []Replica) (offset int64) {
	for _, state := range replicas {
		offset = max(offset, state.EndOffset-state.UncommittedRecordCount)
		if compareLogs(best, state) <= 0 && isAcceptedByMajority(state, replicas) {
			offset = max(offset, state.EndOffset)
		}
	}
	return min(offset, best.EndOffset)
}

// isAcceptedByMajority applies Raft's commit rule to the last entry of state. A stored commit index
// omits the entries of the last write, even in an idle group.
func isAcceptedByMajority(state Replica, replicas []Replica) bool {
	last, voters, acceptedCount := state.Log.Last, state.Configuration.Voters, 0
	for _, other := range replicas {
		if other.Term == last.Term && other.Log.Last.Compare(last) >= 0 && slices.Contains(voters, other.Member) {
			acceptedCount++
		}
	}
	return !state.Configuration.IsJoint() && 2*acceptedCount > len(voters)
}

func (s *survey) canStoreTails() bool { return s.view.Supports(version.UncommittedTails) }
