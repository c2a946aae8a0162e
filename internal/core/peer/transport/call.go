package transport

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// maxUnsentCallBytes is the size of the calls that wait for one peer's link from
// which further calls fail.
const maxUnsentCallBytes = 8 << 20

// call is the caller's side of one invocation of a Method.
type call struct {
	loop        sched.Queue
	id          uint64
	method      string
	destination string // for error messages
	request     []byte // the frame; nil once it is sent
	timer       sched.Timer
	release     func()                       // set by the call's owner; may be nil
	done        func(body []byte, err error) // nil once finished
}

func (t *Transport) newCall(
	method, destination string, body []byte, timeout time.Duration, done func([]byte, error),
) *call {
	t.lastCallID++
	c := &call{loop: t.config.Loop, id: t.lastCallID, method: method, destination: destination, done: done}
	c.request = encodeRequest(c.id, method, body)
	c.timer = c.loop.PostAfter(timeout, func() { c.fail(fmt.Errorf("%w after %s", errTimeout, timeout)) })
	return c
}

// finish has no effect on a finished call.
func (c *call) finish(body []byte, err error) {
	done := c.done
	if done == nil {
		return
	}
	c.done = nil
	c.timer.Stop()
	if c.release != nil {
		c.release()
	}
	c.loop.Post(func() { done(body, err) })
}

// fail finishes a call that has no response.
func (c *call) fail(cause error) {
	outcome := errcode.ErrUnavailable
	if c.request == nil {
		outcome = errcode.ErrUnknownOutcome
	}
	c.finish(nil, fmt.Errorf("call %s on %s: %w: %w", c.method, c.destination, outcome, cause))
}

// takeRequest returns the request frame and marks it as sent.
func (c *call) takeRequest() []byte {
	request := c.request
	c.request = nil
	return request
}

// handleResponseFrame finishes a call that shares its connection with no other.
func (c *call) handleResponseFrame(frame []byte) {
	kind, body := splitFrame(frame)
	if kind != frameResponse {
		c.fail(newFrameKindError(kind))
	} else if result, err := decodeResponse(body); err != nil {
		c.fail(err)
	} else {
		c.finish(result.body, result.err)
	}
}

// callSelf uses the wire encoding too, so a local call behaves as a remote one.
func (t *Transport) callSelf(c *call) {
	_, body := splitFrame(c.takeRequest())
	c.loop.Post(func() {
		if t.isClosed {
			c.fail(errClosed)
		} else if err := t.serveRequest(t.nodeID, body, c.handleResponseFrame); err != nil {
			c.fail(err)
		}
	})
}

func (p *peer) submitCall(c *call) {
	if err := checkFrameSize(c.request, network.MaxFrameBytes); err != nil {
		c.finish(nil, err)
		return
	}
	if p.unsentCallBytes >= maxUnsentCallBytes {
		c.fail(errQueueFull)
		return
	}
	p.idleTime = 0
	p.calls[c.id] = c
	p.unsentCallBytes += len(c.request)
	c.release = func() {
		delete(p.calls, c.id)
		p.unsentCallBytes -= len(c.request)
	}
	if p.link == nil {
		p.requestLink()
		return
	}
	p.sendCall(c)
}

func (p *peer) sendCall(c *call) {
	if p.trySendCallFrame(c.request) {
		p.unsentCallBytes -= len(c.takeRequest())
	} else {
		c.fail(errQueueFull)
	}
}

func (p *peer) sendWaitingCalls() {
	for _, callID := range slices.Sorted(maps.Keys(p.calls)) {
		p.sendCall(p.calls[callID])
	}
}

func (p *peer) failCalls(cause error) {
	for _, callID := range slices.Sorted(maps.Keys(p.calls)) {
		p.calls[callID].fail(cause)
	}
}

// handleResponse ignores the response to a call that has timed out.
func (p *peer) handleResponse(body []byte) error {
	result, err := decodeResponse(body)
	if c := p.calls[result.callID]; c != nil && err == nil {
		c.finish(result.body, result.err)
	}
	return err
}
