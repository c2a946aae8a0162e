package transport

import (
	"cmp"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

const (
	defaultBusyLinkBytes = 256 << 10
	// bypassIdleTimeout is how long a bypass outlasts the load of its link.
	bypassIdleTimeout = 10 * time.Second
)

// bypass is the session of a connection that carries one node's calls, responses, urgent messages and copies of its
// heartbeats while its link is busy. They would otherwise wait behind entries in both send queues, in both
// kernels and for the receiver's decryption. The other direction only acknowledges the heartbeats.
//
// A bypass ends with its link. Its failure loses frames, like the byte bound of a link, and has no other effect.
type bypass struct {
	*connection
	peer       *peer
	isOutgoing bool
	outbox     codec.Gather
	// silentTime and idleTime count ticks without an acknowledgement, and without load on the link.
	silentTime, idleTime time.Duration
}

// bypassState is what a peer keeps for bypasses. It is zero while the link is down.
type bypassState struct {
	outgoing, incoming *bypass
	// recentBytes counts the messages that the link has taken since the last tick.
	recentBytes int
	// dialDelay is the remaining time, in ticks, until a failed bypass may be replaced.
	dialDelay time.Duration
}

// HandleEarlyHeartbeats sets the function that receives the copies of heartbeats that overtake messages.
// The Receiver gets each of them later, in order.
func (t *Transport) HandleEarlyHeartbeats(handle func(from identity.NodeID, payload []byte)) {
	t.handleEarlyHeartbeat = handle
}

// HasBypass reports whether GetUrgentOutbox would avoid the link.
func (t *Transport) HasBypass(to identity.NodeID) bool { return t.peers[to].getBypass() != nil }

// GetUrgentOutbox is GetOutbox without a delay, for a message that may overtake earlier ones and heartbeats.
func (t *Transport) GetUrgentOutbox(to identity.NodeID) *codec.Gather {
	b := t.peers[to].getBypass()
	if b == nil {
		return t.GetOutbox(to, 0)
	}
	if b.outbox.Len() >= targetFrameBytes {
		b.flushOutbox()
	}
	if b.GetQueuedBytes() >= maxQueuedMessageBytes {
		t.stats.DroppedMessageCount++
		return nil
	}
	if b.outbox.Len() == 0 {
		b.outbox.Tail = append(b.outbox.Tail, frameMessages)
		t.unflushedBypasses = append(t.unflushedBypasses, b)
	}
	return &b.outbox
}

func (t *Transport) flushBypasses() {
	for _, b := range t.unflushedBypasses {
		b.flushOutbox()
	}
	clear(t.unflushedBypasses)
	t.unflushedBypasses = t.unflushedBypasses[:0]
}

func (b *bypass) flushOutbox() {
	if b.outbox.Len() > 0 {
		b.sendFrame(b.outbox.TakeBuffers()...)
	}
}

// getBypass returns nil unless p, which may be nil, has an established outgoing bypass.
func (p *peer) getBypass() *bypass {
	if p == nil || p.outgoing == nil || !p.outgoing.isIdentified {
		return nil
	}
	return p.outgoing
}

// trySendCallFrame sends a request or a response on the bypass, or else on the link, which must be up.
func (p *peer) trySendCallFrame(frame []byte) bool {
	if b := p.getBypass(); b != nil {
		return b.trySendFrame(frame)
	}
	return p.link.trySendFrame(frame)
}

// observeLoad opens or retains the bypass if the link is busy. sentBytes is the size of a new frame, or 0.
func (p *peer) observeLoad(sentBytes int) {
	t := p.transport
	if p.recentBytes += sentBytes; max(p.recentBytes/2, p.link.GetQueuedBytes()) < cmp.Or(t.config.BusyLinkBytes, defaultBusyLinkBytes) {
		return
	}
	switch {
	case p.outgoing != nil:
		p.outgoing.idleTime = 0
	case p.dialDelay == 0 && !t.isClosed && t.GetMinVersion().Supports(version.BypassConnections):
		p.outgoing = &bypass{connection: t.dialConnection(p.link.remote.Addresses.Peer, purposeBypass, p.nodeID), peer: p, isOutgoing: true}
		p.outgoing.session = p.outgoing
	}
}

// tickBypass runs once per heartbeat interval while the link is up.
func (p *peer) tickBypass() {
	config := &p.transport.config
	p.recentBytes, p.dialDelay = 0, max(p.dialDelay-config.HeartbeatInterval, 0)
	p.observeLoad(0)
	b := p.getBypass()
	if b == nil {
		return
	}
	b.idleTime += config.HeartbeatInterval
	if b.silentTime += config.HeartbeatInterval; b.pollActivity() {
		b.silentTime = 0
	}
	switch {
	case b.silentTime >= p.transport.ScaleTimeout(config.SilenceTimeout):
		b.fail(errSilent)
	case b.idleTime > bypassIdleTimeout:
		b.flushOutbox()
		b.fail(errIdle)
	}
}

// endBypasses follows the loss of the link.
func (p *peer) endBypasses(err error) {
	for _, b := range []*bypass{p.outgoing, p.incoming} {
		if b != nil {
			b.fail(err)
		}
	}
	p.bypassState = bypassState{}
}

// start refuses a bypass that does not belong to the process of the current link.
func (b *bypass) start() {
	p := b.peer
	switch {
	case p.link == nil || p.link.remote.BootID != b.remote.BootID:
		b.fail(errSuperseded)
	case !b.isOutgoing:
		if p.incoming != nil {
			p.incoming.fail(errSuperseded)
		}
		p.incoming = b
	}
}

func (b *bypass) handleFrame(payload []byte) error {
	t, p := b.transport, b.peer
	t.countReceivedFrame(payload)
	switch kind, body := splitFrame(payload); {
	case b.isOutgoing:
		return nil // an acknowledgement
	case kind == frameHeartbeat && len(body) > 0:
		p.idleTime = 0 // the link is busy, although none of its frames may be complete
		b.trySendFrame([]byte{frameHeartbeat})
		if t.handleEarlyHeartbeat != nil {
			t.handleEarlyHeartbeat(p.nodeID, body[1:])
		}
		return nil
	default:
		return p.handleData(kind, body)
	}
}

func (b *bypass) handleFailure(error) {
	switch p := b.peer; b {
	case p.outgoing:
		p.outgoing, p.dialDelay = nil, redialInterval
	case p.incoming:
		p.incoming = nil
	}
}
