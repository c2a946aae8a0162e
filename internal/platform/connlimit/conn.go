package connlimit

import (
	"container/list"
	"net"
	"time"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// Conn is a connection that counts toward the limit of its Listener until it is closed.
type Conn struct {
	*eventloop.Socket
	listener *Listener

	// The listener's mutex guards the remaining fields.
	admittedAt time.Time
	// pendingElement is nil once the connection is established or closed.
	pendingElement *list.Element
	getIdleTime    func() time.Duration
}

// measureIdleTime returns 0 for a connection that must not be evicted for idleness. It requires the listener's mutex.
func (c *Conn) measureIdleTime() time.Duration {
	if c.getIdleTime == nil {
		return 0
	}
	return c.getIdleTime()
}

// NetConn returns the underlying connection, as tls.Conn.NetConn does.
func (c *Conn) NetConn() net.Conn { return c.Socket }

// Close implements net.Conn.
func (c *Conn) Close() error {
	err := c.Socket.Close()
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.removeConn(c)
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
		conn.listener.removePending(conn)
		conn.getIdleTime = getIdleTime
	case interface{ NetConn() net.Conn }:
		MarkEstablished(conn.NetConn(), getIdleTime)
	}
}

// Evict closes conn. If that is a Conn, it counts toward Stats.EvictedCount.
func Evict(conn net.Conn) {
	if limited, isLimited := conn.(*Conn); isLimited {
		limited.listener.mutex.Lock()
		limited.listener.stats.EvictedCount++
		limited.listener.mutex.Unlock()
	}
	conn.Close()
}
