package kafka

import (
	"cmp"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const uncleanElectionType = 1

// findPartition refuses a partition that the user may not describe.
func (t topicCatalog) findPartition(current *call, topicName string, partitionIndex int32) (metadata.Group, refusal) {
	if denied := current.authorizePermission(access.DescribeTopic, topicName); denied.code != 0 {
		return metadata.Group{}, refusal{code: denied.code}
	}
	topic, refused := t.findTopic(topicName)
	if refused.code != 0 || partitionIndex < 0 || int(partitionIndex) >= len(topic.Groups) {
		return metadata.Group{}, cmp.Or(refused, refusal{code: kerr.UnknownTopicOrPartition.Code})
	}
	group, _ := t.view.GetGroup(topic.Groups[partitionIndex])
	return group, refusal{}
}

// visitPartitions calls visit for each partition that the user may describe.
func visitPartitions(current *call, view *metadata.View, visit func(topicName string, group metadata.Group)) {
	for topic := range view.Topics() {
		if !topic.IsInternal() && !topic.IsDeleting && current.mayList(access.DescribeTopic, topic.Name) {
			for _, groupID := range topic.Groups {
				group, _ := view.GetGroup(groupID)
				visit(topic.Name, group)
			}
		}
	}
}

// electLeaders waits for the leaders that the groups elect anyway. Without topics, it reports only the partitions that needed that.
func (a *adminCall) electLeaders(request *kmsg.ElectLeadersRequest) kmsg.Response {
	topics, requestRefusal := a.syncAuthorized(min(request.TimeoutMillis, int32(defaultAdminTimeout.Milliseconds())))
	cluster, requestedTopics := a.server.config.Cluster, request.Topics
	hasLeader := func(group metadata.Group) bool {
		latest, _ := cluster.GetView().GetGroup(group.ID)
		leaderID := cluster.GetLeader(group.ID).NodeID
		return cluster.HasPlausibleLeader(group.ID) && (request.ElectionType == uncleanElectionType || leaderID == latest.PreferredLeader)
	}
	if requestRefusal.code == 0 && requestedTopics == nil {
		visitPartitions(a.call, topics.view, func(topicName string, group metadata.Group) {
			if count := len(requestedTopics); !hasLeader(group) && (count == 0 || requestedTopics[count-1].Topic != topicName) {
				requestedTopics = append(requestedTopics, kmsg.ElectLeadersRequestTopic{Topic: topicName, Partitions: []int32{group.Partition}})
			} else if !hasLeader(group) {
				requestedTopics[count-1].Partitions = append(requestedTopics[count-1].Partitions, group.Partition)
			}
		})
	}
	failure := newRefusal(kerr.PreferredLeaderNotAvailable, "the preferred leader is down, behind or unhealthy; it takes over by itself afterwards")
	if request.ElectionType == uncleanElectionType {
		failure = newRefusal(kerr.EligibleLeadersNotAvailable, "an unclean election would lose acknowledged records; see `churnlog recover plan`")
	}
	response := request.ResponseKind().(*kmsg.ElectLeadersResponse)
	response.ErrorCode = requestRefusal.code
	for _, topic := range requestedTopics {
		answered := kmsg.ElectLeadersResponseTopic{Topic: topic.Topic}
		for _, partitionIndex := range topic.Partitions {
			refused, group := requestRefusal, metadata.Group{}
			if refused.code == 0 {
				group, refused = topics.findPartition(a.call, topic.Topic, partitionIndex)
			}
			if refused.code == 0 && request.Topics != nil && hasLeader(group) {
				refused.code = kerr.ElectionNotNeeded.Code
			}
			for refused.code == 0 && !hasLeader(group) {
				if !wakeup.Sleep(a.ctx, viewPollInterval) {
					refused = failure
				}
			}
			answered.Partitions = append(answered.Partitions, kmsg.ElectLeadersResponseTopicPartition{
				Partition: partitionIndex, ErrorCode: refused.code, ErrorMessage: refused.message,
			})
		}
		response.Topics = append(response.Topics, answered)
	}
	return response
}
