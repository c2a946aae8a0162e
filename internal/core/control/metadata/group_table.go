package metadata

import (
	"cmp"
	"iter"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/radix"
)

// groupTable is the part of a View that has the groups. The other fields are derived from those.
type groupTable struct {
	groups radix.Table[identity.GroupID, Group]

	groupsByNode       table[nodeGroupKey, struct{}]
	movesByNode        table[nodeGroupKey, struct{}]
	soleVotersByNode   table[nodeGroupKey, struct{}]
	replicaIDs         table[identity.ReplicaID, struct{}]
	nodeReplicaCounts  table[identity.NodeID, int]
	topicGroupCounts   table[identity.Token, int]
	changes            changeLog
	creatingGroupCount int
	movingGroupCount   int
}

type nodeGroupKey struct {
	nodeID  identity.NodeID
	groupID identity.GroupID
}

func (k nodeGroupKey) isLess(other nodeGroupKey) bool {
	return k.nodeID < other.nodeID || k.nodeID == other.nodeID && k.groupID < other.groupID
}

func newGroupTable() groupTable {
	return groupTable{
		changes:           changeLog{{isInitial: true}},
		groupsByNode:      newTable[nodeGroupKey, struct{}](nodeGroupKey.isLess),
		movesByNode:       newTable[nodeGroupKey, struct{}](nodeGroupKey.isLess),
		soleVotersByNode:  newTable[nodeGroupKey, struct{}](nodeGroupKey.isLess),
		replicaIDs:        newTable[identity.ReplicaID, struct{}](cmp.Less),
		nodeReplicaCounts: newTable[identity.NodeID, int](cmp.Less),
		topicGroupCounts:  newTable[identity.Token, int](isTokenLess),
	}
}

func (t *groupTable) cloneGroups() groupTable {
	next := *t
	next.groups, next.groupsByNode, next.movesByNode, next.replicaIDs = t.groups.Clone(), t.groupsByNode.clone(), t.movesByNode.clone(), t.replicaIDs.clone()
	next.nodeReplicaCounts, next.topicGroupCounts, next.changes = t.nodeReplicaCounts.clone(), t.topicGroupCounts.clone(), t.changes.newSuccessor()
	next.soleVotersByNode = t.soleVotersByNode.clone()
	return next
}

// GetGroup returns the group with the given ID.
func (t *groupTable) GetGroup(id identity.GroupID) (Group, bool) {
	if group, exists := t.groups.Get(id); exists {
		return *group, true
	}
	return Group{}, false
}

// Groups yields all groups by ascending ID.
func (t *groupTable) Groups() iter.Seq[Group] {
	return func(yield func(Group) bool) {
		for _, group := range t.groups.All() {
			if !yield(*group) {
				return
			}
		}
	}
}

// SharedGroups is Groups without copies. The caller must not modify a row.
func (t *groupTable) SharedGroups() iter.Seq[*Group] { return t.groups.Values() }

// HasCreatingGroups reports whether IsCreating holds for any group.
func (t *groupTable) HasCreatingGroups() bool { return t.creatingGroupCount > 0 }

// CountCreatingGroups returns the number of groups for which IsCreating holds.
func (t *groupTable) CountCreatingGroups() int { return t.creatingGroupCount }

// CountMoves returns the number of open moves.
func (t *groupTable) CountMoves() int { return t.movingGroupCount }

// CountGroups returns the number of groups, internal ones included.
func (t *groupTable) CountGroups() int { return t.groups.Len() }

// GroupsOnNode yields, by ascending ID, the groups that have a member on the node.
func (t *groupTable) GroupsOnNode(id identity.NodeID) iter.Seq[Group] {
	return t.iterateGroupsOfNode(t.groupsByNode, id)
}

func (t *groupTable) iterateGroupsOfNode(index table[nodeGroupKey, struct{}], id identity.NodeID) iter.Seq[Group] {
	return func(yield func(Group) bool) {
		for key := range index.ascendFrom(nodeGroupKey{nodeID: id}) {
			if group, _ := t.groups.Get(key.groupID); key.nodeID != id || !yield(*group) {
				return
			}
		}
	}
}

