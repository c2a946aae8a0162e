package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (c *connection) serveCreateTopics(current *call, request *kmsg.CreateTopicsRequest) error {
	ctx, cancel := c.newTopicChangeContext(request.TimeoutMillis)
	defer cancel()
	nameCounts := countByKey(request.Topics, func(topic kmsg.CreateTopicsRequestTopic) string { return topic.Topic })

	results := make([]kmsg.CreateTopicsResponseTopic, len(request.Topics))
	submitConcurrently(len(results), func(index int) {
		topic, result := &request.Topics[index], &results[index]
		result.Default()
		result.Topic = topic.Topic
		refused := current.authorize(topic.Topic)
		switch {
		case refused.code != 0:
		case nameCounts[topic.Topic] > 1:
			refused = duplicateResourceRefusal
		default:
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
	return c.output.WriteResponse(current.header, &kmsg.CreateTopicsResponse{Version: request.Version, Topics: results})
}

// createTopic commits or validates topic and, unless it is refused, describes it in result.
func (s *Server) createTopic(
	ctx context.Context, topic *kmsg.CreateTopicsRequestTopic, validateOnly bool, result *kmsg.CreateTopicsResponseTopic,
) refusal {
	view := s.config.Cluster.GetView()
	if len(topic.ReplicaAssignment) > 0 { // it may name a new broker
		topics := s.syncTopics(ctx)
		if view = topics.view; topics.syncRefusal.code != 0 {
			return topics.syncRefusal
		}
	}
	creation, refused := parseCreation(view, topic)
	if refused.code != 0 {
		return refused
	}
	creation.ValidateOnly = validateOnly
	view, err := s.submitRequest(ctx, controller.Request{CreateTopic: creation})
	if err != nil {
		return translateControllerError(err)
	}
	if !validateOnly {
		result.TopicID = creation.ID
	}
	partitionCount, settings := creation.ResolveProperties(view)
	settings = view.ApplyDefaults(settings)
	if created, ok := view.GetTopicByID(creation.ID); ok {
		partitionCount, settings = len(created.Groups), created.Settings
	}
	result.NumPartitions, result.ReplicationFactor = int32(partitionCount), int16(settings.ReplicaCount)
	for _, entry := range describeTopicSettings(settings) {
		if !entry.ReadOnly { // all entries would exceed wire.ElementBytes
			result.Configs = append(result.Configs, kmsg.CreateTopicsResponseTopicConfig{Name: entry.Name, Value: entry.Value, Source: int8(entry.Source)})
		}
	}
	return refusal{}
}

func parseCreation(view *metadata.View, topic *kmsg.CreateTopicsRequestTopic) (*controller.CreateTopic, refusal) {
	if err := metadata.ValidateTopicName(topic.Topic); err != nil {
		return nil, translateControllerError(err)
	}
	var overrides metadata.AlterTopic
	if len(topic.ReplicaAssignment) > 0 {
		if refused := parseInitialAssignments(view, topic, &overrides); refused.code != 0 {
			return nil, refused
		}
	}
	if topic.NumPartitions != noValue {
		overrides.PartitionCount = new(int(topic.NumPartitions))
	}
	if topic.ReplicationFactor > 0 {
		overrides.ReplicaCount = new(int(topic.ReplicationFactor))
	} else if topic.ReplicationFactor != noValue {
		return nil, newRefusal(kerr.InvalidReplicationFactor,
			"replication factor is %d: expected a positive number, or -1 for the default", topic.ReplicationFactor)
	}
	var changes []settingChange
	for _, entry := range topic.Configs {
		changes = append(changes, newAssignment(entry.Name, entry.Value))
	}
	current := view.ApplyDefaults(view.Settings.TopicDefaults.ApplyChanges(&overrides).Settings)
	if err := parseChanges(view, &overrides, current, changes); err != nil {
		return nil, newRefusal(kerr.InvalidConfig, "%v", err)
	}
	return controller.NewCreateTopic(identity.NewToken(newRandom()), topic.Topic, &overrides), refusal{}
}

func parseInitialAssignments(view *metadata.View, topic *kmsg.CreateTopicsRequestTopic, overrides *metadata.AlterTopic) refusal {
	if topic.NumPartitions != noValue || topic.ReplicationFactor != noValue {
		return newRefusal(kerr.InvalidRequest, "the partition count and the replication factor must be -1 with a manual assignment")
	}
	parser := newAssignmentParser(view)
	for _, assigned := range topic.ReplicaAssignment {
		parser.addPartition(assigned.Partition, assigned.Replicas)
	}
	overrides.PartitionCount, overrides.ReplicaCount = new(len(topic.ReplicaAssignment)), new(len(topic.ReplicaAssignment[0].Replicas))
	return parser.completeAlteration(overrides)
}

func (s *Server) waitForCreation(ctx context.Context, id identity.Token) refusal {
	key := topicKey{id: id}
	isFinished := func(view *metadata.View) bool {
		_, exists := key.findServedTopic(view) // another client may have deleted it
		return !exists || isTopicUsable(view, key)
	}
	if !s.waitForView(ctx, isFinished) {
		return newRefusal(kerr.RequestTimedOut, "the partitions are created, but not all of them have a leader yet")
	}
	return refusal{}
}
