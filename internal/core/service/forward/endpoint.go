package forward

import (
	"errors"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

const (
	// silenceTimeout is how long a connection may deliver no byte before it is closed.
	silenceTimeout = time.Second
	// handshakeTimeout allows for TCP, TLS and the hellos at a round trip of 2 s.
	handshakeTimeout = 7 * time.Second
	// targetFrameBytes is the size from which a frame is sent at once. A command in the
	// leader's log pins the memory of its whole frame.
	targetFrameBytes = 256 << 10
)

var errSilent = errors.New("silence timeout expired")

// endpoint is either end of a forwarding connection. The messages that it gets during
// one batch of tasks share a frame.
type endpoint struct {
	conn          network.Conn
	frame         codec.Gather
	flush         *sched.Trigger
	receivedBytes int64
	silentTime    time.Duration // since receivedBytes last changed
}

func newEndpoint(loop sched.Queue, conn network.Conn) *endpoint {
	e := &endpoint{conn: conn}
	e.flush = sched.NewTrigger(loop, e.sendFrame)
	return e
}

func (e *endpoint) sendMessage(m message) {
	if m.appendTo(&e.frame); e.frame.Len() >= targetFrameBytes {
		e.sendFrame()
	} else {
		e.flush.Schedule()
	}
}

func (e *endpoint) sendFrame() { e.conn.Send(e.frame.TakeBuffers()...) }

// exchangeHeartbeats counts one tick. It sends a frame, which may be empty, and fails if
// the other end has stopped doing so.
func (e *endpoint) exchangeHeartbeats() error {
	e.silentTime += tickInterval
	if receivedBytes := e.conn.GetReceivedBytes(); receivedBytes != e.receivedBytes {
		e.receivedBytes, e.silentTime = receivedBytes, 0
	}
	if e.silentTime >= silenceTimeout {
		return errSilent
	}
	e.sendFrame()
	return nil
}

func (e *endpoint) closeConnection() {
	e.flush.Stop()
	e.conn.Close()
}
