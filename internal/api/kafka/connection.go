package kafka

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/platform/tlsconn"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// connection is one client's socket.
type connection struct {
	server   *Server
	socket   net.Conn
	pipeline *pipeline
	login    login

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
	longPollSignal wakeup.Signal
	proposals      unansweredProposals
	handover       handover

	// Only the reader uses input, hasReceivedInput and isEstablished.
	input            *bufio.Reader
	hasReceivedInput bool
	isEstablished    bool // the client has sent a request beyond ApiVersions and its login

	// Only the writer uses output, previousFetch and backlog.
	output        responseWriter
	previousFetch fetchSummary
	backlog       backlogPacer
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{
		server:         server,
		socket:         socket,
		backlog:        backlogPacer{producedBytes: server.counters.producedBytes.Load(), sampledAt: time.Now()},
		pipeline:       newPipeline(),
		longPollSignal: wakeup.NewSignal(),
		input:          bufio.NewReaderSize(socket, readBufferBytes),
		output:         responseWriter{socket: socket},
	}
	if server.config.Authenticator == nil {
		c.login.principal.Store(&anonymousPrincipal)
	}
	c.closeContext, c.close = context.WithCancel(server.closeContext)
	c.readContext, c.stopReading = context.WithCancel(c.closeContext)
	return c
}

// serve runs the reader and the writer, and returns when both have ended and the
// connection holds no memory.
func (c *connection) serve() {
	defer c.close()
	defer c.socket.Close()
	cancelStop := context.AfterFunc(c.server.acceptContext, c.stopReading)
	defer cancelStop()
	context.AfterFunc(c.closeContext, func() { c.socket.Close() })

	var tasks sync.WaitGroup
	tasks.Add(1)
	context.AfterFunc(c.readContext, func() {
		defer tasks.Done()
		_ = c.socket.SetReadDeadline(time.Now()) // fails only if the socket is closed
	})
	tasks.Go(func() {
		if err := c.writeResponses(); err != nil {
			c.server.config.Logger.Debug("closing a Kafka connection", "error", err)
			c.selectCloseMode(err)
			c.close()
		}
	})

	err := c.readRequests()
	c.reportClientFault(err)
	c.stopReading()
	c.pipeline.close()
	tasks.Wait()
	c.discardCalls()
	c.selectCloseMode(err)
	if !errors.Is(err, errNotMember) {
		c.awaitClientClose()
	}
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
		ready, isFinished := c.pipeline.getFirstReady()
		if ready != nil {
			if err := ready.respond(); err != nil {
				return errors.Join(err, c.output.flush())
			}
			c.pipeline.removeFirst()
			continue
		}
		if err := c.output.flush(); err != nil || isFinished {
			return err
		}
		c.pipeline.writerSignal.Wait(c.closeContext)
	}
	return c.closeContext.Err()
}

// discardCalls releases the calls that the writer has not answered. It waits for their
// proposals, or a client could exceed the memory budget by reconnecting.
func (c *connection) discardCalls() {
	shutdownContext := c.server.closeContext
	for {
		switch ready, isFinished := c.pipeline.getFirstReady(); {
		case isFinished:
			return
		case ready != nil || shutdownContext.Err() != nil:
			c.pipeline.removeFirst()
		default:
			c.pipeline.writerSignal.Wait(shutdownContext)
		}
	}
}

// mustEndLongPoll reports whether a long poll would delay more than its own client:
// the requests behind it hold memory that others wait for, or they fill the
// pipeline, so that the reader cannot detect a disconnect.
func (c *connection) mustEndLongPoll() bool {
	callCount, _ := c.pipeline.getSize()
	return callCount == maxPipelinedRequestCount || (callCount > 1 && c.server.pendingMemory.hasWaiters())
}
