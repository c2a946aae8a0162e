package kafka

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

const (
	monitorInterval = 200 * time.Millisecond
	// maxChecksPerTask bounds the time for which the monitor occupies the loop.
	maxChecksPerTask = 256
	// progressBytes is how much a client must transfer to restart its stall timeout.
	// A threshold of one byte would let a slow client hold memory indefinitely.
	progressBytes = 256 << 10
	// contendedStallTimeout replaces a longer Config.StallTimeout while other
	// connections wait for the memory that a stalled client may hold.
	contendedStallTimeout = time.Second
)

// stopwatch measures a wait in runs of the monitor. Unlike a socket deadline it
// costs one store per use, its limit can change during the wait, and it does not
// advance while the process is paused. It is safe for concurrent use.
type stopwatch struct {
	// tickCount is 0 while stopped, and otherwise 1 more than the ticks since restart.
	tickCount atomic.Int32
}

func (w *stopwatch) restart() { w.tickCount.Store(1) }
func (w *stopwatch) stop()    { w.tickCount.Store(0) }

func (w *stopwatch) isRunning() bool { return w.tickCount.Load() > 0 }

// advance counts one tick and returns a lower bound of the time since restart.
func (w *stopwatch) advance() time.Duration {
	tickCount := w.tickCount.Load()
	if tickCount == 0 || !w.tickCount.CompareAndSwap(tickCount, tickCount+1) {
		return 0
	}
	return time.Duration(tickCount-1) * monitorInterval
}

// getElapsedTime returns the last result of advance, or 0 if there was none since restart.
func (w *stopwatch) getElapsedTime() time.Duration {
	return time.Duration(max(w.tickCount.Load()-2, 0)) * monitorInterval
}

func (s *Server) monitorConnections(monitor *eventloop.Coroutine) {
	defer s.monitorGroup.Done()
	context.AfterFunc(s.closeContext, monitor.Wake)
	var resumedAt time.Time
	for previousTick := time.Now(); s.closeContext.Err() == nil; {
		now := time.Now()
		monitor.SuspendUntil(now.Add(sched.GetAlignedDelay(now, monitorInterval)))
		// The connections that arrived during a pause of the process start shortly after it.
		if now = time.Now(); now.Sub(previousTick) > maxUnobservedTime {
			resumedAt = now
		} else if now.Sub(resumedAt) > maxUnobservedTime {
			s.acceptQueueEmptyAt = now
		}
		previousTick = now
		s.observeOmissions()
		checkedCount := 0
		for c := range s.connections {
			c.observeSocket()
			c.enforceTimeouts()
			if checkedCount++; checkedCount%maxChecksPerTask == 0 {
				monitor.Yield()
			}
		}
	}
}

// enforceTimeouts closes a stalled, idle or revoked connection, and wakes a long poll that must end early.
func (c *connection) enforceTimeouts() {
	s := c.server
	readTimeout := s.getStallTimeout(s.receiveMemory.hasWaiters())
	writeTimeout := s.getStallTimeout(s.pendingMemory.hasWaiters() || s.responseMemory.hasWaiters())
	switch {
	case c.closeContext.Err() != nil:
	case c.isInputStalled(readTimeout) || c.isOutputStalled(writeTimeout):
		s.counters.stalledConnectionCount.Add(1)
		s.config.Logger.Warn("closing a stalled Kafka connection", "client_address", c.socket.RemoteAddr().String())
		c.close()
	case c.isRevoked():
		c.close()
	case c.pipeline.callCount == 0 && c.idleTime.advance() >= s.config.IdleTimeout:
		c.stopReading()
	case c.mustEndLongPoll():
		c.writer.Wake()
	}
}

func (c *connection) isInputStalled(timeout time.Duration) bool {
	return c.readStall.advance() >= timeout || c.queueStall.advance() >= timeout && c.getReceivedBytes() < c.awaitedPosition.Load()
}

// isOutputStalled counts acknowledged bytes, because the kernel resumes a writer only when a third
// of a send buffer of megabytes is free.
func (c *connection) isOutputStalled(timeout time.Duration) bool {
	tickCount := c.output.stall.tickCount.Load()
	if tickCount == 0 {
		return false
	}
	if deliveredBytes := c.tcp.GetDeliveredBytes(); deliveredBytes-c.deliveredBytes >= progressBytes {
		c.deliveredBytes = deliveredBytes
		c.output.stall.tickCount.CompareAndSwap(tickCount, 1) // a restart, unless the writer has stopped it
	}
	return c.output.stall.advance() >= timeout
}

func (s *Server) getStallTimeout(isContended bool) time.Duration {
	if isContended {
		return min(s.config.StallTimeout, contendedStallTimeout)
	}
	return s.config.StallTimeout
}
