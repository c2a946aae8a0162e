package transport

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

const (
	// handshakeTimeout limits each round trip of a handshake. It allows for a proxy
	// that delays each direction by several seconds.
	handshakeTimeout = 12 * time.Second
)

// session is the protocol that a connection runs after the exchange of hellos.
// There is one implementation for each purpose.
type session interface {
	// start is called when the remote hello has been accepted.
	start()
	// handleFrame returns an error to fail the connection.
	handleFrame(payload []byte) error
	// handleFailure is the last call. On a dialed connection it may be the only one.
	handleFailure(err error)
}

// connection runs the handshake on a network.Conn and then hands its frames to a session.
type connection struct {
	network.Conn
	transport    *Transport
	session      session // nil on an accepted connection until isIdentified
	remote       hello   // valid once isIdentified
	deadline     sched.Timer
	polledBytes  int64 // GetReceivedBytes at the last pollActivity
	isIdentified bool
	isClosed     bool
	// isAnonymous marks a dialed connection that accepts any reply, and carries nothing else.
	isAnonymous bool
}

// dialConnection sends a hello to address. The caller sets the session.
func (t *Transport) dialConnection(address string, use purpose, destination identity.NodeID) *connection {
	return t.dialWithHello(address, t.buildHello(use, destination))
}

func (t *Transport) dialWithHello(address string, message hello) *connection {
	t.stats.DialCount++
	c := t.newConnection()
	c.Conn = t.config.Network.Dial(address, c)
	c.Send(encodeHello(message))
	return c
}

func (t *Transport) acceptConnection(conn network.Conn) network.Handler {
	c := t.newConnection()
	c.Conn = conn
	return c
}

func (t *Transport) newConnection() *connection {
	c := &connection{transport: t}
	c.setDeadline(handshakeTimeout)
	t.connections = append(t.connections, c)
	return c
}

// HandleFrame implements network.Handler.
func (c *connection) HandleFrame(payload []byte) {
	if !c.isIdentified {
		c.handleHello(payload)
	} else if err := c.session.handleFrame(payload); err != nil {
		c.fail(err)
	}
}

// HandleClose implements network.Handler.
func (c *connection) HandleClose(err error) { c.fail(err) }

func (c *connection) handleHello(payload []byte) {
	var err error
	if c.session != nil {
		err = c.checkReply(payload)
	} else if err = c.answerHello(payload); err == nil {
		c.attachSession()
	}
	if err != nil {
		c.fail(fmt.Errorf("handshake: %w", err))
		return
	}
	c.isIdentified = true
	c.clearDeadline()
	c.SetFrameLimit(network.MaxFrameBytes)
	c.session.start()
}

// attachSession gives an accepted connection the session that its dialer asked for.
func (c *connection) attachSession() {
	switch c.remote.Purpose {
	case purposeLink:
		c.transport.ensurePeer(c.remote.NodeID).attachLink(c)
	case purposeStream:
		c.transport.ensurePeer(c.remote.NodeID).attachStream(c, nil)
	case purposeBypass:
		c.session = &bypass{connection: c, peer: c.transport.ensurePeer(c.remote.NodeID)}
	case purposeForwarding:
		c.attachForwarding()
	case purposeCall:
		c.session = &callServer{connection: c}
	}
}

// pollActivity reports whether bytes have arrived since its last call.
func (c *connection) pollActivity() bool {
	previousBytes := c.polledBytes
	c.polledBytes = c.GetReceivedBytes()
	return c.polledBytes != previousBytes
}

// setDeadline fails the connection after timeout. No deadline may be set already.
func (c *connection) setDeadline(timeout time.Duration) {
	c.deadline = c.transport.config.Loop.PostAfter(timeout, func() {
		c.fail(fmt.Errorf("wait %s for the peer: %w", timeout, errTimeout))
	})
}

func (c *connection) clearDeadline() { c.deadline.Stop() }

// Close ends the connection without notifying its session.
func (c *connection) Close() {
	c.isClosed = true
	c.clearDeadline()
	c.Conn.Close()
	c.transport.connections = deleteElement(c.transport.connections, c)
}

// fail ends the connection and notifies its session, unless it is closed already.
func (c *connection) fail(err error) {
	if c.isClosed {
		return
	}
	c.Close()
	if c.session == nil {
		c.transport.config.Logger.Debug("closed an unidentified peer connection", "error", err)
		return
	}
	c.session.handleFailure(err)
}

// failConnections fails each element of a list from which failure removes it.
func failConnections[T interface{ fail(error) }](connections []T, err error) {
	for _, c := range slices.Clone(connections) {
		c.fail(err)
	}
}
