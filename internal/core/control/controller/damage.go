package controller

import "github.com/churnlog/churnlog/internal/base/identity"

func (s *survey) recordDamage(responses pollResponses) {
	for node := range s.view.Nodes() {
		addReplicas := func(list *findings, groupIDs []identity.GroupID) {
			for _, groupID := range groupIDs {
				if group, exists := s.view.GetGroup(groupID); exists {
					topic, _ := s.view.GetTopicByID(group.TopicID)
					list.add("%s/%d on %s", topic.Name, group.Partition, node.Name)
				}
			}
		}
		addReplicas(&s.damagedReplicas, responses[node.ID].DamagedGroupIDs)
		addReplicas(&s.truncatedReplicas, responses[node.ID].TruncatedGroupIDs)
	}
}
