package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// assignmentSet is what one view says about the replicas of one node. It is immutable.
type assignmentSet struct {
	view        *metadata.View
	nodeID      identity.NodeID
	assignments []*replica.Assignment // sorted by GroupID; sets share the unchanged ones
	// sharedCounts has the number of those groups by the node of each member.
	sharedCounts map[identity.NodeID]int
}

// advance returns the set of view. It reads only the rows that have changed since s.view, if those are known.
func (s assignmentSet) advance(view *metadata.View, nodeID identity.NodeID) assignmentSet {
	next := assignmentSet{view: view, nodeID: nodeID}
	groupIDs, isKnown := s.listChanges(view, nodeID)
	if !isKnown {
		next.assignments, next.sharedCounts = make([]*replica.Assignment, 0, view.CountReplicas(nodeID)), map[identity.NodeID]int{}
		for group := range view.GroupsOnNode(nodeID) {
			next.assignments = append(next.assignments, newAssignment(view, group, nodeID))
			next.countMembers(group, 1)
		}
		return next
	}
	next.assignments, next.sharedCounts = make([]*replica.Assignment, 0, view.CountReplicas(nodeID)), maps.Clone(s.sharedCounts)
	remaining := s.assignments
	for _, groupID := range groupIDs {
		index, wasAssigned := findAssignment(remaining, groupID)
		next.assignments, remaining = append(next.assignments, remaining[:index]...), remaining[index:]
		if wasAssigned {
			group, _ := s.view.GetGroup(groupID)
			remaining = remaining[1:]
			next.countMembers(group, -1)
		}
		group, _ := view.GetGroup(groupID)
		if _, isMember := group.FindMember(nodeID); isMember {
			next.assignments = append(next.assignments, newAssignment(view, group, nodeID))
			next.countMembers(group, 1)
		}
	}
	next.assignments = append(next.assignments, remaining...)
	return next
}

// listChanges omits the groups of other nodes. It always includes the controller group, whose assignment also depends on the version of the view.
func (s assignmentSet) listChanges(view *metadata.View, nodeID identity.NodeID) (groupIDs []identity.GroupID, isKnown bool) {
	groupIDs, isKnown = view.ListChangedGroups(s.view)
	groupIDs = slices.DeleteFunc(groupIDs, func(id identity.GroupID) bool { return !view.HasReplica(nodeID, id) && !s.view.HasReplica(nodeID, id) })
	return slices.Compact(slices.Insert(groupIDs, 0, identity.ControllerGroupID)), isKnown && nodeID == s.nodeID
}

// restartsLike reports whether a restart from s would have the same replicas as one from view.
func (s assignmentSet) restartsLike(view *metadata.View, nodeID identity.NodeID) bool {
	groupIDs, isKnown := s.listChanges(view, nodeID)
	if !isKnown {
		return slices.EqualFunc(s.assignments, s.advance(view, nodeID).assignments, isEqualAfterRestart)
	}
	return !slices.ContainsFunc(groupIDs, func(groupID identity.GroupID) bool {
		previous, current := &replica.Assignment{}, &replica.Assignment{}
		if index, wasAssigned := findAssignment(s.assignments, groupID); wasAssigned {
			previous = s.assignments[index]
		}
		group, _ := view.GetGroup(groupID)
		if _, isMember := group.FindMember(nodeID); isMember {
			current = newAssignment(view, group, nodeID)
		}
		return !isEqualAfterRestart(previous, current)
	})
}

func (s assignmentSet) countMembers(group metadata.Group, increment int) {
	for member := range group.Members() {
		if s.sharedCounts[member.NodeID] += increment; s.sharedCounts[member.NodeID] == 0 {
			delete(s.sharedCounts, member.NodeID)
		}
	}
}

// hasRetiredReplica reports whether view, which is not older than s.view, has retired one of the replicas of s.
func (s assignmentSet) hasRetiredReplica(view *metadata.View) bool {
	isRetired := func(assignment *replica.Assignment) bool { return view.IsReplicaRetired(assignment.ReplicaID) }
	groupIDs, isKnown := s.listChanges(view, s.nodeID)
	if !isKnown {
		return slices.ContainsFunc(s.assignments, isRetired)
	}
	return slices.ContainsFunc(groupIDs, func(groupID identity.GroupID) bool {
		index, isAssigned := findAssignment(s.assignments, groupID)
		return isAssigned && isRetired(s.assignments[index])
	})
}

func findAssignment(assignments []*replica.Assignment, groupID identity.GroupID) (index int, isFound bool) {
	return slices.BinarySearchFunc(assignments, groupID, func(assignment *replica.Assignment, id identity.GroupID) int {
		return cmp.Compare(assignment.GroupID, id)
	})
}

// isEqualAfterRestart also compares the creation state, because a group that is
// still creating after a restart serves no client until a newer view arrives.
func isEqualAfterRestart(left, right *replica.Assignment) bool {
	return left.ReplicaID == right.ReplicaID && left.Origin == right.Origin && len(left.InitialVoters) == len(right.InitialVoters)
}

func newAssignment(view *metadata.View, group metadata.Group, nodeID identity.NodeID) *replica.Assignment {
	member, _ := group.FindMember(nodeID)
	assignment := &replica.Assignment{
		GroupID: group.ID, ReplicaID: member.ReplicaID, Kind: group.Kind,
		Move: group.Move, PreferredLeader: group.PreferredLeader, IsLeaderPinned: group.IsLeaderPinned, Origin: group.Origin,
		IsMoveOptional: group.MoveReason == metadata.ReasonRebalance, SkippedTermCount: view.History.SkippedTermCount,
	}
	switch {
	case !group.IsCreating && !group.IsRestarting():
	case group.ID != identity.ControllerGroupID:
		topic, _ := view.GetTopicByID(group.TopicID)
		assignment.InitialVoters, assignment.InitialTerm = group.Voters, topic.InitialTerm
	case view.Version == max(1, group.Origin.MoveVersion): // a later view already includes entries of the log
		assignment.InitialVoters, assignment.InitialState = group.Voters, view.Encode()
	}
	return assignment
}
