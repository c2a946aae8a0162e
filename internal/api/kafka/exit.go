package kafka

import (
	"context"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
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
	if !s.isDeparting(cluster.GetNodeID()) || c.handover.isLibrdkafka && !s.isExiting() {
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
// list of topics or partitions, or with an error for a topic that other nodes may know. An isolated node
// refuses the list of topics too, unless the client needs it for the partitions that this node still serves.
func (c *connection) checkMetadataQuery(query metadataQuery, selectsAllTopics bool) error {
	isUnusable := func(key topicKey) bool { return !isTopicUsable(query.view, key) }
	if c.server.config.Cluster.IsRetired() && c.handover.hasSoftwareName &&
		(selectsAllTopics || slices.ContainsFunc(query.keys, isUnusable) || c.hasMissedPartitions(query)) {
		return errExiting
	}
	if selectsAllTopics && !query.isViewCurrent && c.handover.routesWithoutTopicList && isIsolated(c.server.config.Cluster, query.view) {
		return errIsolated
	}
	return nil
}

// hasMissedPartitions reports whether a member knows of more partitions for the usable topics of query. It
// is false without an answer, and if the disconnect could interrupt forwarded appends.
func (c *connection) hasMissedPartitions(query metadataQuery) bool {
	topics := make([]metadata.Topic, len(query.keys))
	for index, key := range query.keys {
		topics[index], _ = key.findServedTopic(query.view)
	}
	ctx, cancel := context.WithTimeout(c.readContext, leaderRefreshTimeout)
	defer cancel()
	hasMissed, _ := sched.Await(ctx, c.server.config.Loop, func(done func(bool, error)) {
		if len(topics) == 0 || c.handover.forwardsProposals {
			done(false, nil)
			return
		}
		c.server.config.Router.DetectAddedPartitions(topics, leaderRefreshTimeout, done)
	})
	return hasMissed
}
