package admin

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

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
	return tlsconn.NewListener(limited, authenticator.NewServerTLSConfig(), tlsRequiredReply), nil
}

// connectionKey is the key of a request's *connection in its context.
type connectionKey struct{}

// connection is one client's socket.
type connection struct {
	socket net.Conn
	// idleSince is nil during a request.
	idleSince atomic.Pointer[time.Time]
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

func (c *connection) finishRequest() { c.idleSince.Store(new(time.Now())) }

func (c *connection) getIdleTime() time.Duration {
	if idleSince := c.idleSince.Load(); idleSince != nil {
		return time.Since(*idleSince)
	}
	return 0
}
