package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/dustin/go-humanize/english"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const topicsPath = "/v1/topics"

// ListTopics returns the topics that are not internal, without their partitions.
func (c *Client) ListTopics(ctx context.Context) (TopicList, error) {
	var list TopicList
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: topicsPath}, &list)
	return list, err
}

// GetTopic returns a topic, which may be internal, with its partitions.
func (c *Client) GetTopic(ctx context.Context, name string) (Topic, error) {
	var topic Topic
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: formatTopicPath(name)}, &topic)
	return topic, err
}

// getChangedTopic is GetTopic for a change. No abandoned creation follows its ErrTopicNotFound.
func (c *Client) getChangedTopic(ctx context.Context, name string) (Topic, error) {
	topic, err := c.GetTopic(ctx, name)
	if !errors.Is(err, metadata.ErrTopicNotFound) {
		return topic, err
	}
	// An empty alteration of an unused ID only revokes the earlier tickets for name.
	absent := Topic{Name: name, TopicID: formatTopicID(newTopicID())}
	err = c.Call(ctx, Request{Method: http.MethodPatch, Path: absent.formatPath(), Body: AlterTopicRequest{}}, &absent)
	if err != nil && !errors.Is(err, metadata.ErrTopicNotFound) {
		return Topic{}, err
	}
	return c.GetTopic(ctx, name)
}

// CreateTopic creates a topic, and returns it once every partition has a leader.
func (c *Client) CreateTopic(ctx context.Context, request CreateTopicRequest) (Topic, error) {
	if request.TopicID == "" {
		request.TopicID = formatTopicID(newTopicID())
	}
	topic, err := c.sendSettings(ctx, newReversibleRequest(http.MethodPost, topicsPath, request), request.TopicSettings)
	if err != nil {
		return Topic{}, err
	}
	return c.waitForLeaders(ctx, topic)
}

func (c *Client) waitForLeaders(ctx context.Context, topic Topic) (Topic, error) {
	var steps stepCounter
	return c.waitForTopic(ctx, topic, func(topic Topic) error {
		leaderlessCount := topic.PartitionCount
		for _, partition := range topic.Partitions {
			if partition.LeaderNodeID != 0 {
				leaderlessCount--
			}
		}
		if leaderlessCount == 0 && topic.State == TopicActive {
			return nil
		}
		summary := fmt.Sprintf("topic %q exists and has %s without a leader", topic.Name, english.Plural(leaderlessCount, "partition", ""))
		return steps.reportPending(leaderlessCount, summary, c.listBlockers(ctx))
	})
}

// AlterTopic changes the properties whose fields are not nil. With a partition count, it
// returns once every partition has a leader. After a change of the replica count, the
// replicas move in the background.
func (c *Client) AlterTopic(ctx context.Context, name string, request AlterTopicRequest) (Topic, error) {
	topic, err := c.getChangedTopic(ctx, name)
	if err != nil {
		return Topic{}, err
	}
	topic, err = c.sendSettings(ctx, newReversibleRequest(http.MethodPatch, topic.formatPath(), request), request.TopicSettings)
	if err != nil || request.PartitionCount == nil {
		return topic, err
	}
	return c.waitForLeaders(ctx, topic)
}

// DeleteTopic deletes a topic, and returns once its name is free.
func (c *Client) DeleteTopic(ctx context.Context, name string) (Topic, error) {
	topic, err := c.getChangedTopic(ctx, name)
	if err != nil {
		return Topic{}, err
	}
	topic.State, topic.Partitions = TopicDeleting, nil
	err = c.Call(ctx, Request{Method: http.MethodDelete, Path: topic.formatPath()}, &topic)
	if err == nil {
		var steps stepCounter
		_, err = c.waitForTopic(ctx, topic, func(topic Topic) error {
			summary := fmt.Sprintf("topic %q is being deleted and still has %s", name, english.Plural(len(topic.Partitions), "partition", ""))
			return steps.reportPending(len(topic.Partitions), summary, c.listBlockers(ctx))
		})
	}
	if errors.Is(err, metadata.ErrTopicNotFound) {
		return topic, nil
	}
	return topic, err
}

// sendSettings sends a request that carries settings. If their replica count exceeds
// the number of active nodes, it waits up to joinTimeout for more nodes.
func (c *Client) sendSettings(ctx context.Context, request Request, settings TopicSettings) (Topic, error) {
	var topic Topic
	joinWait := gracePeriod{duration: joinTimeout}
	replicaCount := dereferenceOrZero(settings.ReplicaCount)
	isInRange := replicaCount >= 1 && replicaCount <= metadata.MaxReplicaCount
	err := c.retry(ctx, func() error {
		err := c.callOnce(ctx, request, &topic)
		if errors.Is(err, metadata.ErrInvalidReplicaCount) && isInRange && joinWait.isActive(ctx) {
			return &pendingError{Progress{Summary: fmt.Sprintf("waiting for %d active nodes", replicaCount)}}
		}
		return err
	})
	return topic, err
}

// waitForTopic polls topic while check returns a pendingError.
func (c *Client) waitForTopic(ctx context.Context, topic Topic, check func(Topic) error) (Topic, error) {
	request := Request{Method: http.MethodGet, Path: topic.formatPath()}
	err := c.retry(ctx, func() error {
		topic = Topic{}
		if err := c.callOnce(ctx, request, &topic); err != nil {
			return err
		}
		return check(topic)
	})
	return topic, err
}

func formatTopicPath(name string) string { return topicsPath + "/" + url.PathEscape(name) }

// formatPath returns a path that selects t and no later topic of the same name.
func (t Topic) formatPath() string { return formatTopicPath(t.Name) + t.formatQuery() }

func (t Topic) formatQuery() string { return "?" + url.Values{topicIDParameter: {t.TopicID}}.Encode() }
