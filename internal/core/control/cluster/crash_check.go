package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// pingTimeout exceeds the time in which the kernel closes all sockets of a killed process.
	pingTimeout     = 50 * time.Millisecond
	minPingInterval = 2 * time.Millisecond
	// suspicionTransitTime exceeds the time in which a suspicion crosses the tree on a local network.
	suspicionTransitTime = 20 * time.Millisecond
	// recentChangeTime is how long after a change of the cluster its clients still follow leaders.
	recentChangeTime = time.Second
)

// AwaitFailureDetection calls done once IsLive should reflect each crash of nodeIDs that a client
// has seen. Correctness never depends on it.
func (a *Agent) AwaitFailureDetection(nodeIDs []identity.NodeID, done func()) {
	linkedIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID identity.NodeID) bool { return !a.soft.links[nodeID] })
	a.crashCheck.checkNodes(linkedIDs, len(linkedIDs) < len(nodeIDs) && !a.isStopped, done)
}

// crashCheck waits for evidence of a crash that has just happened. Its callers share one ping
// per node and round. journal/failover.md has the alternatives.
type crashCheck struct {
	loop           sched.Queue
	transport      *transport.Transport
	pendingNodeIDs map[identity.NodeID]bool // of the next round
	round          *sharedCall[struct{}]
	changedAt      time.Time
}

func newCrashCheck(loop sched.Queue, peers *transport.Transport) *crashCheck {
	c := &crashCheck{loop: loop, transport: peers, pendingNodeIDs: map[identity.NodeID]bool{}}
	c.round = newSharedCall(loop, minPingInterval, c.pingNodes)
	return c
}

// recordChange follows each change of the view or the soft state.
func (c *crashCheck) recordChange() { c.changedAt = c.loop.Now() }

// checkNodes calls done once each of linkedIDs has answered a ping, lost its link or exceeded
// pingTimeout. For unlinked nodes it can only wait suspicionTransitTime. It omits that after a
// recent change, which is the likelier reason for the call, so that planned moves are not delayed.
func (c *crashCheck) checkNodes(linkedIDs []identity.NodeID, hasUnlinkedNodes bool, done func()) {
	pending := newCountdown(done)
	if hasUnlinkedNodes && c.loop.Now().Sub(c.changedAt) > recentChangeTime {
		pending.add()
		c.loop.PostAfter(suspicionTransitTime, pending.finish)
	}
	for _, nodeID := range linkedIDs {
		c.pendingNodeIDs[nodeID] = true
	}
	c.round.call(func(struct{}, error) { pending.finish() })
}

func (c *crashCheck) pingNodes(done func(struct{}, error)) {
	nodeIDs := slices.Sorted(maps.Keys(c.pendingNodeIDs))
	clear(c.pendingNodeIDs)
	probeMethod.CallAll(c.transport, nodeIDs, softUpdate{}, pingTimeout, func(map[identity.NodeID]probeResponse) { done(struct{}{}, nil) })
}
