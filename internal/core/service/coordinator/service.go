package coordinator

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// plannerCount lets other groups rebalance beside one with a slow plan.
const plannerCount = 2

// Config holds the dependencies of a Service.
type Config struct {
	Scheduler sched.Scheduler
	Loop      sched.Queue
	Logger    *slog.Logger
	Clock     *clustertime.Clock
	Router    *forward.Router
	Host      *replica.Host
	Agent     *cluster.Agent
}

// Stats describes the shards that a node leads. The counts of events start at zero with the process.
type Stats struct {
	GroupCount  int
	MemberCount int
	OffsetCount int
	// MaxShardUsage is the size of the largest shard, as a fraction of the size from which
	// it may refuse new groups and offsets.
	MaxShardUsage float64

	RebalanceCount     uint64
	ExpiredMemberCount uint64
}

// Service executes the requests of a node's clients, and leads the shards whose Raft
// groups the node leads.
type Service struct {
	config  Config
	leaders map[identity.GroupID]*shardLeader
	// planners has at most one task per consumerMonitor.
	planners *sched.Pool
	stats    Stats
	isClosed bool
}

// NewService returns a Service that is registered with the router and the host.
func NewService(config Config) *Service {
	s := &Service{config: config, leaders: map[identity.GroupID]*shardLeader{}}
	s.planners = sched.NewPool(config.Scheduler, config.Loop, "assignor", plannerCount)
	executeMethod.Handle(config.Router, s.handleRequest)
	reserveMethod.Handle(config.Router, s.handleReservation)
	config.Host.AddObserver(s.updateLeader)
	return s
}

// Close stops all timers and fails the requests that wait.
func (s *Service) Close() {
	s.isClosed = true
	for _, shardID := range slices.Sorted(maps.Keys(s.leaders)) {
		s.updateLeader(shardID)
	}
	s.planners.Close()
}

// GetStats returns the current gauges and counters.
func (s *Service) GetStats() Stats {
	stats := s.stats
	for _, leader := range s.leaders {
		stats.MaxShardUsage = max(stats.MaxShardUsage, leader.machine.getUsageRatio())
		for g := range leader.machine.visitGroups {
			stats.GroupCount++
			stats.MemberCount += g.countMembers()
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
