package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/access"
)

func (a *adminCall) describeLogDirs(request *kmsg.DescribeLogDirsRequest) kmsg.Response {
	if denied := a.call.authorize(""); denied.code != 0 {
		return &kmsg.DescribeLogDirsResponse{ErrorCode: denied.code}
	}
	config := &a.server.config
	view := config.Cluster.GetView()
	if !a.reserveElements(view.CountReplicas(config.Cluster.GetNodeID())) {
		return nil
	}
	var statuses []replica.Status
	if statuses, a.err = a.server.core.listStatuses(a.call.client.closeContext); a.err != nil {
		return nil
	}
	topics := slices.DeleteFunc(describeReplicaSizes(view, statuses, request.Topics), func(topic kmsg.DescribeLogDirsResponseDirTopic) bool {
		return !a.call.mayList(access.DescribeTopic, topic.Topic)
	})
	usage := config.GetDiskUsage()
	return &kmsg.DescribeLogDirsResponse{Dirs: []kmsg.DescribeLogDirsResponseDir{{
		Dir: config.DataDirectory, TotalBytes: usage.TotalBytes, UsableBytes: usage.AvailableBytes, Topics: topics,
	}}}
}

// describeReplicaSizes groups the requested replicas by topic. A nil request selects all.
func describeReplicaSizes(
	view *metadata.View, statuses []replica.Status, requested []kmsg.DescribeLogDirsRequestTopic,
) (topics []kmsg.DescribeLogDirsResponseDirTopic) {
	isRequested := make(map[partitionKey]bool)
	for _, topic := range requested {
		for _, partitionIndex := range topic.Partitions {
			isRequested[newPartitionKey(topic.Topic, partitionIndex)] = true
		}
	}
	topicIndexes := make(map[identity.Token]int)
	for _, status := range statuses {
		group, _ := view.GetGroup(status.GroupID)
		topic, isServed := topicKey{id: group.TopicID}.findServedTopic(view)
		if !isServed || (requested != nil && !isRequested[partitionKey{topic.Name, group.Partition}]) {
			continue
		}
		if _, isListed := topicIndexes[topic.ID]; !isListed {
			topicIndexes[topic.ID] = len(topics)
			topics = append(topics, kmsg.DescribeLogDirsResponseDirTopic{Topic: topic.Name})
		}
		listed := &topics[topicIndexes[topic.ID]]
		listed.Partitions = append(listed.Partitions, kmsg.DescribeLogDirsResponseDirTopicPartition{Partition: group.Partition, Size: status.SizeBytes})
	}
	return topics
}
