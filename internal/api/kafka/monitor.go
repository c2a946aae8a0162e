package kafka

import (
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	monitorInterval = 200 * time.Millisecond
	// progressBytes is how much a client must transfer to restart its stall timeout.
	// A threshold of one byte would let a slow client hold memory indefinitely.
	progressBytes = 256 << 10
	// contendedStallTimeout replaces a longer Config.StallTimeout while other
	// connections wait for the memory that a stalled client may hold.
	contendedStallTimeout = time.Second
)

// stopwatch measures a wait in runs of the monitor. Unlike a socket deadline it
// costs one store per use, its limit can change during the wait, and it does not
// advance while the process is paused.
type stopwatch struct {
	// tickCount is 0 while stopped, and otherwise 1 more than the ticks since restart.
	tickCount atomic.Int32
}

func (w *stopwatch) restart() { w.tickCount.Store(1) }
func (w *stopwatch) stop()    { w.tickCount.Store(0) }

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

// getIdleTime returns the time since the last request, or 0 while one is unanswered.
func (c *connection) getIdleTime() time.Duration {
	if callCount, _ := c.pipeline.getSize(); callCount > 0 {
		return 0
	}
	return c.idleTime.getElapsedTime()
}

func (s *Server) monitorConnections() {
	for wakeup.WaitForTick(s.closeContext, monitorInterval) {
		s.enforceTimeouts()
	}
}

// enforceTimeouts closes stalled, idle and revoked connections, and wakes the long
// polls that must end early.
func (s *Server) enforceTimeouts() {
	readTimeout := s.getStallTimeout(s.receiveMemory.hasWaiters())
	writeTimeout := s.getStallTimeout(s.pendingMemory.hasWaiters() || s.responseMemory.hasWaiters())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		switch {
		case c.closeContext.Err() != nil:
		case c.readStall.advance() >= readTimeout || c.output.stall.advance() >= writeTimeout:
			s.counters.stalledConnectionCount.Add(1)
			s.config.Logger.Warn("closing a stalled Kafka connection", "client_address", c.socket.RemoteAddr().String())
			c.close()
		case c.idleTime.advance() >= s.config.IdleTimeout || c.isRevoked():
			c.stopReading()
		case c.mustEndLongPoll():
			c.longPollSignal.Notify()
		}
	}
}

func (s *Server) getStallTimeout(isContended bool) time.Duration {
	if isContended {
		return min(s.config.StallTimeout, contendedStallTimeout)
	}
	return s.config.StallTimeout
}
