package kafka

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// connection is one client's socket.
type connection struct {
	server         *Server
	shard          *shard
	socket         net.Conn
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

	order        produceOrder
	handover     handover.State
	abandonment  abandonment
	transactions transaction.Session
	throttle     throttle
	silenceTimer *time.Timer // belongs to the writer; see disconnectAfterSilence
	// suspendedTickNumber belongs to the monitorQueue. It is 0 unless the connection is suspended.
	suspendedTickNumber int64
	// hasClientFinished is set when the reader has reached the end of the input, which cancels the admin requests that wait.
	hasClientFinished bool

	// Only the reader uses these fields.
	input       *wire.Reader
	refreshedAt time.Time // by requestMetadataRefresh
	hasLossRisk bool      // reportLossRisk has counted the connection
	workBytes   int       // since the last yield

	// Only the writer uses these fields.
	output           *wire.Writer
	traces           responseTraces
	previousFetch    fetchSummary
	fetchSession     *fetchSession // or nil
	backlog          backlogPacer
	refusals         refusalTracker
	zoneRedirections handover.ZoneRedirections
	hasWriterEnded   bool
	// lastResponseTime is when the writer last finished its ready calls.
	lastResponseTime time.Time
}

func newConnection(server *Server, owner *shard, socket net.Conn) *connection {
	c := &connection{
		server:      server,
		shard:       owner,
		socket:      socket,
		backlog:     backlogPacer{producedBytes: server.counters.producedBytes.Load(), sampledAt: time.Now()},
		order:       produceOrder{lastBatches: lastBatches{}},
		abandonment: abandonment{tcp: eventloop.FindSocket(socket), observedAt: *server.acceptQueueEmptyAt.Load()},
		input:       wire.NewReader(socket, server.receiveMemory),
		traces:      responseTraces{recorder: owner.getRecorder()},
	}
	c.output = wire.NewWriter(socket, c.traces.recordUnsent)
	c.closeContext, c.close = context.WithCancel(server.closeContext)
	if c.login = newLogin(&server.config, socket); server.config.Authenticator != nil {
		c.closeContext = wire.WithUser(c.closeContext, &c.login)
	}
	c.readContext, c.stopReading = context.WithCancel(c.closeContext)
	return c
}

// start runs on the strand.
func (c *connection) start() {
	c.shard.connections[c], c.shard.checks.active[c] = struct{}{}, struct{}{}
	c.reader, c.writer = c.shard.Go(c.runReader), c.shard.Go(c.runWriter)
	c.pipeline = pipeline{wakeReader: c.reader.Wake, wakeWriter: c.writer.Wake}
	if eventloop.Bind(c.socket, c.reader, c.writer) != nil { // for example, the listener has evicted it
		c.close()
	}
	context.AfterFunc(c.closeContext, func() { c.socket.Close() }) // wakes both coroutines
	context.AfterFunc(c.readContext, func() { c.shard.Post(c.interruptWaits) })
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
	c.hasClientFinished = errors.Is(err, io.EOF)
	c.stopReading()
	c.pipeline.close()
	for !c.hasWriterEnded {
		c.reader.Suspend()
	}
	if isOrderly := c.selectCloseMode(err); !errors.Is(err, errNotMember) {
		c.awaitClientClose(isOrderly)
	}
}

func (c *connection) runWriter(*eventloop.Coroutine) {
	if err := c.writeResponses(); err != nil {
		c.server.config.Logger.Debug("closing a Kafka connection", "error", err)
		c.selectCloseMode(err)
		c.close()
		c.discardCalls()
	}
	c.closeFetchSession()
	c.hasWriterEnded = true
	c.reader.Wake()
}

// reportClientFault counts and logs cause, which ended the input, if the client is at fault.
func (c *connection) reportClientFault(cause error) {
	switch {
	case errors.Is(cause, wire.ErrMalformed):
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
	hasResponded := false
	for c.closeContext.Err() == nil {
		switch ready, isFinished := c.pipeline.getFirstReady(); {
		case ready != nil:
			if err := c.checkPrincipal(); err != nil {
				return err
			}
			c.abandonment.servedPosition.Store(ready.startPosition)
			ready.trace.EndStage(stage.Pipeline)
			if err := ready.respond(); err != nil {
				return errors.Join(err, c.output.Flush())
			}
			if ready.trace.IsSelected() {
				c.traces.finishTrace(&ready.trace, c.login.GetUserName(), c.output.HasBufferedOutput())
			}
			c.pipeline.removeFirst()
			hasResponded = true
		case c.output.HasBufferedOutput():
			if err := c.output.Flush(); err != nil {
				return err
			}
		case hasResponded:
			c.lastResponseTime, hasResponded = time.Now(), false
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

// runOnStrand returns after task has run. The caller must not be on a loop.
func (c *connection) runOnStrand(task func()) {
	finished := make(chan struct{})
	c.shard.Post(func() {
		defer close(finished)
		task()
	})
	<-finished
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
	return callCount == maxPipelinedRequestCount || (callCount > 1 && c.server.pendingMemory.HasWaiters())
}
