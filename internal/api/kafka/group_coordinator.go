package kafka

import (
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

const (
	coordinatorTypeGroup       = 0
	coordinatorTypeTransaction = 1
	minBatchCoordinatorVersion = 4
	// shardCreationTimeout is how long the first FindCoordinator of a cluster may wait.
	shardCreationTimeout = 4 * time.Second
)

func (c *connection) serveFindCoordinator(current *call, request *kmsg.FindCoordinatorRequest) error {
	prepareShards := sync.OnceValues(func() (*metadata.View, refusal) { return c.prepareShards(request.CoordinatorType) })
	permission := access.DescribeGroup
	if request.CoordinatorType == coordinatorTypeTransaction {
		permission = access.DescribeTransactionalID
	}
	describe := func(groupName string) kmsg.FindCoordinatorResponseCoordinator {
		var view *metadata.View
		refused, broker := current.authorizePermission(permission, groupName), kmsg.MetadataResponseBroker{NodeID: noValue, Port: noValue}
		if refused.code == 0 {
			view, refused = prepareShards()
		}
		if refused.code == 0 {
			broker, refused = c.server.findCoordinator(view, groupName)
		}
		return kmsg.FindCoordinatorResponseCoordinator{
			Key: groupName, ErrorCode: refused.code, ErrorMessage: refused.message, NodeID: broker.NodeID, Host: broker.Host, Port: broker.Port,
		}
	}
	response := &kmsg.FindCoordinatorResponse{Version: request.Version}
	if request.Version < minBatchCoordinatorVersion {
		only := describe(request.CoordinatorKey)
		response.ErrorCode, response.ErrorMessage = only.ErrorCode, only.ErrorMessage
		response.NodeID, response.Host, response.Port = only.NodeID, only.Host, only.Port
	}
	for _, key := range request.CoordinatorKeys {
		response.Coordinators = append(response.Coordinators, describe(key))
	}
	return c.output.WriteResponse(current.header, response)
}

// prepareShards returns a view that has the coordinator shards, which it creates on first use.
func (c *connection) prepareShards(coordinatorType int8) (*metadata.View, refusal) {
	if coordinatorType == coordinatorTypeTransaction {
		if err := c.checkTransactionSupport(); err != nil {
			return nil, translateError(err, producerErrorCodes, kerr.CoordinatorNotAvailable)
		}
	}
	switch view := c.server.config.Cluster.GetView(); {
	case coordinatorType != coordinatorTypeGroup && coordinatorType != coordinatorTypeTransaction:
		return nil, newRefusal(kerr.InvalidRequest, "coordinator type %d is not supported", coordinatorType)
	case coordinator.ListShards(view) != nil:
		return view, refusal{}
	}
	ctx, cancel := context.WithTimeout(c.readContext, shardCreationTimeout)
	defer cancel()
	view, err := c.server.submitRequest(ctx, controller.Request{CreateCoordinators: &controller.CreateCoordinators{}})
	return view, translateError(err, nil, kerr.CoordinatorNotAvailable)
}

func (s *Server) findCoordinator(view *metadata.View, groupName string) (kmsg.MetadataResponseBroker, refusal) {
	shardID := coordinator.FindShard(view, groupName)
	node, ok := view.GetNode(selectUnreachableMember(s.config.Cluster, shardID))
	if !ok {
		node, ok = s.selectCoordinator(view, shardID)
	}
	if ok {
		if broker, ok := describeBroker(s.config.Cluster, node); ok {
			return broker, refusal{}
		}
	}
	return kmsg.MetadataResponseBroker{NodeID: noValue, Port: noValue}, newRefusal(kerr.CoordinatorNotAvailable, "no replica of the group's shard is live")
}

// selectCoordinator returns the node to which clients should send the requests of a shard.
// Any node would serve them, but the leader saves a hop, and one that stays saves a second search.
func (s *Server) selectCoordinator(view *metadata.View, shardID identity.GroupID) (selected metadata.Node, ok bool) {
	shard, _ := view.GetGroup(shardID)
	nodeIDs := []identity.NodeID{s.config.Cluster.GetLeader(shardID).NodeID}
	for member := range shard.Members() {
		nodeIDs = append(nodeIDs, member.NodeID)
	}
	for _, nodeID := range nodeIDs {
		switch node, exists := view.GetNode(nodeID); {
		case !exists || !s.config.Cluster.IsLive(nodeID):
		case !s.isDeparting(nodeID):
			return node, true
		case !ok:
			selected, ok = node, true
		}
	}
	return selected, ok
}

// mustRedirectMembers reports whether this node is departing, and one that is not can coordinate the group.
func (s *Server) mustRedirectMembers(groupName string) bool {
	if !s.isDeparting(s.config.Cluster.GetNodeID()) {
		return false
	}
	view := s.config.Cluster.GetView()
	successor, ok := s.selectCoordinator(view, coordinator.FindShard(view, groupName))
	return ok && !s.isDeparting(successor.ID)
}

// isAboutToExit is false for a node that is only drained.
func (s *Server) isAboutToExit() bool {
	cluster := s.config.Cluster
	return cluster.IsRetired() || cluster.IsDeparting(cluster.GetNodeID())
}
