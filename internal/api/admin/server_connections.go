package admin

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// maxPipelinedBytes is more than a header with TLS overhead, and less than a full receive buffer.
const maxPipelinedBytes = 48 << 10

// Listen returns the listener for a server with the given Config.Authenticator.
func Listen(address string, authenticator *auth.Authenticator, maxConnectionCount int) (net.Listener, error) {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	limited := connlimit.NewListener(tcp, maxConnectionCount)
	if authenticator == nil {
		return limited, nil
	}
	return tlsconn.NewListener(limited, authenticator.NewAdminTLSConfig(), tlsRequiredReply), nil
}

// connectionKey is the key of a request's *connection in its context.
type connectionKey struct{}

// connection is one client's socket.
type connection struct {
	socket net.Conn
	// idleSince is nil while the server works on a request.
	idleSince atomic.Pointer[time.Time]
	// consumedBytes counts the input before the current request, and the body of that request.
	consumedBytes atomic.Int64
}

func attachConnection(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connection{socket: socket})
}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// startRequest keeps the listener from evicting the connection until finishRequest.
func (c *connection) startRequest() {
	c.idleSince.Store(nil)
	connlimit.MarkEstablished(c.socket, c.getIdleTime)
}

func (c *connection) finishRequest() {
	c.markIdle()
	c.extendWriteDeadline() // for the buffered end of the response
	if tcp := eventloop.FindSocket(c.socket); tcp != nil {
		c.consumedBytes.Store(tcp.GetReadBytes())
	}
}

// markIdle lets a full listener evict the connection while it waits for its client, or in a queue.
func (c *connection) markIdle() (markBusy func()) {
	c.idleSince.Store(new(time.Now()))
	return func() { c.idleSince.Store(nil) }
}

func (c *connection) extendWriteDeadline() {
	_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if the socket is closed
}

// mayBeClosed reports whether the socket is closed, or its FIN may be queued behind pipelined requests.
func (c *connection) mayBeClosed() bool {
	tcp := eventloop.FindSocket(c.socket)
	return tlsconn.IsClosed(c.socket) || tcp != nil && tcp.GetReceivedBytes()-c.consumedBytes.Load() > maxPipelinedBytes
}

func (c *connection) getIdleTime() time.Duration {
	if idleSince := c.idleSince.Load(); idleSince != nil {
		return time.Since(*idleSince)
	}
	return 0
}
