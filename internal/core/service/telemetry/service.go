// Package telemetry keeps the last 30 minutes of a cluster's append latency, busiest topics and
// membership events, for the dashboard and the command top.
//
// A node that served appends sends their histogram to the controller leader, which merges
// the histograms of each interval into one Point. Every member of the controller group
// holds a copy of the history in memory, so it outlasts leader changes and rebuilds. Nothing
// is polled, stored or committed, and an idle cluster sends nothing.
//
// The package is deterministic. All methods and callbacks run on the event loop.
package telemetry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// Interval is the time that one Point covers.
	Interval    = 2 * time.Second
	callTimeout = 2 * time.Second
)

var (
	readMethod      = transport.Method[struct{}, Snapshot]{Name: "telemetry.read"}
	readUsageMethod = transport.Method[struct{}, UsageHistory]{Name: "telemetry.read_usage"}
)

// Config holds the dependencies of a Service.
type Config struct {
	// Name is the name of this node.
	Name string
	Loop sched.Queue
	// Worker calls GetAppendStages and TakeTraffic.
	Worker sched.Queue
	// Clock estimates the cluster time, so that one wrong clock neither shifts nor expires the history.
	Clock     sched.Clock
	Random    *rand.Rand
	Transport *transport.Transport
	Agent     *cluster.Agent
	// GetAppends and GetAppendStages return the totals since the start of the process.
	GetAppends      func() Appends
	GetAppendStages func() stage.Breakdown
	// TakeTraffic returns the traffic since its last call.
	TakeTraffic func() stage.Traffic
}

// Snapshot is what a member of the controller group knows.
type Snapshot struct {
	History History `cbor:"1,keyasint"`
	// Loads has the nodes that recently served appends. Only the controller leader knows them.
	Loads []NodeLoad `cbor:"2,keyasint"`
}

// Service is one node's part of the collection.
type Service struct {
	config    Config
	tick      *sched.Trigger
	sampler   *sampler
	collector *collector
	archive   *archive
}

// Start returns a running Service.
func Start(config Config) *Service {
	s := &Service{config: config, sampler: newSampler(config), archive: newArchive(config)}
	s.collector = newCollector(config, s.archive)
	readMethod.Handle(config.Transport, func(_ identity.NodeID, _ struct{}, respond func(Snapshot, error)) {
		history := s.archive.getHistory()
		history.Usage = nil
		respond(Snapshot{History: history, Loads: s.collector.listLoads()}, nil)
	})
	readUsageMethod.Handle(config.Transport, func(_ identity.NodeID, _ struct{}, respond func(UsageHistory, error)) {
		respond(s.getUsageHistory(), nil)
	})
	s.tick = sched.NewTrigger(config.Loop, s.endInterval)
	s.scheduleTick()
	return s
}

// Close ends all timers.
func (s *Service) Close() {
	s.tick.Stop()
	s.sampler.send.Stop()
}

// ReadSnapshot asks the controller leader or, without one, another member of its group.
func (s *Service) ReadSnapshot(done func(Snapshot, error)) { callHolder(&s.config, readMethod, done) }

// ReadUsage asks the node that ReadSnapshot asks.
func (s *Service) ReadUsage(done func(UsageHistory, error)) {
	if view := s.config.Agent.GetView(); view == nil {
		done(UsageHistory{}, fmt.Errorf("node %q has no cluster metadata: %w", s.config.Name, errcode.ErrUnavailable))
	} else if err := view.ClusterVersion.CheckSupport(version.UsageHistory); err != nil {
		done(UsageHistory{}, fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, err))
	} else {
		callHolder(&s.config, readUsageMethod, done)
	}
}

func (s *Service) getUsageHistory() UsageHistory {
	// An interval is closed at the first tick after its timeout.
	last := findSlot(s.config.Clock.Now().Add(-s.config.getReportTimeout() - 2*Interval))
	history := UsageHistory{Windows: slices.Clone(s.archive.history.Usage), LastSlot: last - last%usageSlots}
	first := findSlot(time.UnixMilli(s.archive.history.ObservedSinceUnixMillis))
	if count := len(history.Windows); count > 0 {
		// The observation starts at the cluster's first tick, which may already end a window.
		first, history.LastSlot = min(first, history.Windows[0].getStart()), max(history.LastSlot, history.Windows[count-1].getEnd())
	}
	first = max(first, last-slot(Retention/Interval))
	history.FirstSlot = first - first%usageSlots
	return history
}

func callHolder[Response any](config *Config, method transport.Method[struct{}, Response], done func(Response, error)) {
	for _, nodeID := range append([]identity.NodeID{config.getLeaderID()}, config.listHolderIDs()...) {
		if nodeID != 0 && config.Agent.IsLive(nodeID) {
			method.Call(config.Transport, nodeID, struct{}{}, callTimeout, done)
			return
		}
	}
	var noResponse Response
	done(noResponse, fmt.Errorf("no member of the controller group is reachable: %w", errcode.ErrUnavailable))
}

// scheduleTick picks a multiple of Interval in cluster time, rounded to a time at which the
// process wakes up for its heartbeats anyway.
func (s *Service) scheduleTick() {
	now := s.config.Clock.Now()
	s.tick.ScheduleAfter(sched.GetAlignedDelay(s.config.Loop.Now(), (findSlot(now) + 1).getEnd().Sub(now)))
}

func (s *Service) endInterval() {
	s.scheduleTick()
	ended := findSlot(s.config.Clock.Now())
	var closed History
	if s.config.isLeader() {
		closed = s.collector.closeSamples()
	} else {
		s.sampler.unsent.addAll(s.collector.endLeadership())
	}
	s.sampler.takeSample(ended)
	s.archive.updateHistory(ended, closed)
}

func (c *Config) getLeaderID() identity.NodeID {
	return c.Agent.GetLeader(identity.ControllerGroupID).NodeID
}

func (c *Config) isLeader() bool {
	return c.Agent.GetView() != nil && c.getLeaderID() == c.Agent.GetNodeID()
}

// listHolderIDs returns the nodes that hold the history: the members of the controller group.
func (c *Config) listHolderIDs() (nodeIDs []identity.NodeID) {
	if view := c.Agent.GetView(); view != nil {
		group, _ := view.GetGroup(identity.ControllerGroupID)
		for member := range group.Members() {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}