// HasReplica reports whether a group has a member on a node.
func (t *groupTable) HasReplica(nodeID identity.NodeID, groupID identity.GroupID) bool {
	_, exists := t.groupsByNode.get(nodeGroupKey{nodeID, groupID})
	return exists
}

// MovesOnNode yields, by ID, the groups whose open move adds a replica to a node or removes one from it.
func (t *groupTable) MovesOnNode(id identity.NodeID) iter.Seq[Group] {
	return t.iterateGroupsOfNode(t.movesByNode, id)
}

// HasSoleVoters reports whether any group has only one voter.
func (t *groupTable) HasSoleVoters() bool { return t.soleVotersByNode.tree.Len() > 0 }

// SoleVoterGroupsOnNode is GroupsOnNode for the groups that have only one voter.
func (t *groupTable) SoleVoterGroupsOnNode(id identity.NodeID) iter.Seq[Group] {
	return t.iterateGroupsOfNode(t.soleVotersByNode, id)
}

// CountReplicas returns the number of groups that GroupsOnNode yields.
func (t *groupTable) CountReplicas(id identity.NodeID) int {
	count, _ := t.nodeReplicaCounts.get(id)
	return count
}

func (t *groupTable) putGroup(group Group) {
	previous, exists := t.GetGroup(group.ID)
	if !exists {
		addCount(t.topicGroupCounts, group.TopicID, 1)
	}
	t.groups.Put(group.ID, &group)
	t.indexGroup(group.ID, previous, group)
}

func (t *groupTable) dropGroup(id identity.GroupID) {
	if group, exists := t.GetGroup(id); exists {
		addCount(t.topicGroupCounts, group.TopicID, -1)
		t.groups.Put(id, nil)
		t.indexGroup(id, group, Group{})
	}
}

// indexGroup updates the indexes for what differs between two versions of a group.
func (t *groupTable) indexGroup(id identity.GroupID, previous, next Group) {
	t.changes.recordGroup(id, previous, next)
	t.countGroupState(previous, -1)
	t.countGroupState(next, 1)
	for member := range previous.Members() {
		if len(previous.Voters) == 1 {
			t.soleVotersByNode.delete(nodeGroupKey{member.NodeID, id})
		}
		if previous.isMovedMember(member) && !next.isMovedMember(member) {
			t.movesByNode.delete(nodeGroupKey{member.NodeID, id})
		}
		if counterpart, _ := next.FindMember(member.NodeID); counterpart != member {
			t.groupsByNode.delete(nodeGroupKey{member.NodeID, id})
			t.replicaIDs.delete(member.ReplicaID)
			addCount(t.nodeReplicaCounts, member.NodeID, -1)
		}
	}
	for member := range next.Members() {
		if len(next.Voters) == 1 {
			t.soleVotersByNode.put(nodeGroupKey{member.NodeID, id}, struct{}{})
		}
		if next.isMovedMember(member) && !previous.isMovedMember(member) {
			t.movesByNode.put(nodeGroupKey{member.NodeID, id}, struct{}{})
		}
		if counterpart, _ := previous.FindMember(member.NodeID); counterpart != member {
			t.groupsByNode.put(nodeGroupKey{member.NodeID, id}, struct{}{})
			t.replicaIDs.put(member.ReplicaID, struct{}{})
			addCount(t.nodeReplicaCounts, member.NodeID, 1)
		}
	}
}

func (t *groupTable) countGroupState(group Group, delta int) {
	if group.IsCreating {
		t.creatingGroupCount += delta
	}
	if group.IsMoving() {
		t.movingGroupCount += delta
	}
}

func (g *Group) isMovedMember(member identity.Member) bool {
	_, isMember := g.FindMember(member.NodeID)
	return isMember && (member == g.Move.Add || member == g.Move.Remove)
}
