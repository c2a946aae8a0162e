package kafka

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// connection is one client's socket.
type connection struct {
	server         *Server
	socket         net.Conn
	tcp            *eventloop.Socket // within socket
	reader, writer *eventloop.Coroutine
	pipeline       pipeline
	login          login

	// readContext ends when no further request will be read: the client has closed
	// its side or violated the protocol, or the server is shutting down. Optional
	// waits, such as long polls, end with it. It is a child of closeContext, whose end
	// abandons the unanswered requests.
	readContext  context.Context
	stopReading  context.CancelFunc
	closeContext context.Context
	close        context.CancelFunc

	readStall      stopwatch
	idleTime       stopwatch
	lastBatches    lastBatches
	handover       handover.State
	abandonment    abandonment
	hasWriterEnded bool

	// queueStall runs while the reader waits for memory. The input must reach awaitedPosition meanwhile.
	queueStall      stopwatch
	awaitedPosition atomic.Int64
	// deliveredBytes is the acknowledged output at the monitor's last restart of output.stall.
	deliveredBytes int64

	// Only the reader uses these fields.
	input            *bufio.Reader
	hasReceivedInput bool
	isEstablished    bool // the client has sent a request beyond ApiVersions and its login
	workBytes        int  // since the last yield

	// Only the writer uses output, previousFetch, backlog and refusals.
	output        responseWriter
	previousFetch fetchSummary
	backlog       backlogPacer
	refusals      refusalTracker

	// successorRefusals has the groups whose last batch was refused for its predecessor. The loop owns it.
	successorRefusals refusalTracker
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{
		server:      server,
		socket:      socket,
		tcp:         eventloop.FindSocket(socket),
		backlog:     backlogPacer{producedBytes: server.counters.producedBytes.Load(), sampledAt: time.Now()},
		lastBatches: lastBatches{},
		input:       bufio.NewReaderSize(socket, readBufferBytes),
		output:      responseWriter{socket: socket, traces: responseTraces{recorder: server.recorder}},
	}
	c.closeContext, c.close = context.WithCancel(server.closeContext)
	if server.config.Authenticator == nil {
		c.login.principal = &anonymousPrincipal
	} else {
		c.closeContext = context.WithValue(c.closeContext, loginKey{}, &c.login)
	}
	c.readContext, c.stopReading = context.WithCancel(c.closeContext)
	return c
}

// start runs on the loop.
func (c *connection) start() {
	c.server.connections[c] = struct{}{}
	c.abandonment.observedAt = c.server.acceptQueueEmptyAt
	c.reader, c.writer = c.server.config.Loop.Go(c.runReader), c.server.config.Loop.Go(c.runWriter)
	c.pipeline = pipeline{wakeReader: c.reader.Wake, wakeWriter: c.writer.Wake}
	if eventloop.Bind(c.socket, c.reader, c.writer) != nil { // for example, the listener has evicted it
		c.close()
	}
	context.AfterFunc(c.closeContext, func() { c.socket.Close() }) // wakes both coroutines
	context.AfterFunc(c.readContext, func() { c.server.config.Loop.Post(c.interruptWaits) })
}

// interruptWaits makes both coroutines notice the end of readContext.
func (c *connection) interruptWaits() {
	if !c.pipeline.isClosed { // awaitClientClose sets a later deadline
		_ = c.socket.SetReadDeadline(time.Now()) // fails only if the socket is closed
	}
	c.writer.Wake()
}

// runReader returns when the writer has ended too, and the connection holds no memory.
func (c *connection) runReader(*eventloop.Coroutine) {
	defer c.server.removeConnection(c)
	defer c.close()
	defer c.socket.Close()
	cancelStop := context.AfterFunc(c.server.acceptContext, c.stopReading)
	defer cancelStop()

	err := c.readRequests()
	c.reportClientFault(err)
	c.stopReading()
	c.pipeline.close()
	for !c.hasWriterEnded {
		c.reader.Suspend()
	}
	c.selectCloseMode(err)
	if !errors.Is(err, errNotMember) {
		c.awaitClientClose()
	}
}

