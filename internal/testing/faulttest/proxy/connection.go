package proxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// One direction of a connection holds at most maxChunkCount reads of maxChunkBytes.
// Beyond that, the sender sees backpressure.
const (
	maxChunkBytes = 16 << 10
	maxChunkCount = 4096
)

// socket is one end of a proxied connection.
type socket struct {
	conn *net.TCPConn

	// The kernel reports an RST once. If a write receives it, the next read returns EOF,
	// so a reader needs hasWriteFailed to tell an RST from a FIN.
	writeMutex     sync.Mutex
	hasWriteFailed bool
}

func (s *socket) sendBytes(data []byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if _, err := s.conn.Write(data); err != nil {
		s.hasWriteFailed = true
	}
}

func (s *socket) sendReset() {
	_ = s.conn.SetLinger(0) // fails only if the socket is closed
	s.conn.Close()
}

// isOrderlyShutdown reports whether readErr stands for a FIN.
func (s *socket) isOrderlyShutdown(readErr error) bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return errors.Is(readErr, io.EOF) && !s.hasWriteFailed
}

// chunk is the result of one read.
type chunk struct {
	data     []byte
	err      error
	sendTime time.Time
}

func (n *Network) serveConnection(dialer *socket, destination int, targetAddress string, identifySource dialerIdentifier) {
	defer dialer.conn.Close()
	defer context.AfterFunc(n.ctx, dialer.sendReset)()
	var prefix bytes.Buffer
	source, err := identifySource(io.TeeReader(dialer.conn, &prefix), dialer.conn.RemoteAddr().(*net.TCPAddr).Port)
	if err != nil {
		dialer.sendReset()
		return
	}
	route, dialTime := Route{Source: source, Destination: destination}, time.Now()
	defer n.registerSocket(dialer, route)()
	requests := n.readChunks(io.MultiReader(&prefix, dialer.conn))

	// The target is dialed on delivery, so held bytes can reach a later process.
	n.waitForDelivery(route, dialTime)
	conn, err := new(net.Dialer).DialContext(n.ctx, "tcp", targetAddress)
	if err != nil {
		n.waitForDelivery(route.Reverse(), time.Now())
		dialer.sendReset()
		for range requests { // draining lets the reader end
		}
		return
	}
	target := &socket{conn: conn.(*net.TCPConn)}
	defer conn.Close()
	defer context.AfterFunc(n.ctx, target.sendReset)()
	defer n.registerSocket(target, route)()

	var directions sync.WaitGroup
	directions.Go(func() { n.deliverChunks(requests, route, dialer, target) })
	n.deliverChunks(n.readChunks(conn), route.Reverse(), target, dialer)
	directions.Wait()
}

// readChunks returns the reads of input. The last one has an error.
func (n *Network) readChunks(input io.Reader) <-chan *chunk {
	chunks := make(chan *chunk, maxChunkCount)
	n.goroutines.Go(func() {
		defer close(chunks)
		buffer := make([]byte, maxChunkBytes)
		for {
			byteCount, err := input.Read(buffer)
			chunks <- &chunk{data: bytes.Clone(buffer[:byteCount]), err: err, sendTime: time.Now()}
			if err != nil {
				return
			}
		}
	})
	return chunks
}

func (n *Network) deliverChunks(chunks <-chan *chunk, route Route, sender, receiver *socket) {
	for next := range chunks {
		n.waitForDelivery(route, next.sendTime)
		if len(next.data) > 0 {
			receiver.sendBytes(next.data)
		}
		switch {
		case next.err == nil:
		case sender.isOrderlyShutdown(next.err):
			_ = receiver.conn.CloseWrite() // fails only if the receiver has gone
		default:
			receiver.sendReset()
		}
	}
}
