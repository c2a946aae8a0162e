package forward

import (
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

var errTimeout = errors.New("timeout expired")

// Method is a transport.Method for the requests of clients. Its calls use forwarding
// connections, so they are unaffected by the retirement of the caller.
type Method[Request, Response any] struct{ Name string }

// methodHandler is the handler of a Method, on encoded documents.
type methodHandler func(request []byte, respond func(methodResponse))

type methodResponse struct {
	Document []byte         `cbor:"1,keyasint,omitempty"`
	Err      *errcode.Error `cbor:"2,keyasint,omitempty"`
}

// Handle registers the handler of m, which calls respond exactly once.
func (m Method[Request, Response]) Handle(r *Router, handler func(request Request, respond func(Response, error))) {
	r.server.methodHandlers[m.Name] = func(encoded []byte, respond func(methodResponse)) {
		request, err := codec.Unmarshal[Request](encoded)
		if err != nil {
			respond(methodResponse{Err: errcode.From(fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, err))})
			return
		}
		handler(request, func(response Response, err error) {
			respond(methodResponse{Document: codec.Marshal(response), Err: encodeError(err)})
		})
	}
}

// Call invokes m on a member, which may be the local node. done runs exactly once, in a
// later task, with the errors of transport.Method.Call.
func (m Method[Request, Response]) Call(r *Router, to identity.NodeID, request Request, timeout time.Duration, done func(Response, error)) {
	finish := func(result methodResponse, err error) {
		var response Response
		if err == nil {
			err = decodeError(result.Err)
		}
		if err == nil {
			response, err = codec.Unmarshal[Response](result.Document)
		}
		r.config.Loop.Post(func() { done(response, err) })
	}
	if r.isLocal(to) {
		r.server.executeMethod(m.Name, codec.Marshal(request), func(result methodResponse) { finish(result, nil) })
		return
	}
	c, callID := r.ensureChannel(to), uint64(0)
	timer := r.config.Loop.PostAfter(timeout, func() { c.expireCall(callID) })
	callID = startCall(c, messageMethod, m.Name, codec.Marshal(request), func(result methodResponse, err error) {
		timer.Stop()
		finish(result, err)
	})
}

func (s *server) executeMethod(name string, request []byte, respond func(methodResponse)) {
	if handler := s.methodHandlers[name]; handler != nil {
		handler(request, respond)
		return
	}
	respond(methodResponse{Err: errcode.From(fmt.Errorf("method %.64q: %w", name, transport.ErrUnknownMethod))})
}
