package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (c *connection) serveCreatePartitions(current *call, request *kmsg.CreatePartitionsRequest) error {
	ctx, cancel := c.newTopicChangeContext(request.TimeoutMillis)
	defer cancel()
	nameCounts := countByKey(request.Topics, func(topic kmsg.CreatePartitionsRequestTopic) string { return topic.Topic })

	changeTopic := c.server.newTopicChanger(ctx, request.ValidateOnly)
	topicIDs, refusals := make([]identity.Token, len(request.Topics)), make([]refusal, len(request.Topics))
	submitConcurrently(len(request.Topics), func(index int) {
		requested := &request.Topics[index]
		switch refusals[index] = current.authorize(requested.Topic); {
		case refusals[index].code != 0:
		case nameCounts[requested.Topic] > 1:
			refusals[index] = duplicateResourceRefusal
		default:
			refusals[index] = changeTopic(requested.Topic, func(ctx context.Context, topics topicCatalog) (refused refusal) {
				topicIDs[index], refused = c.server.addPartitions(ctx, topics, requested, request.ValidateOnly)
				return refused
			})
		}
	})
	response := request.ResponseKind().(*kmsg.CreatePartitionsResponse)
	for index, refused := range refusals {
		if refused.code == 0 && !request.ValidateOnly {
			refused = c.server.waitForCreation(ctx, topicIDs[index])
		}
		response.Topics = append(response.Topics, kmsg.CreatePartitionsResponseTopic{
			Topic: request.Topics[index].Topic, ErrorCode: refused.code, ErrorMessage: refused.message,
		})
	}
	return c.output.WriteResponse(current.header, response)
}

// addPartitions commits or validates the new partition count of a topic, and returns its ID.
func (s *Server) addPartitions(
	ctx context.Context, topics topicCatalog, requested *kmsg.CreatePartitionsRequestTopic, validateOnly bool,
) (identity.Token, refusal) {
	topic, refused := topics.findTopic(requested.Topic)
	switch count := int(requested.Count); {
	case refused.code != 0:
	case count == len(topic.Groups): // as in Kafka, although the controller accepts it as a retry
		refused = newRefusal(kerr.InvalidPartitions, "the topic already has %d partitions", count)
	default:
		alteration, parser := &metadata.AlterTopic{ID: topic.ID, PartitionCount: &count}, newAssignmentParser(topics.view)
		for index, assigned := range requested.Assignment {
			parser.addPartition(int32(len(topic.Groups)+index), assigned.Replicas)
		}
		if refused = parser.completeAlteration(alteration); refused.code == 0 {
			refused = s.alterTopic(ctx, topics.view, alteration, validateOnly)
		}
	}
	return topic.ID, refused
}
