package kafka

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (c *connection) serveDeleteTopics(current *call, request *kmsg.DeleteTopicsRequest) error {
	ctx, cancel := c.newTopicChangeContext(request.TimeoutMillis)
	defer cancel()
	var keys []topicKey
	for _, name := range request.TopicNames {
		keys = append(keys, topicKey{name: name})
	}
	for _, topic := range request.Topics {
		keys = append(keys, newTopicKey(topic.Topic, topic.TopicID))
	}

	changeTopic := c.server.newTopicChanger(ctx, false)
	results := make([]kmsg.DeleteTopicsResponseTopic, len(keys))
	submitConcurrently(len(keys), func(index int) {
		key, result := keys[index], &results[index]
		result.Topic, result.TopicID = new(key.name), key.id
		refused := current.authorizeTopic(c.server.config.Cluster.GetView(), key)
		if refused.code == 0 {
			refused = changeTopic(key.name, func(ctx context.Context, topics topicCatalog) refusal {
				// Only the current view has the name of every topic ID.
				if refused := cmp.Or(topics.syncRefusal, current.authorizeTopic(topics.view, key)); refused.code != 0 {
					return refused
				}
				return c.server.deleteTopic(ctx, topics.view, key, result)
			})
		}
		result.ErrorCode, result.ErrorMessage = refused.code, refused.message
	})
	for index := range results {
		if result := &results[index]; result.ErrorCode == 0 {
			refused := c.server.waitForDeletion(ctx, result.TopicID)
			result.ErrorCode, result.ErrorMessage = refused.code, refused.message
		}
	}
	return c.output.WriteResponse(current.header, &kmsg.DeleteTopicsResponse{Version: request.Version, Topics: results})
}

// deleteTopic starts the deletion of the topic that key has in view, and names it in result.
func (s *Server) deleteTopic(ctx context.Context, view *metadata.View, key topicKey, result *kmsg.DeleteTopicsResponseTopic) refusal {
	topic, ok := key.findTopic(view)
	if !ok {
		return refusal{code: key.getUnknownCode()}
	}
	result.Topic, result.TopicID = new(topic.Name), topic.ID
	_, err := s.submitRequest(ctx, controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topic.ID}, DeletedTopicName: topic.Name})
	return translateControllerError(err)
}

// waitForDeletion waits until the topic's partitions refuse appends and its name is free.
func (s *Server) waitForDeletion(ctx context.Context, id identity.Token) refusal {
	isDeleted := func(view *metadata.View) bool {
		_, exists := view.GetTopicByID(id)
		return !exists
	}
	if !s.waitForView(ctx, isDeleted) {
		return newRefusal(kerr.RequestTimedOut, "the deletion has started, but not every partition has confirmed it yet")
	}
	return refusal{}
}
