package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// transaction builds the successor of a view and records the keys that it writes.
// There is no rollback: an operation completes its checks before its first write.
type transaction struct {
	*View       // the unpublished successor
	previous    *View
	baseVersion uint64

	changedNodes  []identity.NodeID
	changedTopics []identity.Token
	changedGroups []identity.GroupID
	changedUsers  []string
}

func beginTransaction(previous *View, baseVersion uint64) *transaction {
	return &transaction{View: previous.newSuccessor(), previous: previous, baseVersion: baseVersion}
}

// The three checks read the previous view, so that the operations of one command do
// not conflict with each other.

func (t *transaction) checkNodeUnchanged(id identity.NodeID) error {
	node, _ := t.previous.GetNode(id)
	return t.checkUnchanged("node", node.Name, node.Version)
}

func (t *transaction) checkTopicUnchanged(id identity.Token) error {
	topic, _ := t.previous.GetTopicByID(id)
	return t.checkUnchanged("topic", topic.Name, topic.Version)
}

func (t *transaction) checkGroupUnchanged(id identity.GroupID) error {
	group, _ := t.previous.GetGroup(id)
	return t.checkUnchanged("group", id, group.Version)
}

func (t *transaction) checkUnchanged(kind string, key any, changeVersion uint64) error {
	if changeVersion > t.baseVersion {
		return fmt.Errorf("%s %v changed in version %d, after base version %d: %w", kind, key, changeVersion, t.baseVersion, ErrStale)
	}
	return nil
}

func (t *transaction) writeNode(node Node) {
	node.Version = t.Version
	t.putNode(node)
	t.changedNodes = append(t.changedNodes, node.ID)
}

func (t *transaction) deleteNode(id identity.NodeID) {
	t.NodeDeletionVersion = t.Version
	t.dropNode(id)
	t.changedNodes = append(t.changedNodes, id)
}

func (t *transaction) writeTopic(topic Topic) {
	topic.Version = t.Version
	t.putTopic(topic)
	t.changedTopics = append(t.changedTopics, topic.ID)
}

func (t *transaction) writeGroup(group Group) {
	group.Version = t.Version
	t.putGroup(group)
	t.changedGroups = append(t.changedGroups, group.ID)
}

// deleteGroup retires a group and its replicas, and its topic if no group remains.
func (t *transaction) deleteGroup(group Group) {
	t.dropGroup(group.ID)
	t.changedGroups = append(t.changedGroups, group.ID)
	if _, hasGroups := t.topicGroupCounts.get(group.TopicID); !hasGroups {
		t.TopicDeletionVersion = t.Version
		t.dropTopic(group.TopicID)
		t.changedTopics = append(t.changedTopics, group.TopicID)
	}
}

func (t *transaction) buildDelta() *Delta {
	delta := &Delta{FormatVersion: FormatVersion, ClusterID: t.ClusterID, Version: t.Version, Counters: t.Counters}
	delta.Nodes, delta.DeletedNodes = collectChanges(t.changedNodes, cmp.Compare, t.nodes.get)
	delta.Topics, delta.DeletedTopics = collectChanges(t.changedTopics, compareTokens, t.topics.get)
	delta.Groups, delta.DeletedGroups = collectChanges(t.changedGroups, cmp.Compare, t.groups.Get)
	delta.Users, delta.DeletedUsers = collectChanges(t.changedUsers, cmp.Compare, t.users.get)
	delta.ACLs, delta.DeletedACLs = t.acls.ListChanges(t.previous.acls)
	delta.Quotas = t.quotas.ListChanges(t.previous.quotas)
	if t.Settings != t.previous.Settings {
		delta.Settings = new(t.Settings)
	}
	if !slices.Equal(t.retiredJoins, t.previous.retiredJoins) {
		delta.RetiredJoins = t.retiredJoins
	}
	if !slices.Equal(t.releasedBrokerIDs, t.previous.releasedBrokerIDs) {
		delta.ReleasedBrokerIDs = t.releasedBrokerIDs
	}
	return delta
}

func collectChanges[K comparable, Row any](keys []K, compare func(a, b K) int, get func(K) (*Row, bool)) (changed []Row, deleted []K) {
	slices.SortFunc(keys, compare)
	for _, key := range slices.Compact(keys) {
		if row, exists := get(key); exists {
			changed = append(changed, *row)
		} else {
			deleted = append(deleted, key)
		}
	}
	return changed, deleted
}
