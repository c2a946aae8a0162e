package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	// executeTimeout covers an election after a silent failure, and is below the 5 s for
	// which kafka-go waits for a response.
	executeTimeout       = 4500 * time.Millisecond
	creationPollInterval = 10 * time.Millisecond
)

var executeMethod = forward.LeaderMethod[Request, Response]{Name: "coordinator.execute", IsRepeatable: (*Request).isRepeatable}

// Execute sends request to the leader of its shard, which may be this node, and follows
// changes of leader. It calls done within a few seconds, with an error that wraps:
//
//   - errcode.ErrNotLeader, errcode.ErrUnavailable or errcode.ErrUnknownOutcome if no leader answered;
//   - ErrGroupNotFound, for any operation, before the shards are created;
//   - otherwise, the reason for which the request is refused.
func (s *Service) Execute(request Request, done func(Response, error)) {
	if err := request.validate(); err != nil {
		done(Response{}, err)
		return
	}
	deadline := s.config.Loop.Now().Add(executeTimeout)
	if view := s.config.Agent.GetView(); view != nil && ListShards(view) != nil {
		s.sendRequest(request, deadline, done)
		return
	}
	s.config.Agent.SyncView(func(view *metadata.View, err error) {
		switch {
		case err != nil: // not wrapped, because its code does not describe this request
			done(Response{}, fmt.Errorf("find the shards of consumer groups: %s: %w", err.Error(), errcode.ErrUnavailable))
		case ListShards(view) == nil:
			done(Response{}, fmt.Errorf("%w: %q", ErrGroupNotFound, request.Group))
		default:
			s.sendRequest(request, deadline, done)
		}
	})
}

// sendRequest waits while the shard is being created, because the controller may still discard it.
func (s *Service) sendRequest(request Request, deadline time.Time, done responder) {
	view := s.config.Agent.GetView()
	if err := checkNegativeOffsets(view, request.CommitOffsets); err != nil {
		done(Response{}, err)
		return
	}
	if request.ConsumerHeartbeat != nil && !view.Supports(version.ConsumerProtocol) {
		done(Response{}, fmt.Errorf("%w: %w", view.ClusterVersion.CheckSupport(version.ConsumerProtocol), errcode.ErrUnavailable))
		return
	}
	if !view.Supports(version.ShardShares) {
		request.UserName = ""
	}
	if view.Supports(version.ShardReserves) && request.UserName != "" {
		request.UserCount = view.CountUsers()
	}
	shardID := FindShard(view, request.Group)
	if request.List != nil {
		shardID = request.List.ShardID
	}
	shard, exists := view.GetGroup(shardID)
	scope, isChange := request.getScope()
	switch timeout := deadline.Sub(s.config.Loop.Now()); {
	case timeout <= 0 || s.isClosed:
		done(Response{}, fmt.Errorf("shard group %d is not ready: %w", shardID, errcode.ErrUnavailable))
	case !exists || shard.IsCreating:
		s.config.Loop.PostAfter(creationPollInterval, func() { s.sendRequest(request, deadline, done) })
	case isChange:
		s.sendChange(shardID, request, scope, deadline, done)
	default:
		executeMethod.Call(s.config.Router, shardID, request, timeout, done)
	}
}

func (s *Service) handleRequest(shardID identity.GroupID, request *Request, respond responder) {
	view := s.config.Agent.GetView() // nil on a node that has just joined, which leads no shard
	isViewStale := view != nil && request.ViewVersion != 0 && request.ViewVersion < view.TopicDeletionVersion
	switch leader, err := s.findLeader(shardID); {
	case err != nil:
		respond(Response{}, err)
	case isViewStale && slices.ContainsFunc(request.listPartitionIDs(), view.IsGroupRetired):
		respond(Response{}, fmt.Errorf("a topic was deleted after view version %d: %w", request.ViewVersion, metadata.ErrStale))
	default:
		leader.serveRequest(request, func(response Response, err error) {
			if isViewStale { // the sender would attribute a deleted topic's offsets to its successor
				response.Offsets = slices.DeleteFunc(slices.Clone(response.Offsets), func(o Offset) bool { return view.IsGroupRetired(o.PartitionID) })
			}
			respond(response.limitSize(request.MaxResponseBytes), err)
		})
	}
}

func (s *Service) findLeader(shardID identity.GroupID) (*shardLeader, error) {
	if leader := s.leaders[shardID]; leader != nil {
		return leader, nil
	}
	return nil, fmt.Errorf("shard group %d: %w", shardID, errcode.ErrNotLeader)
}
