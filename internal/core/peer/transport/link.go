package transport

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// streamingSilenceFactor multiplies the silence timeout of a link while a stream from its peer is active.
const streamingSilenceFactor = 5

// The first byte of every frame on a link or in a call by address.
const (
	frameSelect    byte = 1
	frameMessages  byte = 2
	frameHeartbeat byte = 3
	frameRequest   byte = 4
	frameResponse  byte = 5
)

// link is the session of a connection that is, or may become, the link to a peer.
//
// Both nodes may dial at once, so the one with the lower NodeID decides. It sends
// frameSelect on the first connection from each BootID and closes the others. A
// node adopts a connection when it receives frameSelect, and the higher node then
// echoes it. So both adopt the same connection, and a delayed hello from a dead
// process, which cannot echo, never displaces a working link.
type link struct {
	*connection
	peer       *peer
	isSelected bool // by the local node, which has the lower NodeID
	silentTime time.Duration
}

func (p *peer) attachLink(c *connection) {
	candidate := &link{connection: c, peer: p}
	c.session = candidate
	p.candidates = append(p.candidates, candidate)
}

func (l *link) start() {
	l.setDeadline(handshakeTimeout)
	if l.transport.nodeID > l.peer.nodeID {
		return
	}
	if l.isDuplicateOf(l.peer.link) || slices.ContainsFunc(l.peer.candidates, l.isDuplicateOf) {
		l.discard()
		return
	}
	l.isSelected = true
	l.sendFrame([]byte{frameSelect})
}

func (l *link) isDuplicateOf(other *link) bool {
	return other != nil && other.isSelected && other.remote.BootID == l.remote.BootID
}

// repeatSelection replaces heartbeats while the echo is in transit. The peer has
// adopted the connection by then and applies its silence timeout.
func (l *link) repeatSelection() {
	if l.isSelected {
		l.sendFrame([]byte{frameSelect})
	}
}

// discard closes a redundant candidate, which does not count as a failure.
func (l *link) discard() {
	l.Close()
	l.peer.candidates = deleteElement(l.peer.candidates, l)
}

func (l *link) handleFrame(payload []byte) error {
	t, p := l.transport, l.peer
	t.countReceivedFrame(payload)
	kind, body := splitFrame(payload)
	switch {
	case kind == frameSelect:
		// Another process may have become the link since the hello.
		err := t.checkNotDuplicate(l.remote)
		if err == nil && p.link != l {
			p.adoptLink(l)
		}
		return err
	case p.link != l:
		return newFrameKindError(kind)
	case kind == frameHeartbeat:
		return p.handleHeartbeat(body)
	default:
		return p.handleData(kind, body)
	}
}

func (t *Transport) countReceivedFrame(payload []byte) {
	t.stats.ReceivedFrameCount++
	t.stats.ReceivedBytes += uint64(len(payload))
}

// handleData handles the frames that arrive on the link or on a bypass.
func (p *peer) handleData(kind byte, body []byte) error {
	switch t, current := p.transport, p.link; kind {
	case frameMessages:
		p.idleTime = 0
		t.receiver.HandleMessages(p.nodeID, body)
		return nil
	case frameRequest:
		p.idleTime = 0
		return t.serveRequest(p.nodeID, body, func(response []byte) {
			if p.link == current {
				p.trySendCallFrame(response)
			}
		})
	case frameResponse:
		return p.handleResponse(body)
	default:
		return newFrameKindError(kind)
	}
}

func (l *link) handleFailure(err error) {
	p := l.peer
	if p.link == l {
		p.handleLinkLoss(err)
		return
	}
	p.candidates = deleteElement(p.candidates, l)
	p.handleDialFailure(err)
}

// measureSilence returns how long no byte has arrived, given the time since its last call. Time in which
// a stream from the same process is active counts less, because one that fills a slow path delays the heartbeats.
func (l *link) measureSilence(interval time.Duration) time.Duration {
	countedTime := interval
	for _, s := range l.peer.streams {
		if s.remote.BootID == l.remote.BootID && s.pollActivity() {
			countedTime = interval / streamingSilenceFactor
		}
	}
	if l.silentTime += countedTime; l.pollActivity() {
		l.silentTime = 0
	}
	return l.silentTime
}

// adoptLink makes candidate the link, in place of the current one if there is one.
func (p *peer) adoptLink(candidate *link) {
	t := p.transport
	if p.link != nil {
		p.link.fail(errSuperseded)
	}
	t.directory.ObserveAddresses(p.nodeID, candidate.remote.Addresses)
	if candidate.isClosed {
		return // one of those callbacks closed the transport
	}
	candidate.clearDeadline()
	if conn, savesPackets := candidate.Conn.(network.HeartbeatConn); savesPackets {
		conn.ExpectHeartbeats()
	}
	if !candidate.isSelected {
		candidate.sendFrame([]byte{frameSelect})
	}
	p.link, p.candidates = candidate, deleteElement(p.candidates, candidate)
	p.idleTime, p.dialBackoff = 0, 0
	p.discardUnansweredDials(0)
	p.sendWaitingCalls()
	t.config.Logger.Debug("peer is up", "peer_node_id", p.nodeID, "peer_boot_id", candidate.remote.BootID)
	for _, observer := range t.observers {
		observer.HandlePeerUp(p.nodeID)
	}
	p.sendHeartbeat()
}

func (p *peer) handleLinkLoss(err error) {
	t, bootID := p.transport, p.link.remote.BootID
	level := slog.LevelDebug
	if p.isNeeded() && !p.isRemoved {
		level = slog.LevelInfo
		t.stats.LinkLossCount++
	}
	t.config.Logger.Log(context.Background(), level, "peer is down", "peer_node_id", p.nodeID, "error", err)

	p.link, p.outbox = nil, codec.Gather{}
	p.endBypasses(err)
	p.failCalls(err)
	p.failStreams(bootID, err)
	p.scheduleRedial()
	for _, observer := range t.observers {
		observer.HandlePeerDown(p.nodeID)
	}
}

// splitFrame returns kind 0, which is invalid, for an empty payload.
func splitFrame(payload []byte) (kind byte, body []byte) {
	if len(payload) == 0 {
		return 0, nil
	}
	return payload[0], payload[1:]
}

func newFrameKindError(kind byte) error {
	return fmt.Errorf("unexpected frame kind %d: %w", kind, codec.ErrMalformed)
}
