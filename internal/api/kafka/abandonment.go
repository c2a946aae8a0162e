package kafka

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// This file decides whether a change may still take effect. Its client must not have continued
// through another node, or the change could undo a later one.
//
// A client's FIN follows its unsent requests, so a full receive buffer hides it. The close
// becomes visible a round trip after the server has read all input or has written a byte.
const (
	// maxUnobservedTime is how long a close may be hidden. With monitorInterval it makes one second.
	maxUnobservedTime = 800 * time.Millisecond
)

var errAbandoned = fmt.Errorf("the client may have abandoned the connection: %w", errcode.ErrUnavailable)

// abandonment is the evidence that a client has left a connection whose socket seems open. Its
// methods are safe for concurrent use.
type abandonment struct {
	tcp *eventloop.Socket
	// The writer's current request begins at servedPosition in the TCP stream, and makes no change if
	// that is below suspectedEndPosition.
	servedPosition, suspectedEndPosition atomic.Int64
	// hasLostCoordinator refuses the changes of consumers. It is never cleared, because they send
	// without reading, so no request shows which responses they had processed. Only the writer uses it.
	hasLostCoordinator bool

	// mutex guards the remaining fields, and the stores to suspectedEndPosition.
	mutex sync.Mutex
	// observedAt is the last time at which a close was not hidden, and readBytes and
	// writtenBytes are the totals of the socket at that time.
	observedAt              time.Time
	readBytes, writtenBytes int64
}

func (a *abandonment) isSuspected() bool {
	return a.servedPosition.Load() < a.suspectedEndPosition.Load()
}

// suspectQueuedRequests refuses the changes whose requests may have been sent by now. hasQueuedInput
// means that the server has begun to read a request behind the current one.
func (a *abandonment) suspectQueuedRequests(hasQueuedInput bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch receivedBytes := a.tcp.GetReceivedBytes(); {
	case receivedBytes-a.tcp.GetReadBytes() >= wire.MinFullBufferBytes: // the queue may continue in the client's send buffer
		a.suspectedEndPosition.Store(math.MaxInt64)
	case hasQueuedInput:
		a.suspectedEndPosition.Store(max(receivedBytes, a.suspectedEndPosition.Load()))
	}
}

func (a *abandonment) detectHiddenClose(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now.Sub(a.observedAt) > maxUnobservedTime && a.tcp.GetReceivedBytes()-a.readBytes >= wire.MinFullBufferBytes {
		a.suspectedEndPosition.Store(math.MaxInt64)
	}
}

// observeSocket runs at each tick of the monitor. Unlike a count of ticks, it includes pauses of the process.
func (a *abandonment) observeSocket(isReading bool, now time.Time) {
	a.detectHiddenClose(now)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if writtenBytes := a.tcp.GetWrittenBytes(); isReading || writtenBytes > a.writtenBytes {
		a.observedAt, a.readBytes, a.writtenBytes = now, a.tcp.GetReadBytes(), writtenBytes
	}
}

// extendObservation records that the reader has awaited input from the last observeSocket until endTime.
func (a *abandonment) extendObservation(endTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if endTime.After(a.observedAt) {
		a.observedAt = endTime
	}
}

// isAbandoned is the check that every change other than an append passes last: after its names are
// resolved and its ticket is reserved. It is safe for concurrent use.
func (c *connection) isAbandoned() bool {
	c.abandonment.detectHiddenClose(time.Now())
	return c.disconnectIfSuspected() || c.isClosed() || c.login.isRevoked()
}

// isClosed reports whether either end has visibly closed the socket. It is safe for concurrent use.
func (c *connection) isClosed() bool { return tlsconn.IsClosed(c.socket) }

// getReceivedBytes returns the size of the TCP stream that has reached this host. It is safe for concurrent use.
func (c *connection) getReceivedBytes() int64 { return c.abandonment.tcp.GetReceivedBytes() }

// abandonQueuedChanges precedes a response after which clients may continue through another node, but keep
// the connection open. Later requests are served, because admin clients retry neither a refusal nor a
// disconnect. It runs on the strand.
func (c *connection) abandonQueuedChanges() {
	c.abandonment.suspectQueuedRequests(c.pipeline.callCount > 1 || !c.input.IsAwaitingFrame())
}

// isConsumerAPI reports whether consumers send key to their coordinator. They retry NOT_COORDINATOR.
func isConsumerAPI(key kmsg.Key) bool {
	return slices.Contains([]kmsg.Key{kmsg.OffsetCommit, kmsg.OffsetFetch, kmsg.JoinGroup, kmsg.SyncGroup, kmsg.Heartbeat, kmsg.LeaveGroup, kmsg.ConsumerGroupHeartbeat}, key)
}

// disconnectIfSuspected reports whether changes are refused. It then ends the connection after the
// requests that have started, so that a client that still waits retries on a new one.
func (c *connection) disconnectIfSuspected() bool {
	isSuspected := c.abandonment.isSuspected()
	if isSuspected {
		c.stopReading()
	}
	return isSuspected
}

// checkPrincipal precedes the start and the execution of each request.
func (c *connection) checkPrincipal() error {
	if c.login.isRevoked() {
		return errRevoked
	}
	return nil
}
