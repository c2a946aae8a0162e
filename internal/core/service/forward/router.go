// Package forward lets any node serve the appends and reads of any partition, by
// passing them to its leader.
//
// A request makes one hop: the node that receives it from a peer executes or refuses
// it, and only the origin tries another node. The origin repeats a proposal only after
// a refusal that excludes its commit, and reports every other failure as an unknown
// outcome. The proposals that one node accepts for a group reach its log in that
// order, however the leadership moves.
//
// To the leader the origin is a client. It keeps no state under the origin's NodeID,
// and no message here affects consensus, so a retired node can still forward.
//
// All methods are called on the event loop, where all callbacks run too.
// protocol.go defines the wire format.
package forward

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
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// Timeouts count ticks, so a pause of this process is not attributed to a peer.
	tickInterval = 200 * time.Millisecond
	// idleTimeout is how long an unused channel or lane is kept.
	idleTimeout = 5 * time.Second
)

var errClosed = fmt.Errorf("forwarding has stopped: %w", errcode.ErrUnavailable)

// Cluster is the part of *cluster.Agent that a Router uses.
type Cluster interface {
	GetNodeID() identity.NodeID
	GetView() *metadata.View
	IsLive(identity.NodeID) bool
	IsRetired() bool
	HasControllerContact() bool
	GetLeader(identity.GroupID) replica.Leader
	ObserveLeader(identity.GroupID, replica.Leader)
	GetAddresses(identity.NodeID) network.Addresses
	ObserveNewNode(identity.NodeID, network.Addresses)
}

// Config holds the dependencies of a Router.
type Config struct {
	Loop      sched.Queue
	Scheduler sched.Scheduler
	Random    *rand.Rand
	Transport *transport.Transport
	Host      *replica.Host
	Cluster   Cluster
	Logger    *slog.Logger
}

// Stats holds the gauges and counters of a Router.
type Stats struct {
	LaneCount    int // gauge: groups with recent requests from this node
	ChannelCount int // gauge: connections to other nodes
	SessionCount int // gauge: connections from other nodes
	ServedBytes  int // gauge: memory of their unanswered calls

	// These count the attempts on other nodes, per partition.
	ForwardedProposalCount uint64
	ForwardedReadCount     uint64
}

// Router forwards the requests of this node, and serves those of other nodes.
type Router struct {
	config   Config
	server   *server
	lanes    map[identity.GroupID]*lane
	channels map[identity.NodeID]*channel
	// ticker runs only while there is a lane, a channel or a session.
	ticker   *sched.Trigger
	isClosed bool
	stats    Stats
}

// NewRouter returns a Router that is registered with the transport.
func NewRouter(config Config) *Router {
	r := &Router{config: config, lanes: map[identity.GroupID]*lane{}, channels: map[identity.NodeID]*channel{}}
	r.ticker = sched.NewTrigger(config.Loop, r.runTick)
	r.server = newServer(config, r.scheduleTick)
	addedPartitionsMethod.Handle(r, r.compareTopicSizes)
	return r
}

// GetStats returns the current gauges and counters.
func (r *Router) GetStats() Stats {
	stats := r.stats
	stats.LaneCount, stats.ChannelCount = len(r.lanes), len(r.channels)
	stats.SessionCount, stats.ServedBytes = len(r.server.sessions), r.server.servedBytes
	return stats
}

// Close closes all connections. The requests in progress fail.
func (r *Router) Close() {
	r.isClosed = true
	r.ticker.Stop()
	for _, c := range r.listChannels() {
		c.HandleClose(errClosed)
	}
	r.server.close()
}

func (r *Router) scheduleTick() { r.ticker.ScheduleAfter(tickInterval) }

func (r *Router) runTick() {
	maps.DeleteFunc(r.lanes, func(_ identity.GroupID, l *lane) bool { return l.measureIdleTime() > idleTimeout })
	for _, c := range r.listChannels() {
		c.runTick()
	}
	for _, s := range slices.Clone(r.server.sessions) {
		s.runTick()
	}
	if len(r.lanes)+len(r.channels)+len(r.server.sessions) > 0 {
		r.scheduleTick()
	}
}

func (r *Router) listChannels() []*channel {
	channels := make([]*channel, 0, len(r.channels))
	for _, nodeID := range slices.Sorted(maps.Keys(r.channels)) {
		channels = append(channels, r.channels[nodeID])
	}
	return channels
}

func (r *Router) isLocal(nodeID identity.NodeID) bool { return nodeID == r.config.Cluster.GetNodeID() }
