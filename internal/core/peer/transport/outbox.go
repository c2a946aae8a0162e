package transport

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// maxQueuedMessageBytes is the size of a link's send queue from which messages
	// are dropped. The last message that is accepted may exceed it.
	maxQueuedMessageBytes = 32 << 20
	// maxQueuedControlBytes is the same for heartbeats and calls. It leaves room
	// above the largest message, so messages alone never displace them.
	maxQueuedControlBytes = 64 << 20
	// targetFrameBytes is the size from which an outbox is sent without waiting for
	// Flush. The receiver starts earlier, and a retained message pins less memory.
	targetFrameBytes = 256 << 10
	// Successive small frames share one allocation of outboxBlockBytes, until less
	// than minOutboxCapacity of it remains.
	outboxBlockBytes  = 32 << 10
	minOutboxCapacity = 2 << 10
	// A peer frees an allocation that it has not filled within outboxIdleTimeout. The next has firstOutboxBytes.
	outboxIdleTimeout = 5 * time.Second
	firstOutboxBytes  = 4 << 10
	// A heartbeat shares the packet of a frame of at most maxSharingFrameBytes. A longer one would lengthen its round trip.
	maxSharingFrameBytes = 8 << 10
)

// GetOutbox returns the buffer to which the caller appends exactly one message
// for the peer. It returns nil while the link is down or over its byte bound,
// and the caller then drops the message. The message may wait up to maxDelay to share a
// frame with later ones. With 0 it leaves at the next Flush, after all earlier ones.
func (t *Transport) GetOutbox(to identity.NodeID, maxDelay time.Duration) *codec.Gather {
	p := t.peers[to]
	if p == nil || p.link == nil {
		return nil
	}
	if p.outbox.Len() >= targetFrameBytes {
		p.flushOutbox()
	}
	if p.link.GetQueuedBytes() >= maxQueuedMessageBytes {
		t.stats.DroppedMessageCount++
		return nil
	}
	if p.outbox.Len() == 0 {
		p.startFrame()
	}
	if !p.isUnflushed {
		p.isUnflushed, p.idleTime = true, 0
		p.outboxStartTime, p.maxOutboxDelay = t.config.Loop.Now(), maxDelay
		t.unflushed = append(t.unflushed, p)
	}
	p.maxOutboxDelay = min(p.maxOutboxDelay, maxDelay)
	return &p.outbox
}

// Flush sends each outbox that is due as one frame. It is called once per loop iteration.
func (t *Transport) Flush() {
	t.flushBypasses()
	now, nextDeadline := t.config.Loop.Now(), time.Time{}
	t.unflushed = slices.DeleteFunc(t.unflushed, func(p *peer) bool {
		if deadline := p.outboxStartTime.Add(p.maxOutboxDelay); now.Before(deadline) {
			nextDeadline = sched.GetEarlier(nextDeadline, deadline)
			return false
		}
		p.isUnflushed = false
		sizeBytes := p.outbox.Len()
		if p.flushOutbox(); sizeBytes > 1 && sizeBytes <= maxSharingFrameBytes {
			p.advanceHeartbeat(now)
		}
		return true
	})
	if !t.isClosed {
		t.delayedFlush.Set(nextDeadline)
	}
}

// SendHeartbeats sends a heartbeat on every link now, in addition to the periodic one.
func (t *Transport) SendHeartbeats() { t.visitPeers((*peer).sendHeartbeat) }

// releaseIdleOutbox runs once per tick. A link that only carries heartbeats needs no outbox,
// and one with few messages a small one.
func (p *peer) releaseIdleOutbox() {
	if p.outbox.Len() == 0 && p.transport.config.Loop.Now().Sub(p.outboxAllocatedAt) >= outboxIdleTimeout {
		p.outbox = codec.Gather{}
	}
}

func (p *peer) startFrame() {
	if cap(p.outbox.Tail) < minOutboxCapacity {
		sizeBytes := outboxBlockBytes
		if p.outbox.Tail == nil {
			sizeBytes = firstOutboxBytes
		}
		p.outbox.Tail, p.outboxAllocatedAt = make([]byte, 0, sizeBytes), p.transport.config.Loop.Now()
	}
	p.outbox.Tail = append(p.outbox.Tail, frameMessages)
}

// flushOutbox sends the outbox if it holds more than the frame kind.
func (p *peer) flushOutbox() {
	if sizeBytes := p.outbox.Len(); sizeBytes > 1 {
		p.link.sendFrame(p.outbox.TakeBuffers()...)
		p.observeLoad(sizeBytes)
	}
}

// advanceHeartbeat follows a frame. In the last quarter of an interval it sends the heartbeat of the next tick, which so needs no packet.
func (p *peer) advanceHeartbeat(now time.Time) {
	if t := p.transport; t.starvation.nextTickAt.Sub(now) <= t.config.HeartbeatInterval/4 && !p.hasRecentHeartbeat(now) {
		p.sendHeartbeat()
		p.isHeartbeatAdvanced = true
	}
}

func (p *peer) hasRecentHeartbeat(now time.Time) bool {
	return now.Sub(p.heartbeatSentAt).Abs() < p.transport.config.HeartbeatInterval/2
}

func (p *peer) sendHeartbeat() {
	if current := p.link; current != nil {
		p.flushOutbox()
		p.heartbeatSentAt, p.isHeartbeatAdvanced = p.transport.config.Loop.Now(), false
		frame := append(codec.AppendBool([]byte{frameHeartbeat}, p.isNeeded()), p.transport.receiver.BuildHeartbeat(p.nodeID)...)
		current.trySendFrame(frame)
		if b := p.getBypass(); b != nil {
			b.trySendFrame(frame)
		}
	}
}

func (p *peer) handleHeartbeat(body []byte) error {
	reader := codec.NewReader(body)
	isNeeded, payload := reader.ReadBool(), reader.ReadFixed(reader.Len())
	if err := reader.Err(); err != nil {
		return err
	}
	if isNeeded {
		p.idleTime = 0
	}
	p.transport.receiver.HandleHeartbeat(p.nodeID, payload)
	return nil
}

// trySendFrame sends a control frame and reports whether the queue had room for it.
func (c *connection) trySendFrame(frame []byte) bool {
	if c.GetQueuedBytes() >= maxQueuedControlBytes {
		c.transport.stats.DroppedMessageCount++
		return false
	}
	c.sendFrame(frame)
	return true
}

func (c *connection) sendFrame(parts ...[]byte) {
	stats := &c.transport.stats
	stats.SentFrameCount++
	for _, part := range parts {
		stats.SentBytes += uint64(len(part))
	}
	c.Send(parts...)
}