func (c *connection) runWriter(*eventloop.Coroutine) {
	if err := c.writeResponses(); err != nil {
		c.server.config.Logger.Debug("closing a Kafka connection", "error", err)
		c.selectCloseMode(err)
		c.close()
		c.discardCalls()
	}
	c.hasWriterEnded = true
	c.reader.Wake()
}

// reportClientFault counts and logs cause, which ended the input, if the client is at fault.
func (c *connection) reportClientFault(cause error) {
	switch {
	case errors.Is(cause, errMalformedRequest):
		c.server.counters.malformedRequestCount.Add(1)
	case errors.Is(cause, errAuthenticationFailed), errors.Is(cause, tlsconn.ErrPeerUsesPlaintext):
		c.server.counters.failedLoginCount.Add(1)
	default:
		return
	}
	c.server.config.Logger.Warn("closing a Kafka connection", "client_address", c.socket.RemoteAddr().String(), "error", cause)
}

// writeResponses answers calls in order until the pipeline is finished. Responses
// that are ready together share one write.
func (c *connection) writeResponses() error {
	for c.closeContext.Err() == nil {
		switch ready, isFinished := c.pipeline.getFirstReady(); {
		case ready != nil:
			if err := c.checkPrincipal(); err != nil {
				return err
			}
			c.abandonment.servedPosition.Store(ready.startPosition)
			ready.trace.EndStage(stage.Pipeline)
			if err := ready.respond(); err != nil {
				return errors.Join(err, c.output.flush())
			}
			c.output.finishTrace(&ready.trace, &c.login)
			c.pipeline.removeFirst()
		case len(c.output.buffered) > 0:
			if err := c.output.flush(); err != nil {
				return err
			}
		case isFinished:
			return nil
		default:
			c.writer.Suspend()
		}
	}
	return c.closeContext.Err()
}

// discardCalls releases the calls that the writer has not answered. It waits for their
// proposals, or a client could exceed the memory budget by reconnecting.
func (c *connection) discardCalls() {
	shutdownContext := c.server.closeContext
	cancelWake := context.AfterFunc(shutdownContext, c.writer.Wake)
	defer cancelWake()
	for {
		switch ready, isFinished := c.pipeline.getFirstReady(); {
		case isFinished:
			return
		case ready != nil, c.pipeline.callCount > 0 && shutdownContext.Err() != nil:
			c.pipeline.removeFirst()
		default:
			c.writer.Suspend()
		}
	}
}

// awaitCallback calls start, and suspends the writer until that calls done. It fails only if
// the connection closes. The writer must be on the loop.
func (c *connection) awaitCallback(start func(done func())) error {
	isDone := false
	start(c.newNotifier(&isDone))
	for !isDone && c.closeContext.Err() == nil {
		c.writer.Suspend()
	}
	return c.closeContext.Err()
}

// newNotifier returns a function for the loop that sets condition and wakes the writer.
func (c *connection) newNotifier(condition *bool) func() {
	return func() {
		*condition = true
		c.writer.Wake()
	}
}

// sleepUntil suspends the writer until deadline or the end of readContext.
func (c *connection) sleepUntil(deadline time.Time) {
	for c.readContext.Err() == nil && time.Until(deadline) > 0 {
		c.writer.SuspendUntil(deadline)
	}
}

// mustEndLongPoll reports whether a long poll would delay more than its own client:
// the requests behind it hold memory that others wait for, or they fill the
// pipeline, so that the reader cannot detect a disconnect.
func (c *connection) mustEndLongPoll() bool {
	callCount := c.pipeline.callCount
	return callCount == maxPipelinedRequestCount || (callCount > 1 && c.server.pendingMemory.hasWaiters())
}
