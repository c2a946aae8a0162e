package tcpnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// lingerTimeout is how long a closed connection keeps writing its queued frames.
const lingerTimeout = time.Second

// tcpConn implements Conn. Its two directions are in tcp_send.go and tcp_receive.go.
type tcpConn struct {
	tcp       *TCP
	ctx       context.Context // ends when the connection closes or fails
	cancel    context.CancelFunc
	isDialer  bool
	peerProof atomic.Pointer[[]byte] // the payload of the last frame with proofFlag

	writer frameWriter
	reader frameReader

	// The loop owns the remaining fields.
	handler  network.Handler
	isClosed bool
}

func newTCPConn(tcp *TCP) *tcpConn {
	conn := &tcpConn{tcp: tcp}
	conn.SetFrameLimit(network.InitialFrameLimit)
	conn.ctx, conn.cancel = context.WithCancel(tcp.ctx)
	conn.peerProof.Store(new([]byte))
	return conn
}

func (c *tcpConn) Close() {
	c.isClosed = true
	c.cancel()
}

// serveSocket returns when the connection has ended and socket is closed.
func (c *tcpConn) serveSocket(socket net.Conn) {
	var coroutines sync.WaitGroup
	coroutines.Add(2)
	defer coroutines.Wait()
	eventloop.FindSocket(socket).KeepRuntimePoller()
	isUnchecked := hasUncheckedFrames(socket)
	// Only the reader reports a failure of the socket, so HandleClose follows the last frame.
	// After a write error, closing the socket makes the reader fail too.
	writer := c.tcp.strand.Go(func(writer *eventloop.Coroutine) {
		c.writer.omitsChecksums, c.reader.ignoresChecksums = isUnchecked, isUnchecked
		defer coroutines.Done()
		defer socket.Close()
		reader := c.tcp.strand.Go(func(reader *eventloop.Coroutine) {
			defer coroutines.Done()
			err := fmt.Errorf("receive from %s: %w", socket.RemoteAddr(), c.readFrames(reader, socket))
			reader.RunOnMain(func() { c.reportFailure(err) })
		})
		if err := eventloop.Bind(socket, reader, writer); err != nil {
			c.reportFailure(err)
			return
		}
		c.writeFrames(writer, socket)
	})
	if secured, isTLS := socket.(*tlsconn.Conn); isTLS {
		c.maintainTrust(secured)
	}
	<-c.ctx.Done()
	_ = socket.SetWriteDeadline(time.Now().Add(lingerTimeout)) // fails only on a closed socket
	writer.Wake()
}

// reportFailure may be called on any goroutine.
func (c *tcpConn) reportFailure(err error) {
	c.cancel()
	c.tcp.loop.Post(func() {
		if !c.isClosed && c.tcp.ctx.Err() == nil {
			c.isClosed = true
			c.handler.HandleClose(err)
		}
	})
}
