package forward

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

var (
	errIdle       = errors.New("connection is unused")
	errConnecting = errors.New("handshake is incomplete")
)

// channel is this node's connection to one other node, and the calls on it.
type channel struct {
	router   *Router
	nodeID   identity.NodeID
	endpoint *endpoint // nil if the node cannot be dialed

	// Until the handshake is complete, messages wait in unsent. So the failure to reach
	// a node leaves no outcome unknown.
	isOpen bool
	unsent []message

	calls         map[uint64]func(document []byte, err error)
	lastCallID    uint64
	responseCount uint64
	age, idleTime time.Duration
}

func (r *Router) ensureChannel(nodeID identity.NodeID) *channel {
	if c := r.channels[nodeID]; c != nil {
		return c
	}
	c := &channel{router: r, nodeID: nodeID, calls: map[uint64]func([]byte, error){}}
	conn, err := r.config.Transport.DialForwarding(nodeID, c, c.handleOpen)
	if err != nil {
		r.config.Loop.Post(func() { c.failCalls(err) })
		return c
	}
	c.endpoint = newEndpoint(r.config.Loop, conn)
	r.channels[nodeID] = c
	r.scheduleTick()
	return c
}

// startCall sends a request and returns its call ID. done runs in a later task. Its error
// wraps errcode.ErrUnavailable if the request was never sent, or else errcode.ErrUnknownOutcome.
func startCall[Response any](c *channel, kind messageKind, request any, command []byte, done func(Response, error)) uint64 {
	c.lastCallID++
	c.idleTime = 0
	c.calls[c.lastCallID] = func(document []byte, err error) {
		var response Response
		if err == nil {
			response, err = codec.Unmarshal[Response](document)
		}
		done(response, c.classifyFailure(err))
	}
	c.sendMessage(message{kind: kind, callID: c.lastCallID, document: codec.Marshal(request), command: command})
	return c.lastCallID
}

// classifyFailure does not wrap cause, whose own code says nothing about the call.
func (c *channel) classifyFailure(cause error) error {
	if cause == nil {
		return nil
	}
	outcome := errcode.ErrUnavailable
	if c.isOpen {
		outcome = errcode.ErrUnknownOutcome
	}
	return fmt.Errorf("forward to node %d: %s: %w", c.nodeID, cause.Error(), outcome)
}

// cancelCall drops the callback of an unanswered watch.
func (c *channel) cancelCall(callID uint64) {
	if c.calls[callID] != nil {
		delete(c.calls, callID)
		c.sendMessage(message{kind: messageCancel, callID: callID})
	}
}

// expireCall fails a call, and withdraws its request if that is unsent.
func (c *channel) expireCall(callID uint64) {
	c.unsent = slices.DeleteFunc(c.unsent, func(m message) bool { return m.callID == callID })
	c.finishCall(callID, nil, errTimeout)
}

func (c *channel) sendMessage(m message) {
	if c.isOpen {
		c.endpoint.sendMessage(m)
	} else {
		c.unsent = append(c.unsent, m)
	}
}

func (c *channel) handleOpen() {
	for _, m := range c.unsent {
		c.endpoint.sendMessage(m)
	}
	c.isOpen, c.unsent = true, nil
}

// HandleFrame implements network.Handler.
func (c *channel) HandleFrame(frame []byte) {
	if err := visitMessages(frame, c.handleResponse); err != nil {
		c.HandleClose(err)
	}
}

func (c *channel) handleResponse(m message) error {
	if m.kind != messageResponse {
		return newMessageKindError(m.kind)
	}
	c.responseCount++
	c.finishCall(m.callID, m.document, nil)
	return nil
}

func (c *channel) finishCall(callID uint64, document []byte, err error) {
	if done := c.calls[callID]; done != nil {
		delete(c.calls, callID)
		done(document, err)
	}
}

// HandleClose implements network.Handler.
func (c *channel) HandleClose(err error) {
	if c.isOpen && len(c.calls) > 0 && !c.router.isClosed {
		c.router.config.Logger.Info("lost a forwarding connection with unanswered requests", "peer_node_id", c.nodeID, "request_count", len(c.calls), "error", err)
	}
	delete(c.router.channels, c.nodeID)
	c.endpoint.closeConnection()
	c.failCalls(err)
}

func (c *channel) failCalls(err error) {
	c.unsent = nil
	for _, callID := range slices.Sorted(maps.Keys(c.calls)) {
		c.finishCall(callID, nil, err)
	}
}

func (c *channel) runTick() {
	c.age += tickInterval
	if len(c.calls) == 0 {
		c.idleTime += tickInterval
	}
	switch {
	case c.idleTime > idleTimeout:
		c.HandleClose(errIdle)
	case c.isOpen:
		if err := c.endpoint.exchangeHeartbeats(); err != nil {
			c.HandleClose(err)
		}
	case c.age > handshakeTimeout, c.age > silenceTimeout && !c.router.config.Cluster.IsLive(c.nodeID):
		c.HandleClose(errConnecting)
	case c.age > tickInterval:
		c.failCalls(errConnecting) // their groups may have other leaders by now
	}
}
