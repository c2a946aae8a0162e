package recovery

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// listForkChanges returns all overrides of a history that starts at now.
func (s *survey) listForkChanges(now time.Time) []metadata.GroupOverride {
	overrides := s.appendCopiedTails(s.listOverrides())
	if s.view.IsForking() && s.view.Supports(version.ForkEpochs) {
		overrides = append(overrides, metadata.GroupOverride{SkippedTermCount: max(raft.ComputeSkippedTermCount(now), 1)})
	}
	return overrides
}

// listOverrides restarts the groups of a fork that were created or moved during the backup, where that loses
// nothing from before it. It restarts the other partitions too, so that none reuses a leader epoch of
// the original cluster. Until the history starts, each copy has the replicas of its own stored view.
func (s *survey) listOverrides() (overrides []metadata.GroupOverride) {
	if !s.view.IsForking() {
		return nil
	}
	copied := s.collectCopiedReplicas()
	for group := range s.view.Groups() {
		replicas := copied[group.ID]
		if !s.mayMembersLackEntries(group, replicas) {
			replicas = s.omitRemovedNodes(replicas)
		}
		switch {
		case group.ID == identity.ControllerGroupID:
		case len(replicas) == 0 && s.wereMembersCopiedBefore(group):
			overrides = append(overrides, metadata.GroupOverride{GroupID: group.ID})
		case hasOtherVoters(replicas, group) && isLatestLogComplete(replicas):
			// A copy may have deleted a voter that the others wait for. Former voters could also elect a leader
			// in a term that a later copy has from the original cluster.
			overrides = append(overrides, newRestartOverride(group.ID, chooseSurvivors(replicas)))
		case s.isBestLogRetired(replicas) && !isLatestLogComplete(replicas):
			// The view would delete that log. It may lack committed entries, so a restart needs the operator's consent.
			voters := []identity.Member{chooseSurvivors(replicas)[0].Member}
			overrides = append(overrides, metadata.GroupOverride{GroupID: group.ID, Voters: voters, IsRestartDeferred: true})
		case group.Kind == statemachine.KindPartition && len(chooseSurvivors(replicas)) > 0 && isLatestLogComplete(replicas):
			overrides = append(overrides, newRestartOverride(group.ID, chooseCopiedVoters(replicas, group)))
		}
	}
	for index, override := range overrides {
		for _, voter := range override.Voters {
			if node, isRemoved := s.removedNodes[voter.NodeID]; isRemoved {
				overrides[index].RemovedNodes = append(overrides[index].RemovedNodes, node)
			}
		}
	}
	return overrides
}

// newRestartOverride starts a generation with the log of survivors[0].
func newRestartOverride(groupID identity.GroupID, survivors []Replica) metadata.GroupOverride {
	override := metadata.GroupOverride{GroupID: groupID, Log: survivors[0].Log}
	for _, survivor := range survivors {
		override.Voters = append(override.Voters, survivor.Member)
	}
	return override
}

// chooseCopiedVoters is chooseSurvivors, but it keeps every voter that has a log, so that a restore copies nothing.
// A recovery keeps only two in order to notice a log that grows after the survey. The logs of a fork cannot.
func chooseCopiedVoters(replicas []Replica, group metadata.Group) []Replica {
	survivors := chooseSurvivors(replicas)
	best := survivors[0]
	if !slices.Contains(group.Voters, best.Member) {
		return survivors
	}
	return append([]Replica{best}, slices.DeleteFunc(slices.Clone(replicas), func(state Replica) bool {
		return state.Member == best.Member || state.Log.Last.Index == 0 || !slices.Contains(group.Voters, state.Member)
	})...)
}

// describeOverrides sets the survivors of those groups whose voters the start of a fork's history selects.
func (s *survey) describeOverrides(groups []GroupRecovery) {
	overrides := map[identity.GroupID]metadata.GroupOverride{}
	for _, override := range s.listOverrides() {
		overrides[override.GroupID] = override
	}
	for index := range groups {
		planned, override := &groups[index], overrides[groups[index].GroupID]
		if len(override.Voters) == 0 {
			continue
		}
		planned.Action, planned.Survivors, planned.RemovedNodes = ActionRestartFromSurvivor, nil, override.RemovedNodes
		for _, voter := range override.Voters {
			replicas := s.answers[voter.NodeID].Replicas
			planned.Survivors = append(planned.Survivors, replicas[slices.IndexFunc(replicas, func(state Replica) bool { return state.Member == voter })])
		}
		planned.CommittedEndOffset = computeCommittedEndOffset(planned.Survivors[0], planned.Survivors)
	}
}

