package metadata

import (
	"bytes"
	"cmp"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// This file holds every write to a View's tables, so that commands, deltas and
// decoding derive identical indexes. A View is written only before it is published.

type nodeNameKey struct {
	name   string
	nodeID identity.NodeID
}

func (k nodeNameKey) isLess(other nodeNameKey) bool {
	return k.name < other.name || k.name == other.name && k.nodeID < other.nodeID
}

type nodeGroupKey struct {
	nodeID  identity.NodeID
	groupID identity.GroupID
}

func (k nodeGroupKey) isLess(other nodeGroupKey) bool {
	return k.nodeID < other.nodeID || k.nodeID == other.nodeID && k.groupID < other.groupID
}

func compareTokens(a, b identity.Token) int { return bytes.Compare(a[:], b[:]) }

func isTokenLess(a, b identity.Token) bool { return compareTokens(a, b) < 0 }

func newEmptyView(clusterID identity.ClusterID) *View {
	return &View{
		ClusterID:         clusterID,
		Settings:          DefaultSettings(),
		changes:           changeLog{{isInitial: true}},
		nodes:             newTable[identity.NodeID, *Node](cmp.Less),
		topics:            newTable[identity.Token, *Topic](isTokenLess),
		users:             newTable[string, *account.User](cmp.Less),
		nodesByName:       newTable[nodeNameKey, *Node](nodeNameKey.isLess),
		topicsByName:      newTable[string, *Topic](cmp.Less),
		topicIndex:        new(topicIndex),
		groupsByNode:      newTable[nodeGroupKey, struct{}](nodeGroupKey.isLess),
		movesByNode:       newTable[nodeGroupKey, struct{}](nodeGroupKey.isLess),
		replicaIDs:        newTable[identity.ReplicaID, struct{}](cmp.Less),
		nodeReplicaCounts: newTable[identity.NodeID, int](cmp.Less),
		topicGroupCounts:  newTable[identity.Token, int](isTokenLess),
	}
}

// newSuccessor returns an unpublished copy of v with the next version, in constant time.
func (v *View) newSuccessor() *View {
	return &View{
		ClusterID:          v.ClusterID,
		Version:            v.Version + 1,
		Counters:           v.Counters,
		Settings:           v.Settings,
		nodes:              v.nodes.clone(),
		topics:             v.topics.clone(),
		groups:             v.groups.Clone(),
		users:              v.users.clone(),
		acls:               v.acls,
		quotas:             v.quotas,
		releasedBrokerIDs:  v.releasedBrokerIDs,
		retiredJoins:       v.retiredJoins,
		nodesByName:        v.nodesByName.clone(),
		topicsByName:       v.topicsByName.clone(),
		topicIndex:         v.topicIndex,
		groupsByNode:       v.groupsByNode.clone(),
		movesByNode:        v.movesByNode.clone(),
		soleVoterCount:     v.soleVoterCount,
		replicaIDs:         v.replicaIDs.clone(),
		nodeReplicaCounts:  v.nodeReplicaCounts.clone(),
		topicGroupCounts:   v.topicGroupCounts.clone(),
		changes:            v.changes.newSuccessor(),
		activeNodeCount:    v.activeNodeCount,
		creatingGroupCount: v.creatingGroupCount,
		movingGroupCount:   v.movingGroupCount,
	}
}

func (v *View) putNode(node Node) {
	v.dropNode(node.ID)
	v.nodes.put(node.ID, &node)
	v.nodesByName.put(nodeNameKey{node.Name, node.ID}, &node)
	if node.State == NodeActive {
		v.activeNodeCount++
	}
}

func (v *View) dropNode(id identity.NodeID) {
	node, exists := v.nodes.get(id)
	if !exists {
		return
	}
	v.nodes.delete(id)
	v.nodesByName.delete(nodeNameKey{node.Name, id})
	if node.State == NodeActive {
		v.activeNodeCount--
	}
}

// putTopic relies on a topic's name being immutable.
func (v *View) putTopic(topic Topic) {
	v.topics.put(topic.ID, &topic)
	v.topicsByName.put(topic.Name, &topic)
	v.topicIndex = new(topicIndex)
}

func (v *View) dropTopic(id identity.Token) {
	if topic, exists := v.topics.get(id); exists {
		v.topics.delete(id)
		v.topicsByName.delete(topic.Name)
		v.topicIndex = new(topicIndex)
	}
}

func (v *View) putGroup(group Group) {
	previous, exists := v.GetGroup(group.ID)
	if !exists {
		addCount(v.topicGroupCounts, group.TopicID, 1)
	}
	v.groups.Put(group.ID, &group)
	v.indexGroup(group.ID, previous, group)
}

func (v *View) dropGroup(id identity.GroupID) {
	if group, exists := v.GetGroup(id); exists {
		addCount(v.topicGroupCounts, group.TopicID, -1)
		v.groups.Put(id, nil)
		v.indexGroup(id, group, Group{})
	}
}

// indexGroup updates the indexes for what differs between two versions of a group.
func (v *View) indexGroup(id identity.GroupID, previous, next Group) {
	v.changes.recordGroup(id, previous, next)
	v.countGroupState(previous, -1)
	v.countGroupState(next, 1)
	for member := range previous.Members() {
		if previous.isMovedMember(member) && !next.isMovedMember(member) {
			v.movesByNode.delete(nodeGroupKey{member.NodeID, id})
		}
		if counterpart, _ := next.FindMember(member.NodeID); counterpart != member {
			v.groupsByNode.delete(nodeGroupKey{member.NodeID, id})
			v.replicaIDs.delete(member.ReplicaID)
			addCount(v.nodeReplicaCounts, member.NodeID, -1)
		}
	}
	for member := range next.Members() {
		if next.isMovedMember(member) && !previous.isMovedMember(member) {
			v.movesByNode.put(nodeGroupKey{member.NodeID, id}, struct{}{})
		}
		if counterpart, _ := previous.FindMember(member.NodeID); counterpart != member {
			v.groupsByNode.put(nodeGroupKey{member.NodeID, id}, struct{}{})
			v.replicaIDs.put(member.ReplicaID, struct{}{})
			addCount(v.nodeReplicaCounts, member.NodeID, 1)
		}
	}
}

func (g *Group) isMovedMember(member identity.Member) bool {
	_, isMember := g.FindMember(member.NodeID)
	return isMember && (member == g.Move.Add || member == g.Move.Remove)
}

func (v *View) countGroupState(group Group, delta int) {
	if group.IsCreating {
		v.creatingGroupCount += delta
	}
	if len(group.Voters) == 1 {
		v.soleVoterCount += delta
	}
	if group.IsMoving() {
		v.movingGroupCount += delta
	}
}
