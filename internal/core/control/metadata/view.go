package metadata

import (
	"iter"
	"slices"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/base/radix"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Counters only increase. They take the place of tombstones.
type Counters struct {
	LastNodeID    identity.NodeID    `cbor:"1,keyasint"`
	LastGroupID   identity.GroupID   `cbor:"2,keyasint"`
	LastReplicaID identity.ReplicaID `cbor:"3,keyasint"`
	// The last View.Version that deleted a node, a topic and a user. A Join, CreateTopic
	// or CreateUser planned before then may be a duplicate of the deleted row's.
	NodeDeletionVersion  uint64 `cbor:"4,keyasint"`
	TopicDeletionVersion uint64 `cbor:"5,keyasint"`
	UserDeletionVersion  uint64 `cbor:"6,keyasint"`
	// The last View.Version that added an ACL, and that deleted one.
	ACLCreationVersion uint64 `cbor:"90,keyasint,omitempty"`
	ACLDeletionVersion uint64 `cbor:"91,keyasint,omitempty"`
	// QuotaVersion is the last View.Version that changed a quota.
	QuotaVersion uint64 `cbor:"92,keyasint,omitempty"`
	// ClusterVersion selects the formats that nodes write.
	ClusterVersion version.Number `cbor:"16,keyasint"`
	// History changes with a disaster recovery of the controller.
	History identity.History `cbor:"24,keyasint,omitzero"`
	// InitialClusterID is zero unless the cluster is a fork.
	InitialClusterID identity.ClusterID `cbor:"50,keyasint,omitzero"`
	// LastTopicEpoch is at least the Epoch of every topic.
	LastTopicEpoch TopicEpoch `cbor:"40,keyasint,omitempty"`
	// InitialClusterVersion is the ClusterVersion of the first view, or 0 if that was version 1.
	InitialClusterVersion version.Number `cbor:"41,keyasint,omitempty"`
	// LastSealedTerm is the highest term in which a deleted partition has reported its seal.
	LastSealedTerm raft.Term `cbor:"42,keyasint,omitempty"`
}

// View is one version of the cluster metadata. It is immutable, shares unchanged
// rows with its predecessor, and is safe for concurrent use.
type View struct {
	ClusterID identity.ClusterID
	// Version increases by one with each command that changes a row.
	Version uint64
	Counters
	Settings Settings

	nodes  table[identity.NodeID, *Node]
	topics table[identity.Token, *Topic]
	groups radix.Table[identity.GroupID, Group]
	users  table[string, *account.User]
	acls   *acl.Table
	quotas *quota.Table
	// retiredJoins is in the order of retirement. Views share it, so it is never modified.
	retiredJoins []RetiredJoin
	// releasedBrokerIDs is ordered and shared in the same way. It may have IDs that are in use again.
	releasedBrokerIDs []ReleasedBrokerID

	// The remaining fields are derived from the rows, by the functions in index.go.
	nodesByName        table[nodeNameKey, *Node]
	topicsByName       table[string, *Topic]
	topicIndex         *topicIndex
	groupsByNode       table[nodeGroupKey, struct{}]
	movesByNode        table[nodeGroupKey, struct{}]
	replicaIDs         table[identity.ReplicaID, struct{}]
	nodeReplicaCounts  table[identity.NodeID, int]
	topicGroupCounts   table[identity.Token, int]
	changes            changeLog
	activeNodeCount    int // at least 1
	creatingGroupCount int
	movingGroupCount   int
	soleVoterCount     int
}

// NewInitialView returns version 1 of a new cluster. The founder has NodeID 1 and
// is the only voter of the controller group.
func NewInitialView(clusterID identity.ClusterID, founder Join) (*View, error) {
	t := beginTransaction(newEmptyView(clusterID), 0)
	if t.ClusterVersion = founder.Versions.Max; t.ClusterVersion >= version.V2 {
		t.InitialClusterVersion = t.ClusterVersion
	}
	if err := founder.apply(t); err != nil {
		return nil, err
	}
	topic := Topic{
		Name:     ControllerTopicName,
		ID:       identity.Token(clusterID),
		Settings: TopicSettings{ReplicaCount: InternalReplicaCount},
	}
	topic.Groups = []identity.GroupID{
		t.createGroup(statemachine.KindMetadata, topic.ID, 0, []identity.NodeID{t.LastNodeID}),
	}
	t.writeTopic(topic)
	return t.View, nil
}

// GetNode returns the node with the given ID.
func (v *View) GetNode(id identity.NodeID) (Node, bool) { return getRow(v.nodes, id) }

// Nodes yields all nodes by ascending ID.
func (v *View) Nodes() iter.Seq[Node] { return iterateRows(v.nodes) }

// ListNodeIDs returns the IDs of all nodes in ascending order.
func (v *View) ListNodeIDs() []identity.NodeID {
	nodeIDs := make([]identity.NodeID, 0, v.CountNodes())
	for node := range v.Nodes() {
		nodeIDs = append(nodeIDs, node.ID)
	}
	return nodeIDs
}

// FindNodes returns the incarnations that have the given name, newest first.
func (v *View) FindNodes(name string) []Node {
	var nodes []Node
	for key, node := range v.nodesByName.ascendFrom(nodeNameKey{name: name}) {
		if key.name != name {
			break
		}
		nodes = append(nodes, *node)
	}
	slices.Reverse(nodes)
	return nodes
}

// FindJoinedNode returns the node that a Join with this name and token created.
func (v *View) FindJoinedNode(name string, token identity.Token) (Node, bool) {
	for _, node := range v.FindNodes(name) {
		if node.JoinToken == token {
			return node, true
		}
	}
	return Node{}, false
}

// CountNodes returns the number of nodes in any state.
func (v *View) CountNodes() int { return v.nodes.tree.Len() }

// CountActiveNodes returns the number of nodes in state NodeActive.
func (v *View) CountActiveNodes() int { return v.activeNodeCount }

// GetTopic returns the topic with the given name, which may be internal or deleting.
func (v *View) GetTopic(name string) (Topic, bool) {
	return copyTopic(v.topicIndex.byName.findRow(v.topicsByName, name, func(row *Topic) bool { return row.Name == name }))
}

// GetTopicByID returns the topic with the given ID.
func (v *View) GetTopicByID(id identity.Token) (Topic, bool) {
	return copyTopic(v.topicIndex.byID.findRow(v.topics, id, func(row *Topic) bool { return row.ID == id }))
}

// Topics yields all topics by ascending name, internal and deleting ones included.
func (v *View) Topics() iter.Seq[Topic] { return iterateRows(v.topicsByName) }

// GetGroup returns the group with the given ID.
func (v *View) GetGroup(id identity.GroupID) (Group, bool) {
	if group, exists := v.groups.Get(id); exists {
		return *group, true
	}
	return Group{}, false
}

// Groups yields all groups by ascending ID.
func (v *View) Groups() iter.Seq[Group] {
	return func(yield func(Group) bool) {
		for _, group := range v.groups.All() {
			if !yield(*group) {
				return
			}
		}
	}
}

// SharedGroups is Groups without copies. The caller must not modify a row.
func (v *View) SharedGroups() iter.Seq[*Group] { return v.groups.Values() }

// HasCreatingGroups reports whether IsCreating holds for any group.
func (v *View) HasCreatingGroups() bool { return v.creatingGroupCount > 0 }

// CountMoves returns the number of open moves.
func (v *View) CountMoves() int { return v.movingGroupCount }

// CountGroups returns the number of groups, internal ones included.
func (v *View) CountGroups() int { return v.groups.Len() }

// GroupsOnNode yields, by ascending ID, the groups that have a member on the node.
func (v *View) GroupsOnNode(id identity.NodeID) iter.Seq[Group] {
	return v.iterateGroupsOfNode(v.groupsByNode, id)
}

func (v *View) iterateGroupsOfNode(index table[nodeGroupKey, struct{}], id identity.NodeID) iter.Seq[Group] {
	return func(yield func(Group) bool) {
		for key := range index.ascendFrom(nodeGroupKey{nodeID: id}) {
			if group, _ := v.groups.Get(key.groupID); key.nodeID != id || !yield(*group) {
				return
			}
		}
	}
}

// HasReplica reports whether a group has a member on a node.
func (v *View) HasReplica(nodeID identity.NodeID, groupID identity.GroupID) bool {
	_, exists := v.groupsByNode.get(nodeGroupKey{nodeID, groupID})
	return exists
}

// MovesOnNode yields, by ID, the groups whose open move adds a replica to a node or removes one from it.
func (v *View) MovesOnNode(id identity.NodeID) iter.Seq[Group] {
	return v.iterateGroupsOfNode(v.movesByNode, id)
}

// HasSoleVoters reports whether any group has only one voter.
func (v *View) HasSoleVoters() bool { return v.soleVoterCount > 0 }

// CountReplicas returns the number of groups that GroupsOnNode yields.
func (v *View) CountReplicas(id identity.NodeID) int {
	count, _ := v.nodeReplicaCounts.get(id)
	return count
}

// GetTargetReplicaCount returns the number of voters that group should have. For an
// internal group it follows the number of active nodes, up to InternalReplicaCount.
func (v *View) GetTargetReplicaCount(group Group) int {
	topic, _ := v.GetTopicByID(group.TopicID)
	if topic.IsInternal() {
		return min(topic.Settings.ReplicaCount, v.activeNodeCount)
	}
	return topic.Settings.ReplicaCount
}

// IsNodeRetired reports whether id was issued and has left the cluster, which is
// permanent. An ID above the counter is newer than v and is not retired.
func (v *View) IsNodeRetired(id identity.NodeID) bool {
	_, exists := v.nodes.get(id)
	return id != 0 && id <= v.LastNodeID && !exists
}

// IsGroupRetired is the equivalent of IsNodeRetired for a group.
func (v *View) IsGroupRetired(id identity.GroupID) bool {
	_, exists := v.groups.Get(id)
	return id <= v.LastGroupID && !exists
}

// IsReplicaRetired is the equivalent of IsNodeRetired for a replica.
func (v *View) IsReplicaRetired(id identity.ReplicaID) bool {
	_, exists := v.replicaIDs.get(id)
	return id != 0 && id <= v.LastReplicaID && !exists
}

// IsConfigurationObsolete reports whether v proves that the group was deleted, or has
// committed other voters after those of configuration. A configuration can also differ
// because it belongs to the open move, or to a move that is newer than v.
func (v *View) IsConfigurationObsolete(id identity.GroupID, configuration raft.Configuration) bool {
	group, exists := v.GetGroup(id)
	if !exists {
		return id <= v.LastGroupID
	}
	if configuration.MoveVersion < group.Origin.MoveVersion {
		return true // it belongs to an earlier generation
	}
	if group.MoveReason == ReasonRecover && !group.IsRestarting() {
		return false // v may lack moves of the previous History
	}
	isAhead := configuration.MoveVersion > v.Version || group.IsMoving() && configuration.MoveVersion == group.Move.Version
	return !isAhead && !slices.Equal(configuration.Voters, group.Voters)
}
