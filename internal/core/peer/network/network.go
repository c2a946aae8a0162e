// Package network provides ordered, checksummed, framed connections to code that
// runs on an event loop.
//
// Every method is called on the loop and returns without waiting for a peer.
// Every callback runs on the loop, in a later task. Package tcpnet has the implementation
// for real processes, and package networktest has the simulated one.
package network

import (
	"errors"
	"io"
)

const (
	// InitialFrameLimit is the largest payload, in bytes, that a new connection
	// receives. It bounds what an unidentified peer can make a node buffer.
	InitialFrameLimit = 4 << 10
	// MaxFrameBytes is the largest payload of any frame.
	MaxFrameBytes = 64 << 20
)

// ErrFrameTooLarge marks a frame above the limit of the connection that received it.
var ErrFrameTooLarge = errors.New("frame too large")

// ErrHostNotFound marks a name that is known to have no address. Other errors of Resolve prove nothing.
var ErrHostNotFound = errors.New("host not found")

// ErrConnectionRefused accompanies ErrNotConnected if the host has answered that no process listens.
var ErrConnectionRefused = errors.New("no process listens")

// ErrNotConnected marks a Dial that no process has accepted.
var ErrNotConnected = errors.New("cannot connect")

// Network creates the connections of one process. Addresses are HOST:PORT pairs.
type Network interface {
	// Listen calls accept for each connection to address until the result is
	// closed. accept may close the connection and return nil.
	Listen(address string, accept func(Conn) Handler) (Listener, error)
	// Dial starts to connect to address. Frames may be sent at once. A failure is
	// reported to handler, and the caller applies its own timeout.
	Dial(address string, handler Handler) Conn
	// Resolve calls done with one address for each IP address of the host, sorted.
	Resolve(address string, done func([]string, error))
}

// Listener is an open listening socket.
type Listener interface {
	io.Closer
	// GetAddress returns the bound address, with the actual port if 0 was requested.
	GetAddress() string
}

// Handler receives the events of one connection.
type Handler interface {
	// HandleFrame receives the next frame and takes ownership of payload.
	HandleFrame(payload []byte)
	// HandleClose is the last event of a connection that failed or that the peer closed.
	HandleClose(err error)
}

// Conn is one end of a connection. Its methods have no effect once it is closed.
type Conn interface {
	// Send queues one frame, the concatenation of parts, whose bytes must not change
	// until they are sent. The caller bounds the queue with GetQueuedBytes.
	Send(parts ...[]byte)
	// NotifySent calls sent when the frames queued so far have left the queue,
	// unless the connection closes first.
	NotifySent(sent func())
	// GetQueuedBytes returns the size of the frames that have not left the queue.
	GetQueuedBytes() int
	// GetReceivedBytes returns the number of bytes received so far. It includes
	// incomplete frames, so it distinguishes a slow peer from a silent one.
	GetReceivedBytes() int64
	// SetFrameLimit replaces InitialFrameLimit. It is called while the first frame
	// is handled: the second frame is not read before then.
	SetFrameLimit(maxPayloadBytes int)
	// RecyclePayload offers the memory of a received payload for a later frame.
	RecyclePayload(payload []byte)
	// Close ends all callbacks. Queued frames get a short time to leave.
	Close()
}

// HeartbeatConn is a Conn that can save packets if its owner sends heartbeats.
type HeartbeatConn interface {
	// ExpectHeartbeats announces several frames per second from now on. It has no effect before the second received frame.
	ExpectHeartbeats()
}
