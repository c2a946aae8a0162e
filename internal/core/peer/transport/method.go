package transport

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// Method is a remote procedure. Request and Response are codec documents.
//
// The done callback of a call runs exactly once, in a task of its own. A failure
// of the transport wraps errcode.ErrUnavailable if the request was never sent, and
// errcode.ErrUnknownOutcome otherwise. An error of the handler keeps its errcode.
type Method[Request, Response any] struct{ Name string }

// Handle registers the handler of m. from is 0 unless both nodes are members. The
// handler may call respond later, and only its first call has an effect. With an
// error, the response is not transmitted.
func (m Method[Request, Response]) Handle(
	t *Transport, handler func(from identity.NodeID, request Request, respond func(Response, error)),
) {
	t.handlers[m.Name] = func(from identity.NodeID, body []byte, respond func([]byte, error)) {
		request, err := codec.Unmarshal[Request](body)
		if err != nil {
			respond(nil, fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, err))
			return
		}
		handler(from, request, func(response Response, err error) {
			if err != nil {
				respond(nil, err)
				return
			}
			respond(codec.Marshal(response), nil)
		})
	}
}

// Call invokes m on a member, which may be the local node. It dials the link if
// necessary, and fails without waiting for timeout if that attempt is refused.
func (m Method[Request, Response]) Call(
	t *Transport, to identity.NodeID, request Request, timeout time.Duration, done func(Response, error),
) {
	pending := m.startCall(t, fmt.Sprintf("node %d", to), request, timeout, done)
	if to != 0 && to == t.nodeID && !t.isClosed {
		t.callSelf(pending)
	} else if p := t.ensurePeer(to); p != nil {
		p.submitCall(pending)
	} else {
		pending.fail(errNotPeer)
	}
}

// CallAll invokes m on each of nodeIDs, and passes the responses of the calls that
// succeeded to done.
func (m Method[Request, Response]) CallAll(
	t *Transport, nodeIDs []identity.NodeID, request Request, timeout time.Duration, done func(map[identity.NodeID]Response),
) {
	responses := map[identity.NodeID]Response{}
	if len(nodeIDs) == 0 {
		t.config.Loop.Post(func() { done(responses) })
		return
	}
	sched.RunForEach(nodeIDs, func(_ int, nodeID identity.NodeID, finish func()) {
		m.Call(t, nodeID, request, timeout, func(response Response, err error) {
			if err == nil {
				responses[nodeID] = response
			}
			finish()
		})
	}, func() { done(responses) })
}

// CallAddress invokes m on whichever node listens on address, over a connection
// of its own. Either node may have no identity yet. If both have one, their
// ClusterIDs must be equal. The request is limited to 1 MiB.
func (m Method[Request, Response]) CallAddress(
	t *Transport, address string, request Request, timeout time.Duration, done func(Response, error),
) {
	t.callAddress(address, m.startCall(t, address, request, timeout, done))
}

func (m Method[Request, Response]) startCall(
	t *Transport, destination string, request Request, timeout time.Duration, done func(Response, error),
) *call {
	return t.newCall(m.Name, destination, codec.Marshal(request), timeout, func(body []byte, err error) {
		var response Response
		if err == nil {
			response, err = codec.Unmarshal[Response](body)
		}
		done(response, err)
	})
}
