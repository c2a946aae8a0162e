package transport

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// DialForwarding opens a connection for the requests of clients, and calls onOpen after
// its handshake. Unlike a stream it belongs to no peer and needs no link, so a retired
// node may dial it. Its owner detects silence and closes it.
func (t *Transport) DialForwarding(to identity.NodeID, handler network.Handler, onOpen func()) (network.Conn, error) {
	if !t.canBePeer(to) {
		return nil, fmt.Errorf("dial node %d: %w: %w", to, errcode.ErrUnavailable, errNotPeer)
	}
	address := t.directory.GetPeerAddress(to)
	if address == "" {
		return nil, fmt.Errorf("dial node %d: %w: %w", to, errcode.ErrUnavailable, errNoAddress)
	}
	c := t.dialConnection(address, purposeForwarding, to)
	c.session = &forwarding{handler: handler, onOpen: onOpen}
	return c, nil
}

// HandleForwarding sets the function that accepts the connections of DialForwarding.
// While accept is nil, they are closed on arrival.
func (t *Transport) HandleForwarding(accept func(ForwardingConn) network.Handler) {
	t.acceptForwarding = accept
}

// ForwardingConn is the type of the connections that HandleForwarding accepts.
type ForwardingConn interface {
	network.Conn
	// GetRemoteBootID identifies the process at the other end.
	GetRemoteBootID() identity.BootID
}

// GetRemoteBootID implements ForwardingConn.
func (c *connection) GetRemoteBootID() identity.BootID { return c.remote.BootID }

// forwarding is the session of a connection of DialForwarding, on either side.
type forwarding struct {
	handler network.Handler // nil on an accepted connection until start
	onOpen  func()
}

func (c *connection) attachForwarding() {
	accepted := &forwarding{onOpen: c.Close}
	if accept := c.transport.acceptForwarding; accept != nil {
		accepted.onOpen = func() { accepted.handler = accept(c) }
	}
	c.session = accepted
}

func (f *forwarding) start() { f.onOpen() }

func (f *forwarding) handleFrame(payload []byte) error {
	f.handler.HandleFrame(payload)
	return nil
}

func (f *forwarding) handleFailure(err error) { f.handler.HandleClose(err) }
