package transport

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// idleTimeout is how long a peer is kept while neither side needs the link.
const idleTimeout = 3 * time.Second

// peer owns everything that the transport holds for one remote NodeID.
type peer struct {
	transport   *Transport
	nodeID      identity.NodeID
	retainCount int
	idleTime    time.Duration // counted in ticks; reset when either side needs the link
	isRemoved   bool

	link       *link   // nil while the peer is down
	candidates []*link // connections that may become the link, oldest first
	streams    []*stream
	bypassState

	outbox            codec.Gather // empty while the peer is down
	outboxAllocatedAt time.Time
	isUnflushed       bool
	// While isUnflushed is set, the outbox is due maxOutboxDelay after outboxStartTime.
	outboxStartTime time.Time
	maxOutboxDelay  time.Duration
	// isHeartbeatAdvanced means that advanceHeartbeat has sent the last heartbeat, at heartbeatSentAt.
	isHeartbeatAdvanced bool
	heartbeatSentAt     time.Time

	// calls wait for a response while the peer is up, and for a link while it is down.
	calls           map[uint64]*call
	unsentCallBytes int

	redial        *sched.Trigger
	dialBackoff   time.Duration // 0 until the first failure
	dialedAddress string        // of the latest attempt
}

// ensurePeer returns the state for nodeID, or nil if nodeID cannot be a peer.
func (t *Transport) ensurePeer(nodeID identity.NodeID) *peer {
	if p := t.peers[nodeID]; p != nil {
		return p
	}
	if !t.canBePeer(nodeID) || t.hasEndedLinks {
		return nil
	}
	p := &peer{transport: t, nodeID: nodeID, calls: map[uint64]*call{}}
	p.redial = sched.NewTrigger(t.config.Loop, p.dialLink)
	t.peers[nodeID] = p
	t.peerList = append(t.peerList, p)
	return p
}

func (t *Transport) canBePeer(nodeID identity.NodeID) bool {
	return !t.isClosed && nodeID != 0 && nodeID != t.nodeID && !t.directory.IsRetired(nodeID)
}

// isNeeded reports whether the local node has a reason to keep a link.
func (p *peer) isNeeded() bool {
	return p.retainCount > 0 || len(p.calls) > 0 || len(p.streams) > 0
}

// tick runs once per heartbeat interval. Timeouts count ticks, not clock time: a
// stall of the local process is then one tick, and is not attributed to the peer.
func (p *peer) tick() {
	config := &p.transport.config
	p.idleTime += config.HeartbeatInterval
	if p.isNeeded() {
		p.idleTime = 0
	}
	switch {
	case p.idleTime > idleTimeout && !p.hasIdentifiedCandidate():
		p.remove(errIdle)
	case p.link == nil:
	case p.link.measureSilence(config.HeartbeatInterval) >= p.transport.ScaleTimeout(config.SilenceTimeout):
		p.link.fail(errSilent)
	default:
		if p.tickBypass(); !p.isHeartbeatAdvanced || !p.hasRecentHeartbeat(config.Loop.Now()) {
			p.sendHeartbeat()
		}
		p.releaseIdleOutbox()
	}
	for _, candidate := range p.candidates {
		candidate.repeatSelection()
	}
}

// applyDirectory reacts to a retirement or a new address.
func (p *peer) applyDirectory() {
	t := p.transport
	switch {
	case !t.canBePeer(p.nodeID) || t.hasEndedLinks:
		p.remove(errNotPeer)
	case p.link == nil && t.directory.GetPeerAddress(p.nodeID) != p.dialedAddress:
		p.dialBackoff = 0
		p.redial.Schedule()
	}
}

// remove ends everything that belongs to the peer.
func (p *peer) remove(reason error) {
	t := p.transport
	p.isRemoved = true
	p.redial.Stop()
	delete(t.peers, p.nodeID)
	t.peerList = deleteElement(t.peerList, p)
	failConnections(p.candidates, reason)
	failConnections(p.streams, reason)
	p.failCalls(reason)
	if p.link != nil {
		p.link.fail(reason)
	}
}
