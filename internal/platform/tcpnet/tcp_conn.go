package tcpnet

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// lingerTimeout is how long a closed connection keeps writing its queued frames.
const lingerTimeout = time.Second

// tcpConn implements Conn. Its two directions are in tcp_send.go and tcp_receive.go.
type tcpConn struct {
	tcp    *TCP
	ctx    context.Context // ends when the connection closes or fails
	cancel context.CancelFunc

	handler  network.Handler // loop only
	isClosed bool            // loop only

	outbound sendQueue
	inbound  receiveQueue
}

func newTCPConn(tcp *TCP) *tcpConn {
	conn := &tcpConn{tcp: tcp}
	conn.ctx, conn.cancel = context.WithCancel(tcp.ctx)
	conn.outbound.filled = wakeup.NewSignal()
	conn.inbound.drained = wakeup.NewSignal()
	conn.inbound.deliver = conn.deliverFrames
	conn.inbound.frameLimit.Store(network.InitialFrameLimit)
	return conn
}

func (c *tcpConn) Close() {
	c.isClosed = true
	c.cancel()
}

// serveSocket returns when the connection has ended and socket is closed.
func (c *tcpConn) serveSocket(socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(c.tcp.ctx, func() { socket.Close() })()
	defer context.AfterFunc(c.ctx, func() { setLingerDeadline(socket) })()
	if secured, isTLS := socket.(*tlsconn.Conn); isTLS {
		c.tcp.goroutines.Go(func() { c.closeWhenUntrusted(secured) })
	}

	// Only the reader reports a failure, so HandleClose follows the last frame.
	// After a write error, closing the socket makes the reader fail too.
	c.tcp.goroutines.Go(func() {
		c.reportFailure(fmt.Errorf("receive from %s: %w", socket.RemoteAddr(), c.readFrames(socket)))
	})
	writer := frameWriter{conn: c, socket: socket}
	for c.outbound.filled.Wait(c.ctx) {
		if writer.writeQueuedFrames() != nil {
			return
		}
	}
	setLingerDeadline(socket)
	_ = writer.writeQueuedFrames() // no handler is left to receive the error
}

func setLingerDeadline(socket net.Conn) {
	_ = socket.SetWriteDeadline(time.Now().Add(lingerTimeout)) // fails only on a closed socket
}

// reportFailure may be called on any goroutine.
func (c *tcpConn) reportFailure(err error) {
	c.cancel()
	c.tcp.loop.Post(func() {
		if !c.isClosed {
			c.isClosed = true
			c.handler.HandleClose(err)
		}
	})
}
