package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/controller"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
)

const defaultPartitionCount = 1

func (c *connection) serveCreateTopics(current *call, request *kmsg.CreateTopicsRequest) error {
	ctx, cancel := c.newAdminContext(request.TimeoutMillis)
	defer cancel()
	nameCounts := make(map[string]int)
	for _, topic := range request.Topics {
		nameCounts[topic.Topic]++
	}

	results := make([]kmsg.CreateTopicsResponseTopic, len(request.Topics))
	submitConcurrently(len(results), func(index int) {
		topic, result := &request.Topics[index], &results[index]
		result.Default()
		result.Topic = topic.Topic
		refused := duplicateTopicRefusal
		if nameCounts[topic.Topic] == 1 {
			refused = c.server.createTopic(ctx, topic, request.ValidateOnly, result)
		}
		result.ErrorCode, result.ErrorMessage = refused.code, refused.message
	})
	for index := range results {
		if result := &results[index]; result.ErrorCode == 0 && !request.ValidateOnly {
			refused := c.server.waitForCreation(ctx, result.TopicID)
			result.ErrorCode, result.ErrorMessage = refused.code, refused.message
		}
	}
	return c.output.writeResponse(current.header, &kmsg.CreateTopicsResponse{Version: request.Version, Topics: results})
}

// createTopic commits or validates topic and, unless it is refused, describes it in result.
func (s *Server) createTopic(
	ctx context.Context, topic *kmsg.CreateTopicsRequestTopic, validateOnly bool, result *kmsg.CreateTopicsResponseTopic,
) refusal {
	creation, refused := parseCreation(topic)
	if refused.code != 0 {
		return refused
	}
	creation.ID, creation.ValidateOnly = identity.NewToken(newRandom()), validateOnly
	view, err := s.submitRequest(ctx, controller.Request{CreateTopic: creation})
	if err != nil {
		return translateControllerError(err)
	}
	if !validateOnly {
		result.TopicID = creation.ID
	}
	settings := view.ApplyDefaults(creation.Settings)
	if created, ok := view.GetTopicByID(creation.ID); ok {
		settings = created.Settings
	}
	result.NumPartitions, result.ReplicationFactor = int32(creation.PartitionCount), int16(settings.ReplicaCount)
	result.Configs = describeSettings(settings)
	return refusal{}
}

func parseCreation(topic *kmsg.CreateTopicsRequestTopic) (*controller.CreateTopic, refusal) {
	if err := metadata.ValidateTopicName(topic.Topic); err != nil {
		return nil, translateControllerError(err)
	}
	if len(topic.ReplicaAssignment) > 0 {
		return nil, newRefusal(kerr.InvalidReplicaAssignment, "churnlog assigns replicas itself: specify a replication factor")
	}
	creation := &controller.CreateTopic{Name: topic.Topic, PartitionCount: int(topic.NumPartitions)}
	if topic.NumPartitions == noValue {
		creation.PartitionCount = defaultPartitionCount
	}
	if topic.ReplicationFactor > 0 {
		creation.Settings.ReplicaCount = int(topic.ReplicationFactor)
	} else if topic.ReplicationFactor != noValue {
		return nil, newRefusal(kerr.InvalidReplicationFactor,
			"replication factor is %d: expected a positive number, or -1 for the default", topic.ReplicationFactor)
	}
	for _, entry := range topic.Configs {
		if entry.Value == nil { // selects the default
			continue
		}
		if err := applySetting(&creation.Settings, entry.Name, *entry.Value); err != nil {
			return nil, newRefusal(kerr.InvalidConfig, "%v", err)
		}
	}
	return creation, refusal{}
}

func (s *Server) waitForCreation(ctx context.Context, id identity.Token) refusal {
	key := topicKey{id: id}
	isFinished := func(view *metadata.View) bool {
		_, exists := key.findServedTopic(view) // another client may have deleted it
		return !exists || isTopicUsable(view, key)
	}
	if !s.waitForView(ctx, isFinished) {
		return newRefusal(kerr.RequestTimedOut, "the topic is created, but not every partition has a leader yet")
	}
	return refusal{}
}
