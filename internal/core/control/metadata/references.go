package metadata

import (
	"errors"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// checkReferences verifies the references between rows that the readers of a View follow
// without a check. delta has just been loaded, and only its rows can have broken one.
func (v *View) checkReferences(delta *Delta) error {
	if v.activeNodeCount == 0 {
		return errors.New("no node is active")
	}
	for _, id := range delta.DeletedNodes {
		if replicaCount := v.CountReplicas(id); replicaCount != 0 {
			return fmt.Errorf("deleted node %d has %d replicas", id, replicaCount)
		}
	}
	topicIDs := slices.Clone(delta.DeletedTopics)
	for _, topic := range delta.Topics {
		topicIDs = append(topicIDs, topic.ID)
	}
	for _, id := range topicIDs {
		if err := v.checkTopicReferences(id); err != nil {
			return err
		}
	}
	for _, group := range delta.Groups {
		if err := v.checkGroupReferences(group); err != nil {
			return err
		}
	}
	return nil
}

// checkTopicReferences verifies that a topic, which may be absent, lists all groups that name it.
func (v *View) checkTopicReferences(id identity.Token) error {
	topic, _ := v.GetTopicByID(id)
	unlistedCount, _ := v.topicGroupCounts.get(id)
	for partition, groupID := range topic.Groups {
		if group, exists := v.groups.Get(groupID); exists && group.TopicID == id && int(group.Partition) == partition {
			unlistedCount--
		}
	}
	if unlistedCount != 0 {
		return fmt.Errorf("topic %x does not list %d of its groups", id, unlistedCount)
	}
	return nil
}

func (v *View) checkGroupReferences(group Group) error {
	topic, _ := v.GetTopicByID(group.TopicID)
	if group.Partition < 0 || int(group.Partition) >= len(topic.Groups) || topic.Groups[group.Partition] != group.ID {
		return fmt.Errorf("group %d is not partition %d of topic %x", group.ID, group.Partition, group.TopicID)
	}
	for member := range group.Members() {
		if _, exists := v.nodes.get(member.NodeID); !exists {
			return fmt.Errorf("group %d has a member on the unknown node %d", group.ID, member.NodeID)
		}
	}
	isPreferred := func(voter identity.Member) bool { return voter.NodeID == group.PreferredLeader }
	if !slices.ContainsFunc(group.Voters, isPreferred) && !group.isForkingController() {
		return fmt.Errorf("group %d has no voter on its preferred leader, node %d", group.ID, group.PreferredLeader)
	}
	return nil
}
