// Package connlimit bounds the connections, and thus the file descriptors, of a TCP listener.
//
// A full listener closes an unused connection for each new one, so that unused connections
// cannot lock out working clients. It refuses the new one only if all others are in use.
package connlimit

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"slices"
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
	// scanTimePerConn is about 20 times what the search for idle connections takes for each.
	scanTimePerConn = 2 * time.Microsecond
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
	// pending has the *Conns that are not established, oldest first.
	pending list.List
	// idleCandidates were idle at scannedAt, with the longest idle time last.
	idleCandidates []idleConn
	scannedAt      time.Time
	stats          Stats
}

type idleConn struct {
	conn     *Conn
	idleTime time.Duration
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
		l.removeConn(evicted)
		evicted.Socket.Close()
	}
	conn.admittedAt, conn.pendingElement = time.Now(), l.pending.PushBack(conn)
	l.conns[conn] = struct{}{}
	return true, 0
}

// removeConn requires l.mutex.
func (l *Listener) removeConn(conn *Conn) {
	delete(l.conns, conn)
	l.removePending(conn)
	if conn.getIdleTime = nil; len(l.conns) <= l.maxCount/2 {
		l.idleCandidates = nil // they would retain closed connections
	}
}

func (l *Listener) removePending(conn *Conn) {
	if conn.pendingElement != nil {
		l.pending.Remove(conn.pendingElement)
		conn.pendingElement = nil
	}
}

// findLongestIdle returns nil unless a connection has been idle for minIdleTime. It visits all
// connections only when its candidates have run out, and at most once per scanTimePerConn of each.
func (l *Listener) findLongestIdle() idleConn {
	if longest := l.peekIdleCandidate(); longest.conn != nil || time.Since(l.scannedAt) < time.Duration(len(l.conns))*scanTimePerConn {
		return longest
	}
	for conn := range l.conns {
		if idleTime := conn.measureIdleTime(); idleTime >= minIdleTime {
			l.idleCandidates = append(l.idleCandidates, idleConn{conn, idleTime})
		}
	}
	slices.SortFunc(l.idleCandidates, func(left, right idleConn) int { return cmp.Compare(left.idleTime, right.idleTime) })
	l.scannedAt = time.Now()
	return l.peekIdleCandidate()
}

// peekIdleCandidate drops the candidates that have been used or closed since the scan.
func (l *Listener) peekIdleCandidate() idleConn {
	for count := len(l.idleCandidates); count > 0; count-- {
		last := l.idleCandidates[count-1]
		if idleTime := last.conn.measureIdleTime(); idleTime >= last.idleTime {
			return idleConn{last.conn, idleTime}
		}
		l.idleCandidates = slices.Delete(l.idleCandidates, count-1, count)
	}
	return idleConn{}
}

// selectEviction returns the connection to close. Without one, it returns the time after
// which a pending connection can be closed, or 0 if none is pending.
func (l *Listener) selectEviction() (evicted *Conn, retryDelay time.Duration) {
	longestIdle := l.findLongestIdle()
	if l.pending.Len() == 0 {
		return longestIdle.conn, 0
	}
	oldestPending := l.pending.Front().Value.(*Conn)
	switch pendingTime := time.Since(oldestPending.admittedAt); {
	case longestIdle.idleTime > pendingTime && l.pending.Len()*pendingShareDivisor < l.maxCount:
		return longestIdle.conn, 0
	case pendingTime < minPendingTime:
		return nil, minPendingTime - pendingTime
	default:
		return oldestPending, 0
	}
}
