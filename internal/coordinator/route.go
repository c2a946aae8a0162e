package coordinator

import (
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/errcode"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
	"github.com/churnlog/churnlog/internal/replica"
)

const (
	// executeTimeout covers an election after a silent failure, and is below the 5 s for
	// which kafka-go waits for a response.
	executeTimeout = 4500 * time.Millisecond
	// The pause after an attempt starts at minRetryDelay and doubles.
	minRetryDelay = time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// Execute sends request to the leader of its shard, which may be this node, and follows
// changes of leader. It calls done within a few seconds, with an error that wraps:
//
//   - errcode.ErrUnavailable or errcode.ErrUnknownOutcome if no leader answered;
//   - ErrGroupNotFound, for any operation, before the shards are created;
//   - otherwise, the reason for which the request is refused.
func (s *Service) Execute(request Request, done func(Response, error)) {
	if err := request.validate(); err != nil {
		done(Response{}, err)
		return
	}
	r := &route{service: s, request: request, done: done, deadline: s.config.Loop.Now().Add(executeTimeout), retryDelay: minRetryDelay}
	if view := s.config.Agent.GetView(); view != nil && ListShards(view) != nil {
		r.sendRequest()
		return
	}
	s.config.Agent.SyncView(func(view *metadata.View, err error) {
		switch {
		case err != nil:
			done(Response{}, fmt.Errorf("%w: find the shards of consumer groups: %s", errcode.ErrUnavailable, err.Error()))
		case ListShards(view) == nil:
			done(Response{}, fmt.Errorf("%w: %q", ErrGroupNotFound, request.Group))
		default:
			r.sendRequest()
		}
	})
}

// route is one call of Execute.
type route struct {
	service  *Service
	request  Request
	done     responder
	deadline time.Time

	attemptCount int
	retryDelay   time.Duration
	// redirect is the leader that the last attempt named, or zero.
	redirect replica.Leader
}

func (r *route) sendRequest() {
	config := &r.service.config
	view := config.Agent.GetView()
	shardID := FindShard(view, r.request.Group)
	if r.request.List != nil {
		shardID = r.request.List.ShardID
	}
	shard, exists := view.GetGroup(shardID)
	if !exists || shard.IsCreating { // the controller may still discard it
		r.retryRequest(fmt.Errorf("shard group %d is being created: %w", shardID, errcode.ErrUnavailable))
		return
	}
	nodeID := r.chooseNode(shard)
	r.attemptCount++
	if nodeID != config.Agent.GetNodeID() {
		r.service.stats.ForwardedRequestCount++
	}
	executeMethod.Call(config.Transport, nodeID, shardRequest{shardID, r.request}, r.deadline.Sub(config.Loop.Now()), r.handleResponse)
}

// chooseNode returns the newest known leader. If that is down or has failed to answer,
// it alternates with each voter in turn, which can name the successor.
func (r *route) chooseNode(shard metadata.Group) identity.NodeID {
	agent := r.service.config.Agent
	leader, isRedirected := agent.GetLeader(shard.ID), r.redirect.NodeID != 0
	if isRedirected && r.redirect.Term >= leader.Term {
		leader = r.redirect
	}
	if leader.NodeID != 0 && agent.IsLive(leader.NodeID) && (isRedirected || r.attemptCount%2 == 0) {
		return leader.NodeID
	}
	for skippedCount := range shard.Voters {
		if nodeID := shard.Voters[(r.attemptCount/2+skippedCount)%len(shard.Voters)].NodeID; agent.IsLive(nodeID) {
			return nodeID
		}
	}
	return shard.PreferredLeader
}

func (r *route) handleResponse(response shardResponse, err error) {
	r.redirect = replica.Leader{}
	switch {
	case response.Redirect != nil:
		r.redirect = *response.Redirect
		r.retryRequest(fmt.Errorf("the shard of consumer group %q has no reachable leader: %w", r.request.Group, errcode.ErrUnavailable))
	case errors.Is(err, errcode.ErrUnavailable), errors.Is(err, errcode.ErrUnknownOutcome) && r.request.isRepeatable():
		r.retryRequest(err)
	default:
		r.done(response.Response, err)
	}
}

func (r *route) retryRequest(cause error) {
	loop := r.service.config.Loop
	if r.service.isClosed || !loop.Now().Add(r.retryDelay).Before(r.deadline) {
		r.done(Response{}, cause)
		return
	}
	loop.PostAfter(r.retryDelay, r.sendRequest)
	r.retryDelay = min(2*r.retryDelay, maxRetryDelay)
}
