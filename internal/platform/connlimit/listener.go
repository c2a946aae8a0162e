// Package connlimit bounds the connections, and thus the file descriptors, of a TCP listener.
//
// A full listener closes an unused connection for each new one, so that unused connections
// cannot lock out working clients. It refuses the new one only if all others are in use.
package connlimit

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// minPendingTime is how long a connection may stay pending before it can be evicted.
	// Without it, a burst of connections would evict each other before any is served.
	minPendingTime = 200 * time.Millisecond
	// minIdleTime is how long an established connection must be idle before it can be evicted.
	minIdleTime = time.Second
	// While pending connections have 1/pendingShareDivisor of the limit, only they are evicted.
	pendingShareDivisor = 8
)

// Stats holds the counters of a Listener.
type Stats struct {
	// EvictedCount counts connections that were closed to admit another.
	EvictedCount uint64
	// RefusedCount counts new connections that were closed because all others were in use.
	RefusedCount uint64
}

// Listener accepts Conns. Each is pending until MarkEstablished.
type Listener struct {
	net.Listener
	maxCount int
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc
	released wakeup.Signal

	mutex sync.Mutex
	conns map[*Conn]struct{}
	stats Stats
}

// NewListener wraps a TCP listener. It holds at most maxCount connections, and one more
// that waits for admission.
func NewListener(tcp net.Listener, maxCount int) *Listener {
	l := &Listener{Listener: tcp, maxCount: maxCount, released: wakeup.NewSignal(), conns: map[*Conn]struct{}{}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// Accept returns a *Conn. It is not safe for concurrent use.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		conn := &Conn{Socket: eventloop.NewSocket(socket.(*net.TCPConn)), listener: l}
		if l.admitConn(conn) {
			return conn, nil
		}
		socket.Close()
	}
}

// Close closes the listening socket. Accepted connections stay open.
func (l *Listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// GetStats returns the current counters.
func (l *Listener) GetStats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stats
}

// admitConn waits for at most minPendingTime.
func (l *Listener) admitConn(conn *Conn) bool {
	for l.ctx.Err() == nil {
		isAdmitted, retryDelay := l.tryAdmitConn(conn)
		if retryDelay == 0 {
			return isAdmitted
		}
		ctx, cancel := context.WithTimeout(l.ctx, retryDelay)
		l.released.Wait(ctx)
		cancel()
	}
	return false
}

func (l *Listener) tryAdmitConn(conn *Conn) (isAdmitted bool, retryDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.conns) >= l.maxCount {
		evicted, retryDelay := l.selectEviction()
		if evicted == nil {
			if retryDelay == 0 {
				l.stats.RefusedCount++
			}
			return false, retryDelay
		}
		l.stats.EvictedCount++
		delete(l.conns, evicted)
		evicted.Socket.Close()
	}
	conn.admittedAt = time.Now()
	l.conns[conn] = struct{}{}
	return true, 0
}

// selectEviction returns the connection to close. Without one, it returns the time after
// which a pending connection can be closed, or 0 if none is pending.
func (l *Listener) selectEviction() (evicted *Conn, retryDelay time.Duration) {
	var oldestPending, longestIdle *Conn
	pendingCount, maxIdleTime := 0, minIdleTime
	for conn := range l.conns {
		if !conn.isEstablished {
			pendingCount++
			if oldestPending == nil || conn.admittedAt.Before(oldestPending.admittedAt) {
				oldestPending = conn
			}
		} else if conn.getIdleTime != nil {
			if idleTime := conn.getIdleTime(); idleTime >= maxIdleTime {
				longestIdle, maxIdleTime = conn, idleTime
			}
		}
	}
	if oldestPending == nil {
		return longestIdle, 0
	}
	switch pendingTime := time.Since(oldestPending.admittedAt); {
	case longestIdle != nil && maxIdleTime > pendingTime && pendingCount*pendingShareDivisor < l.maxCount:
		return longestIdle, 0
	case pendingTime < minPendingTime:
		return nil, minPendingTime - pendingTime
	default:
		return oldestPending, 0
	}
}
