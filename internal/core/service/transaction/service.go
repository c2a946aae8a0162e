// Package transaction coordinates Kafka's transactions.
//
// A hash of its transactional ID assigns a transaction to one coordinator shard, which stores it in a
// registry.Registry. Its participants are the partitions that it appends to, and the shards of the consumer
// groups whose offsets it commits. These invariants hold through any change of leader:
//
//  1. A transaction has one durable decision, which every participant applies.
//  2. A participant accepts a write only while its transaction is open there.
//  3. A message for one transaction never affects another.
//  4. An acknowledged end is already applied at every participant.
//  5. Every open transaction ends once its shard and its participants have quorums.
//
// Unless a function says otherwise it must be called on the event loop, where all
// callbacks run too. docs/transactions.md describes the behavior.
package transaction

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// Config holds the dependencies of a Service.
type Config struct {
	Loop   sched.Queue
	Random *rand.Rand
	Logger *slog.Logger
	Clock  *clustertime.Clock
	Router *forward.Router
	Host   *replica.Host
	Agent  *cluster.Agent
}

// Stats describes the shards that a node leads. The counts of events start at zero with the process.
type Stats struct {
	IDCount int
	// ActiveCount is the number of transactions that participants may have open, and MaxAge the age of the oldest.
	ActiveCount int
	MaxAge      time.Duration

	CommittedCount uint64
	// AbortedCount includes TimedOutCount.
	AbortedCount, TimedOutCount uint64
}

// Service executes the requests of a node's clients, and leads the transactions of the shards that the node leads.
type Service struct {
	config   Config
	leaders  map[identity.GroupID]*shardLeader
	orphans  *orphanFinder
	stats    Stats
	isClosed bool
}

// NewService returns a Service that is registered with the router and the host.
func NewService(config Config) *Service {
	s := &Service{config: config, leaders: map[identity.GroupID]*shardLeader{}}
	s.orphans = newOrphanFinder(config.Loop, s.callShard)
	executeMethod.Handle(config.Router, func(shardID identity.GroupID, received *request, respond responder) {
		if leader := s.leaders[shardID]; leader != nil {
			leader.serveRequest(received, respond)
		} else {
			respond(response{}, newNotLeaderError(shardID))
		}
	})
	reserveMethod.Handle(config.Router, func(shardID identity.GroupID, scope *fence.Scope, respond func(fence.Ticket, error)) {
		if leader := s.leaders[shardID]; leader != nil {
			respond(leader.tickets.ReserveTicket(*scope, config.Loop.Now()), nil)
		} else {
			respond(fence.Ticket{}, newNotLeaderError(shardID))
		}
	})
	producersMethod.Handle(config.Router, s.serveProducers)
	config.Host.AddObserver(s.updateLeader)
	return s
}

func newNotLeaderError(shardID identity.GroupID) error {
	return fmt.Errorf("shard group %d: %w", shardID, errcode.ErrNotLeader)
}

// Close stops all timers and fails the requests that wait.
func (s *Service) Close() {
	s.isClosed = true
	s.orphans.close()
	for _, shardID := range slices.Sorted(maps.Keys(s.leaders)) {
		s.updateLeader(shardID)
	}
}

// GetStats returns the current gauges and counters.
func (s *Service) GetStats() Stats {
	stats := s.stats
	for _, leader := range s.leaders {
		stats.IDCount += leader.registry.CountRows()
		for _, row := range leader.registry.ListActiveRows() {
			if leader.overlayCompletion(row).State.IsActive() {
				stats.ActiveCount, stats.MaxAge = stats.ActiveCount+1, max(stats.MaxAge, leader.measureAge(row))
			}
		}
	}
	return stats
}

// updateLeader makes s.leaders agree with the role of the node in a Raft group of any kind.
func (s *Service) updateLeader(groupID identity.GroupID) {
	status, _ := s.config.Host.GetStatus(groupID)
	machine, isShard := status.Machine.(*coordinator.Machine)
	isLeading := isShard && status.IsServing && !s.isClosed
	if leader := s.leaders[groupID]; leader != nil && (!isLeading || leader.term != status.Term) {
		delete(s.leaders, groupID)
		leader.close()
	}
	if isLeading && s.leaders[groupID] == nil {
		s.leaders[groupID] = newShardLeader(&s.config, &s.stats, status, machine.GetRegistry())
	}
}
