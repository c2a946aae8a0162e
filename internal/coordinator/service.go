package coordinator

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/cluster"
	"github.com/churnlog/churnlog/internal/errcode"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
	"github.com/churnlog/churnlog/internal/replica"
	"github.com/churnlog/churnlog/internal/sched"
	"github.com/churnlog/churnlog/internal/transport"
)

var executeMethod = transport.Method[shardRequest, shardResponse]{Name: "coordinator.execute"}

type shardRequest struct {
	ShardID identity.GroupID `cbor:"1,keyasint"`
	Request Request          `cbor:"2,keyasint"`
}

type shardResponse struct {
	Response Response `cbor:"1,keyasint,omitzero"`
	// Redirect is set instead by a node that does not lead the shard.
	Redirect *replica.Leader `cbor:"2,keyasint,omitzero"`
}

// Config holds the dependencies of a Service.
type Config struct {
	Loop      sched.Queue
	Logger    *slog.Logger
	Transport *transport.Transport
	Host      *replica.Host
	Agent     *cluster.Agent
}

// Stats describes the shards that a node leads. The counts of events start at zero with the process.
type Stats struct {
	GroupCount  int
	MemberCount int
	OffsetCount int
	// MaxShardUsage is the size of the largest shard, as a fraction of the size at which
	// it refuses new groups and offsets.
	MaxShardUsage float64

	RebalanceCount        uint64
	ExpiredMemberCount    uint64
	ForwardedRequestCount uint64
}

// Service executes the requests of a node's clients, and leads the shards whose Raft
// groups the node leads.
type Service struct {
	config   Config
	leaders  map[identity.GroupID]*shardLeader
	stats    Stats
	isClosed bool
}

// NewService returns a Service that is registered with the transport and the host.
func NewService(config Config) *Service {
	s := &Service{config: config, leaders: map[identity.GroupID]*shardLeader{}}
	executeMethod.Handle(config.Transport, s.handleRequest)
	config.Host.AddObserver(s.updateLeader)
	return s
}

// Close stops all timers and fails the requests that wait.
func (s *Service) Close() {
	s.isClosed = true
	for _, shardID := range slices.Sorted(maps.Keys(s.leaders)) {
		s.updateLeader(shardID)
	}
}

// GetStats returns the current gauges and counters.
func (s *Service) GetStats() Stats {
	stats := s.stats
	for _, leader := range s.leaders {
		stats.MaxShardUsage = max(stats.MaxShardUsage, float64(leader.machine.sizeBytes)/(maxShardBytes-rebalanceReserveBytes))
		for g := range leader.machine.visitGroups {
			stats.GroupCount++
			stats.MemberCount += len(g.Members)
			stats.OffsetCount += len(g.Offsets)
		}
	}
	return stats
}

// updateLeader makes s.leaders agree with the role of the node in a Raft group of any kind.
func (s *Service) updateLeader(groupID identity.GroupID) {
	status, _ := s.config.Host.GetStatus(groupID)
	machine, isShard := status.Machine.(*Machine)
	isLeading := isShard && status.IsServing && !s.isClosed
	if leader := s.leaders[groupID]; leader != nil && (!isLeading || leader.term != status.Term) {
		leader.close()
		delete(s.leaders, groupID)
	}
	if isLeading && s.leaders[groupID] == nil {
		s.leaders[groupID] = newShardLeader(s, status, machine)
	}
}

func (s *Service) handleRequest(_ identity.NodeID, received shardRequest, respond func(shardResponse, error)) {
	request := &received.Request
	finish := func(response Response, err error) {
		if errors.Is(err, errcode.ErrNotLeader) {
			respond(shardResponse{Redirect: new(s.config.Agent.GetLeader(received.ShardID))}, nil)
			return
		}
		respond(shardResponse{Response: response.limitSize(request.MaxResponseBytes)}, err)
	}
	switch leader := s.leaders[received.ShardID]; {
	case leader == nil:
		finish(Response{}, errcode.ErrNotLeader)
	case request.ViewVersion != 0 && request.ViewVersion < s.config.Agent.GetView().TopicDeletionVersion:
		finish(Response{}, fmt.Errorf("a topic was deleted after view version %d: %w", request.ViewVersion, metadata.ErrStale))
	default:
		leader.serveRequest(request, finish)
	}
}
