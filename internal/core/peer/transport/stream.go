package transport

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// OpenStream dials a separate connection to a member, so that bulk data does not
// delay the link. Frames may be sent at once: no other node reads them. The stream
// retains the peer, and fails when the link does or the peer is retired.
func (t *Transport) OpenStream(to identity.NodeID, handler network.Handler) (network.Conn, error) {
	p := t.ensurePeer(to)
	if p == nil || t.nodeID == 0 {
		return nil, fmt.Errorf("open stream to node %d: %w: %w", to, errcode.ErrUnavailable, errNotPeer)
	}
	address := t.directory.GetPeerAddress(to)
	if address == "" {
		return nil, fmt.Errorf("open stream to node %d: %w: %w", to, errcode.ErrUnavailable, errNoAddress)
	}
	return p.attachStream(t.dialConnection(address, purposeStream, to), handler), nil
}

// HandleStreams sets the function that accepts the streams that peers open. It may
// lower a stream's frame limit from network.MaxFrameBytes. While accept is nil,
// streams are closed on arrival.
func (t *Transport) HandleStreams(accept func(network.Conn) network.Handler) { t.acceptStream = accept }

// stream is the session of a connection whose frames another package defines. It
// is also the network.Conn that the other package gets.
type stream struct {
	*connection
	peer    *peer
	handler network.Handler // nil on an accepted stream until start
}

func (p *peer) attachStream(c *connection, handler network.Handler) *stream {
	s := &stream{connection: c, peer: p, handler: handler}
	c.session = s
	p.streams = append(p.streams, s)
	p.requestLink()
	return s
}

func (s *stream) start() {
	switch accept := s.transport.acceptStream; {
	case s.handler != nil:
	case accept == nil:
		s.Close()
	default:
		s.handler = accept(s)
	}
}

func (s *stream) handleFrame(payload []byte) error {
	s.handler.HandleFrame(payload)
	return nil
}

func (s *stream) handleFailure(err error) {
	s.peer.streams = deleteElement(s.peer.streams, s)
	s.handler.HandleClose(err)
}

// Close implements network.Conn.
func (s *stream) Close() {
	s.connection.Close()
	s.peer.streams = deleteElement(s.peer.streams, s)
}

// failStreams fails the streams to the process with bootID. Those that a restarted
// peer has opened already are unaffected by the loss of its previous link.
func (p *peer) failStreams(bootID identity.BootID, err error) {
	for _, s := range slices.Clone(p.streams) {
		if s.remote.BootID == bootID {
			s.fail(fmt.Errorf("link to node %d is down: %w", p.nodeID, err))
		}
	}
}
