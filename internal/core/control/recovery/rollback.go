package recovery

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// leaderTerms has the highest term in which each group is known to have had a leader. It omits the
// controller group, which the views of the other nodes protect.
type leaderTerms map[identity.GroupID]raft.Term

// captureLeaderTerms must precede the survey, so that an election during it is not taken for a rollback.
func (s *Service) captureLeaderTerms() leaderTerms {
	terms := leaderTerms{}
	if view := s.config.Agent.GetView(); view != nil {
		for group := range view.Groups() {
			terms[group.ID] = s.config.Agent.GetLeader(group.ID).Term
		}
	}
	delete(terms, identity.ControllerGroupID)
	return terms
}

// offsetStore is the machine of a shard of consumer groups.
type offsetStore interface {
	// CollectHighestOffsets returns the highest offset that any consumer group has committed, by partition.
	CollectHighestOffsets() map[identity.GroupID]int64
}

// isRolledBack reports whether no surveyed log has reached the known term and every committed offset. Such disks
// must not be trusted: only a new generation supersedes that term and resets the consumer groups' offsets.
func (t leaderTerms) isRolledBack(result *survey, groupID identity.GroupID) bool {
	replicas := result.replicas[groupID]
	return !slices.ContainsFunc(replicas, func(state Replica) bool { return state.Log.Last.Term >= t[groupID] }) ||
		!slices.ContainsFunc(replicas, func(state Replica) bool { return state.EndOffset >= result.highestOffsets[groupID] })
}
