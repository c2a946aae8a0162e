package zoneread

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// Cluster is the part of *cluster.Agent that a Service uses.
type Cluster interface {
	GetNodeID() identity.NodeID
	GetView() *metadata.View
	GetLeader(identity.GroupID) replica.Leader
	IsLive(identity.NodeID) bool
	IsDeparting(identity.NodeID) bool
}

// Config holds the dependencies of a Service.
type Config struct {
	Loop    sched.Queue
	Host    *replica.Host
	Cluster Cluster
	Router  *forward.Router
	Random  *rand.Rand
}

// Service has both sides for one node. Without clients that name a zone, it has no state and no timer.
type Service struct {
	Reader
	Redirector
	publisher publisher
	onArrival func(identity.GroupID) // may be nil
}

// NewService returns a Service that observes config.Host.
func NewService(config Config) *Service {
	s := &Service{
		Reader: Reader{
			config: &config, attachments: map[identity.GroupID]attachment{}, mirrors: map[identity.NodeID]*mirror{}, laggingUntil: map[identity.GroupID]time.Time{},
		},
		Redirector: Redirector{config: &config, redirectedTerms: map[identity.NodeID]map[identity.GroupID]raft.Term{}, changedGroups: map[identity.GroupID]bool{}},
		publisher:  publisher{config: &config, subscriptions: map[identity.NodeID]*subscription{}},
	}
	roundMethod.Handle(config.Router, s.publisher.handleRound)
	arrivalMethod.Handle(config.Router, s.handleArrival)
	s.trigger = sched.NewTrigger(config.Loop, s.checkFollowers)
	config.Host.AddObserver(func(groupID identity.GroupID) {
		delete(s.attachments, groupID)
		s.observeGroup(groupID)
	})
	return s
}

// SetArrivalObserver sets a function that is called when a leader has sent a client here. That client can
// read the group only after its long poll in progress has ended.
func (s *Service) SetArrivalObserver(observer func(identity.GroupID)) { s.onArrival = observer }

func (s *Service) handleArrival(groupIDs []identity.GroupID, respond func(struct{}, error)) {
	for index := 0; index < len(groupIDs) && s.onArrival != nil; index++ {
		s.onArrival(groupIDs[index])
	}
	respond(struct{}{}, nil)
}

// Close stops the timers.
func (s *Service) Close() {
	s.trigger.Stop()
	for _, m := range s.mirrors {
		m.expiry.Stop()
	}
	for _, followerID := range slices.Sorted(maps.Keys(s.publisher.subscriptions)) {
		s.publisher.endSubscription(followerID)
	}
}

// IsInZone reports whether the rack of a client names zone.
func IsInZone(rack, zone string) bool {
	return zone != "" && strings.EqualFold(strings.TrimSpace(rack), zone)
}