// collectCopiedReplicas returns the replicas of each group's generation on members and removed nodes, even retired replicas.
func (s *survey) collectCopiedReplicas() map[identity.GroupID][]Replica {
	copied := map[identity.GroupID][]Replica{}
	for _, nodeID := range s.listAnsweringNodes() {
		_, isRemoved := s.removedNodes[nodeID]
		if _, isMember := s.view.GetNode(nodeID); !isMember && !isRemoved {
			continue
		}
		for _, state := range s.answers[nodeID].Replicas {
			if group, _ := s.view.GetGroup(state.GroupID); state.Generation == group.Origin.Generation {
				copied[state.GroupID] = append(copied[state.GroupID], state)
			}
		}
	}
	return copied
}

func (s *survey) omitRemovedNodes(replicas []Replica) []Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(state Replica) bool { return s.view.IsNodeRetired(state.Member.NodeID) })
}

// needsRemovedNodes reports whether only the copy of a removed node may have an entry from before the backup.
func (s *survey) needsRemovedNodes() bool {
	copied := s.collectCopiedReplicas()
	for group := range s.view.Groups() {
		if group.ID != identity.ControllerGroupID && !s.wasAnyMemberCopiedBefore(group) && s.mayMembersLackEntries(group, copied[group.ID]) {
			return true
		}
	}
	return false
}

// mayMembersLackEntries reports whether those of replicas that are on nodes of the view have no complete log of group.
func (s *survey) mayMembersLackEntries(group metadata.Group, replicas []Replica) bool {
	replicas = s.omitRemovedNodes(replicas)
	return !group.IsCreating && (len(chooseSurvivors(replicas)) == 0 || !isLatestLogComplete(replicas))
}

// wereMembersCopiedBefore reports whether the stored view of each member precedes the creation of group.
// Empty logs would not prove that, because a damaged WAL leaves them too.
func (s *survey) wereMembersCopiedBefore(group metadata.Group) bool {
	for member := range group.Members() {
		if !s.wasCopiedBefore(member, group) {
			return false
		}
	}
	return true
}

// wasAnyMemberCopiedBefore implies that group has no entry from before the backup.
func (s *survey) wasAnyMemberCopiedBefore(group metadata.Group) bool {
	return slices.ContainsFunc(group.Voters, func(voter identity.Member) bool { return s.wasCopiedBefore(voter, group) })
}

func (s *survey) wasCopiedBefore(member identity.Member, group metadata.Group) bool {
	lastID := s.answers[member.NodeID].StoredLastGroupID
	return lastID != 0 && lastID < group.ID
}

// isBestLogRetired reports whether replicas have a log, and the view retires all that have the best one.
func (s *survey) isBestLogRetired(replicas []Replica) bool {
	survivors := chooseSurvivors(replicas)
	return len(survivors) > 0 && !slices.ContainsFunc(replicas, func(state Replica) bool {
		return compareLogs(state, survivors[0]) == 0 && !s.view.IsReplicaRetired(state.Member.ReplicaID)
	})
}

// hasOtherVoters reports whether a log disagrees with the voters of group.
func hasOtherVoters(replicas []Replica, group metadata.Group) bool {
	return slices.ContainsFunc(replicas, func(state Replica) bool {
		return state.Log.Last.Index > 0 && (state.Configuration.IsJoint() || !slices.Equal(state.Configuration.Voters, group.Voters))
	})
}

// isLatestLogComplete reports whether the replicas with a log intersect every majority of the latest log's voters.
// That log then has every entry that was committed before the first of them was copied.
func isLatestLogComplete(replicas []Replica) bool {
	voters, logCount := slices.MinFunc(replicas, compareLogs).Configuration.Voters, 0
	for _, state := range replicas {
		if state.Log.Last.Index > 0 && slices.Contains(voters, state.Member) {
			logCount++
		}
	}
	return 2*logCount >= len(voters)
}
