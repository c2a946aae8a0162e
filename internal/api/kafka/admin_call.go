package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/platform/logging"
)

// adminCall is a call of an admin API while the writer serves it, off the loop.
type adminCall struct {
	server *Server
	call   *call
	// ctx is nil until syncAuthorized.
	ctx            context.Context
	cancel         context.CancelFunc
	responseMemory wire.Reservation
	// err closes the connection instead of a response.
	err error
}

// serveAdminAPI takes a function that may return nil once it has set adminCall.err.
func serveAdminAPI[Request kmsg.Request](serve func(*adminCall, Request) kmsg.Response) prepareFunc {
	return serveOffloaded(func(c *connection, current *call, request Request) error {
		a := &adminCall{server: c.server, call: current, cancel: func() {}}
		defer a.responseMemory.Release()
		response := serve(a, request)
		if a.cancel(); a.err != nil {
			return a.err
		}
		response.SetVersion(request.GetVersion())
		return c.output.WriteResponse(current.header, response)
	})
}

// syncAuthorized starts the timeout of the call, checks the API's permission on the cluster and returns the current topics.
func (a *adminCall) syncAuthorized(timeoutMillis int32) (topics topicCatalog, refused refusal) {
	a.ctx, a.cancel = a.call.client.newAdminContext(timeoutMillis)
	if refused := a.call.authorize(""); refused.code != 0 {
		return topics, refused
	}
	topics = a.server.syncTopics(a.ctx)
	return topics, a.checkExit(topics.syncRefusal)
}

// checkExit returns refused. An exiting node closes the connection instead, after which the client repeats the request on another.
func (a *adminCall) checkExit(refused refusal) refusal {
	if refused == exitRefusal {
		a.err = errExiting
	}
	return refused
}

// reserveElements waits for the memory of the response, and reports false if the connection closes first.
func (a *adminCall) reserveElements(elementCount int) bool {
	a.responseMemory, a.err = a.call.client.reserveResponseElements(elementCount)
	return a.err == nil
}

// logChange writes to the audit log.
func (a *adminCall) logChange(message string, attributes ...any) {
	c := a.call.client
	a.server.config.Logger.With(logging.Audit, "client_address", c.socket.RemoteAddr().String(), "client_user", c.login.GetUserName()).Info(message, attributes...)
}
