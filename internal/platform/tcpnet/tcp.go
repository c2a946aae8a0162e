// Package tcpnet implements package network with TCP sockets and optional mutual TLS.
package tcpnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

const (
	// DefaultMaxConnectionCount is the maxConnectionCount of a process with enough descriptors.
	DefaultMaxConnectionCount = 8192

	// resolveTimeout exceeds the resolver's default of 5 s for each of three name servers.
	resolveTimeout = 20 * time.Second
	// acceptRetryDelay follows a failed accept, typically for lack of descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

// TCP is the Network of a real process. Each connection has a goroutine that opens and closes
// its socket, and two coroutines that read and write it on the strand, which may leave the loop.
type TCP struct {
	loop       *eventloop.Loop
	strand     *eventloop.Strand
	security   Security        // nil for plaintext
	ctx        context.Context // ends at Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	maxConnectionCount    int
	dialedCount           atomic.Int64
	maxTrustCheckInterval time.Duration
}

// New returns a Network whose callbacks run on the main loop of loops, and whose sockets follow its first strand.
// If security is nil, it uses plaintext and authenticates no peer. maxConnectionCount bounds the
// connections of each listener, and separately the dialed ones.
func New(loops *eventloop.Pool, security Security, maxConnectionCount int) *TCP {
	ctx, cancel := context.WithCancel(context.Background())
	return &TCP{
		loop: loops.GetMain(), strand: loops.ListStrands()[0], security: security, ctx: ctx, cancel: cancel,
		maxConnectionCount: maxConnectionCount, maxTrustCheckInterval: defaultMaxTrustCheckInterval,
	}
}

// Close closes all connections without HandleClose, and returns when they have ended.
// It is called off the loop, which must still run. Only tasks that are already queued may use t.
func (t *TCP) Close() {
	t.loop.Post(t.cancel)
	<-t.ctx.Done()
	t.goroutines.Wait()
}

// Dial implements Network.
func (t *TCP) Dial(address string, handler network.Handler) network.Conn {
	conn := newTCPConn(t)
	conn.handler, conn.isDialer = handler, true
	t.goroutines.Go(func() {
		defer t.dialedCount.Add(-1)
		if t.dialedCount.Add(1) > int64(t.maxConnectionCount) {
			conn.reportFailure(fmt.Errorf("dial %s: the node is at its limit of %d dialed connections", address, t.maxConnectionCount))
			return
		}
		socket, err := t.dialSocket(conn.ctx, address)
		if errors.Is(err, syscall.ECONNREFUSED) {
			err = fmt.Errorf("%w: %w", network.ErrConnectionRefused, err)
		}
		if cause := (*net.OpError)(nil); errors.As(err, &cause) && cause.Op == "dial" {
			err = fmt.Errorf("%w: %w", network.ErrNotConnected, err)
		}
		if err != nil {
			conn.reportFailure(err)
			return
		}
		conn.serveSocket(socket)
	})
	return conn
}

// Listen implements Network.
func (t *TCP) Listen(address string, accept func(network.Conn) network.Handler) (network.Listener, error) {
	socket, err := t.listenSocket(address)
	if err != nil {
		return nil, err
	}
	listener := &tcpListener{tcp: t, socket: socket, accept: accept}
	t.goroutines.Go(listener.acceptSockets)
	return listener, nil
}

// Resolve implements Network.
func (t *TCP) Resolve(address string, done func([]string, error)) {
	t.goroutines.Go(func() {
		addresses, err := t.lookUpAddresses(address)
		if err != nil {
			err = fmt.Errorf("resolve %q: %w", address, err)
		}
		t.loop.Post(func() { done(addresses, err) })
	})
}

func (t *TCP) lookUpAddresses(address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(t.ctx, resolveTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	if lookupErr := (*net.DNSError)(nil); errors.As(err, &lookupErr) && lookupErr.IsNotFound {
		return nil, fmt.Errorf("%w: %w", network.ErrHostNotFound, err)
	}
	if err != nil {
		return nil, err
	}
	for index, ipAddress := range addresses {
		addresses[index] = net.JoinHostPort(ipAddress, port)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), nil
}

type tcpListener struct {
	tcp    *TCP
	socket net.Listener
	accept func(network.Conn) network.Handler // loop only; nil after Close
}

func (l *tcpListener) GetAddress() string { return l.socket.Addr().String() }

func (l *tcpListener) Close() error {
	l.accept = nil
	return l.socket.Close()
}

func (l *tcpListener) acceptSockets() {
	defer context.AfterFunc(l.tcp.ctx, func() { l.socket.Close() })()
	for {
		switch socket, err := l.socket.Accept(); {
		case err == nil:
			l.admitSocket(socket)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

// admitSocket keeps a peer away from the loop until it has authenticated.
func (l *tcpListener) admitSocket(socket net.Conn) {
	secured, isTLS := socket.(*tlsconn.Conn)
	if !isTLS {
		l.startConn(socket)
		return
	}
	l.tcp.goroutines.Go(func() {
		if l.tcp.authenticatePeer(l.tcp.ctx, secured) == nil {
			l.startConn(secured)
		}
	})
}

// startConn waits for the loop, so connections that the loop has not seen stay
// in the kernel's bounded backlog.
func (l *tcpListener) startConn(socket net.Conn) {
	conn, err := sched.Await(l.tcp.ctx, l.tcp.loop, func(done func(*tcpConn, error)) {
		if l.accept == nil || l.tcp.ctx.Err() != nil {
			done(nil, net.ErrClosed)
			return
		}
		conn := newTCPConn(l.tcp)
		conn.handler = l.accept(conn)
		done(conn, nil)
	})
	if err != nil {
		socket.Close()
		return
	}
	l.tcp.goroutines.Go(func() { conn.serveSocket(socket) })
}
