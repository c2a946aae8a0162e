package zoneread

import (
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
	IsLive(identity.NodeID) bool
	IsDeparting(identity.NodeID) bool
}

// Config holds the dependencies of a Service.
type Config struct {
	Loop    sched.Queue
	Host    *replica.Host
	Cluster Cluster
	// ReadPartitions is forward.Router.Read.
	ReadPartitions func(reads []forward.Read, done func())
}

// Service has both sides for one node. Without clients that name a zone, it has no state and no timer.
type Service struct {
	Reader
	Redirector
}

// NewService returns a Service that observes config.Host.
func NewService(config Config) *Service {
	s := &Service{
		Reader:     Reader{config: &config, laggingUntil: map[identity.GroupID]time.Time{}},
		Redirector: Redirector{config: &config, redirectedTerms: map[identity.NodeID]map[identity.GroupID]raft.Term{}, changedGroups: map[identity.GroupID]bool{}},
	}
	s.trigger = sched.NewTrigger(config.Loop, s.checkFollowers)
	config.Host.AddObserver(s.observeGroup)
	return s
}

// Close stops the timer.
func (s *Service) Close() { s.trigger.Stop() }

// IsInZone reports whether the rack of a client names zone.
func IsInZone(rack, zone string) bool {
	return zone != "" && strings.EqualFold(strings.TrimSpace(rack), zone)
}
