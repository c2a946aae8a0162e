package connlimit

import (
	"net"
	"time"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// Conn is a connection that counts toward the limit of its Listener until it is closed.
type Conn struct {
	*eventloop.Socket
	listener *Listener

	// The listener's mutex guards the remaining fields.
	admittedAt    time.Time
	isEstablished bool
	getIdleTime   func() time.Duration
}

// NetConn returns the underlying connection, as tls.Conn.NetConn does.
func (c *Conn) NetConn() net.Conn { return c.Socket }

// Close implements net.Conn.
func (c *Conn) Close() error {
	err := c.Socket.Close()
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	delete(c.listener.conns, c)
	c.listener.released.Notify()
	return err
}

// MarkEstablished records that the client of conn has sent a valid request. conn may wrap
// a Conn, as a *tls.Conn does. The call has no effect on any other connection.
//
// getIdleTime returns how long the connection has had no request in progress. It is called
// on any goroutine, and must not use the Listener. If it is nil, conn is never evicted.
func MarkEstablished(conn net.Conn, getIdleTime func() time.Duration) {
	switch conn := conn.(type) {
	case *Conn:
		conn.listener.mutex.Lock()
		defer conn.listener.mutex.Unlock()
		conn.isEstablished, conn.getIdleTime = true, getIdleTime
	case interface{ NetConn() net.Conn }:
		MarkEstablished(conn.NetConn(), getIdleTime)
	}
}
