// Package networktest simulates a network of hosts on a schedtest.Simulator.
//
// It behaves as TCP does. A connection delivers its frames in order and once. A
// blocked route loses packets, so frames wait and arrive when it is unblocked,
// unless the connection has been closed by then. Separate connections have
// independent delays and may overtake each other.
package networktest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

// Every packet takes between minLatency and maxLatency, plus the delay of its route.
const (
	minLatency = 100 * time.Microsecond
	maxLatency = 500 * time.Microsecond
)

// defaultKeepAliveTimeout is that of package net: 15 s of idleness, then 9 probes 15 s apart.
const defaultKeepAliveTimeout = 150 * time.Second

// Fabric connects hosts. Faults are set by host name, so they outlast a restart.
// Its methods may be called from a test or from any task.
type Fabric struct {
	// KeepAliveTimeout is how long after the power loss of its peer a connection fails.
	KeepAliveTimeout time.Duration
	// ConnectTime delays each dial, as further handshakes and slow start do.
	ConnectTime time.Duration
	// ConnectionBytesPerSecond, unless zero, limits each direction of a connection, as its window does.
	ConnectionBytesPerSecond int64
	// RateLimitedHostName, unless empty, restricts ConnectionBytesPerSecond to the connections of that host.
	RateLimitedHostName string
	// CountsPartialFrames makes the received bytes grow while ConnectionBytesPerSecond delays a frame.
	CountsPartialFrames bool

	simulator   *schedtest.Simulator
	random      *rand.Rand
	hosts       map[string]*Host // the latest process under each name
	aliases     map[string][]string
	delays      map[route]time.Duration
	blocked     map[route]bool
	frameLimits map[route]int
	isolated    map[string]bool
	bottlenecks map[string]bottleneck // by receiving host
	stalled     []*conn               // those whose next packet cannot reach its destination
}

// route is one direction between two host names.
type route struct{ from, to string }

// bottleneck is an unbounded FIFO queue that all packets to one host share.
type bottleneck struct {
	bytesPerSecond int64
	emptyAt        time.Time
}

// NewFabric returns a Fabric without hosts or faults.
func NewFabric(simulator *schedtest.Simulator) *Fabric {
	return &Fabric{
		KeepAliveTimeout: defaultKeepAliveTimeout,

		simulator:   simulator,
		random:      simulator.NewRandom(),
		hosts:       map[string]*Host{},
		aliases:     map[string][]string{},
		delays:      map[route]time.Duration{},
		blocked:     map[route]bool{},
		frameLimits: map[route]int{},
		isolated:    map[string]bool{},
		bottlenecks: map[string]bottleneck{},
	}
}

// SetAlias makes Resolve expand the host name alias to hostNames.
func (f *Fabric) SetAlias(alias string, hostNames ...string) {
	f.aliases[alias] = slices.Sorted(slices.Values(hostNames))
}

// SetDelay adds delay to what host from sends to host to from now on.
func (f *Fabric) SetDelay(from, to string, delay time.Duration) { f.delays[route{from, to}] = delay }

// SetReceiveRate limits what hostName receives from now on to bytesPerSecond, which must be
// positive. A frame then delays the later frames of all connections to that host.
func (f *Fabric) SetReceiveRate(hostName string, bytesPerSecond int64) {
	f.bottlenecks[hostName] = bottleneck{bytesPerSecond, f.bottlenecks[hostName].emptyAt}
}

// getConnectionRate returns the limit of a connection on path in bytes per second, or 0 if it has none.
func (f *Fabric) getConnectionRate(path route) int64 {
	if name := f.RateLimitedHostName; name != "" && name != path.from && name != path.to {
		return 0
	}
	return f.ConnectionBytesPerSecond
}

// StallConnection withholds for duration what host from sends to host to on one random
// connection, as retransmission timeouts do.
func (f *Fabric) StallConnection(from, to string, duration time.Duration) {
	candidates := slices.DeleteFunc(slices.Clone(f.hosts[from].conns), func(open *conn) bool { return open.route.to != to })
	if len(candidates) > 0 {
		candidates[f.random.IntN(len(candidates))].busyUntil = f.simulator.Now().Add(duration)
	}
}

// Block loses what host from sends to host to. The other direction is unaffected.
func (f *Fabric) Block(from, to string) { f.blocked[route{from, to}] = true }

// BlockLargeFrames is Block for frames above maxBytes, as on a path with too small an MTU. Only Heal reverts it.
func (f *Fabric) BlockLargeFrames(from, to string, maxBytes int) {
	f.frameLimits[route{from, to}] = maxBytes
}

// Unblock reverts Block.
func (f *Fabric) Unblock(from, to string) {
	delete(f.blocked, route{from, to})
	f.retransmitStalled()
}

// Partition blocks both directions between each host of left and each host of right.
func (f *Fabric) Partition(left, right []string) {
	for _, leftName := range left {
		for _, rightName := range right {
			f.Block(leftName, rightName)
			f.Block(rightName, leftName)
		}
	}
}

// Isolate blocks both directions between hostName and every other host.
func (f *Fabric) Isolate(hostName string) { f.isolated[hostName] = true }

// Heal reverts every Block, Partition, Isolate, SetDelay and SetReceiveRate. Packets that
// are in transit keep their delay.
func (f *Fabric) Heal() {
	clear(f.blocked)
	clear(f.frameLimits)
	clear(f.isolated)
	clear(f.delays)
	clear(f.bottlenecks)
	f.retransmitStalled()
}

func (f *Fabric) isReachable(path route) bool {
	destination := f.hosts[path.to]
	if f.blocked[path] || (destination != nil && destination.isPoweredOff) {
		return false
	}
	return path.from == path.to || (!f.isolated[path.from] && !f.isolated[path.to])
}

func (f *Fabric) drawLatency(path route) time.Duration {
	return f.delays[path] + minLatency + time.Duration(f.random.Int64N(int64(maxLatency-minLatency)))
}

// enqueuePacket returns the time that a packet spends in the bottleneck of hostName.
func (f *Fabric) enqueuePacket(hostName string, sizeBytes int) time.Duration {
	queue, exists := f.bottlenecks[hostName]
	if !exists {
		return 0
	}
	now := f.simulator.Now()
	queueTime := max(queue.emptyAt.Sub(now), 0) + time.Duration(sizeBytes)*time.Second/time.Duration(queue.bytesPerSecond)
	f.bottlenecks[hostName] = bottleneck{queue.bytesPerSecond, now.Add(queueTime)}
	return queueTime
}

func (f *Fabric) retransmitStalled() {
	for _, sender := range f.stalled {
		sender.isStalled = false
		f.simulator.Schedule(f.drawLatency(sender.route), sender.deliverPackets)
	}
	f.stalled = nil
}
