package kafka

import (
	"context"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// This file moves clients off a node that is about to exit, in ways that they retry. The Java
// admin client repeats a topic change after NOT_CONTROLLER, and any request after a disconnect.
// It passes every other error code to the application, even a retriable one.

// errExiting marks a request that another node must serve. It becomes NOT_CONTROLLER in the
// APIs that clients address to the controller, and a disconnect in the others.
var errExiting = errors.New("this node is leaving the cluster or stopping")

var errIsolated = errors.New("this node reaches neither the controller nor a majority of the nodes")

var exitRefusal = newRefusal(kerr.NotController, "%v", errExiting)

// isExiting reports whether this node's view no longer advances, or Shutdown has started.
func (s *Server) isExiting() bool {
	return s.config.Cluster.IsRetired() || s.acceptContext.Err() != nil
}

// mustRedirectTopicChanges reports whether this node is departing, and one that is not can serve
// as the controller. A change that an exit interrupts has an unknown outcome, and its repetition
// can get a fatal code such as TOPIC_ALREADY_EXISTS, so a departing node starts none. librdkafka is the
// exception: it neither repeats the request nor looks for another controller until it is disconnected.
func (c *connection) mustRedirectTopicChanges() bool {
	s, cluster := c.server, c.server.config.Cluster
	if !s.isDeparting(cluster.GetNodeID()) || c.handover.GetProfile().KeepsController && !s.isExiting() {
		return false
	}
	for node := range cluster.GetView().Nodes() {
		if cluster.IsLive(node.ID) && !s.isDeparting(node.ID) {
			return true
		}
	}
	return false
}

// checkMetadataQuery returns errExiting if a retired node would answer query with an outdated
// list of topics, or with an error for a topic that other nodes may know. An isolated node
// refuses the list of topics too, unless the client needs it for the partitions that this node still serves.
func (c *connection) checkMetadataQuery(query metadataQuery, selectsAllTopics bool) error {
	isUnusable := func(key topicKey) bool { return !isTopicUsable(query.view, key) }
	if c.server.config.Cluster.IsRetired() && c.handover.GetProfile().RetriesAfterDisconnect && (selectsAllTopics || slices.ContainsFunc(query.keys, isUnusable)) {
		return errExiting
	}
	if selectsAllTopics && !query.isViewCurrent && c.handover.GetProfile().RoutesWithoutTopicList && isIsolated(c.server.config.Cluster, query.view) {
		return errIsolated
	}
	return nil
}

// listAddedPartitions returns the partitions that the topics of query have gained since the retirement of this node,
// or none if no member answers. It returns errExiting instead if the client can repeat the query on another node,
// which knows all brokers, and the disconnect interrupts no forwarded append.
func (c *connection) listAddedPartitions(query metadataQuery) (forward.AddedPartitions, error) {
	var topics []metadata.Topic
	if c.server.config.Cluster.IsRetired() {
		for _, key := range query.keys {
			if topic, ok := key.findServedTopic(query.view); ok {
				topics = append(topics, topic)
			}
		}
	}
	if len(topics) == 0 {
		return forward.AddedPartitions{}, nil
	}
	ctx, cancel := context.WithTimeout(c.readContext, leaderRefreshTimeout)
	defer cancel()
	added, _ := c.server.core.listAddedPartitions(ctx, topics, leaderRefreshTimeout) // empty after an error
	if len(added) > 0 && query.acceptsMissingLeader && !c.handover.Producer.IsForwarded() {
		return nil, errExiting
	}
	return added, nil
}
