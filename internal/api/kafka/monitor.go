package kafka

import (
	"context"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

const (
	monitorInterval = wire.TickInterval
	// maxChecksPerBatch bounds the time for which the monitors of all shards together occupy a loop.
	maxChecksPerBatch = 256
	// contendedStallTimeout replaces a longer Config.StallTimeout while other
	// connections wait for the memory that a stalled client may hold.
	contendedStallTimeout = time.Second
)

// monitorConnections runs on the core loop, and wakes only the shards that have connections.
func (s *Server) monitorConnections(monitor *eventloop.Coroutine) {
	defer s.monitorGroup.Done()
	context.AfterFunc(s.closeContext, monitor.Wake)
	shardMonitors := make([]*eventloop.Coroutine, len(s.shards))
	s.monitorGroup.Add(len(s.shards))
	for index, monitored := range s.shards {
		shardMonitors[index] = monitored.Go(func(shardMonitor *eventloop.Coroutine) { s.monitorShard(monitored, shardMonitor) })
	}
	var resumedAt time.Time
	for previousTick := time.Now(); s.closeContext.Err() == nil; {
		now := time.Now()
		monitor.SuspendUntil(now.Add(sched.GetAlignedDelay(now, monitorInterval)))
		// The connections that arrived during a pause of the process start shortly after it.
		if now = time.Now(); now.Sub(previousTick) > maxUnobservedTime {
			resumedAt = now
		} else if now.Sub(resumedAt) > maxUnobservedTime {
			s.acceptQueueEmptyAt.Store(new(now))
		}
		previousTick = now
		s.unusableBrokers.updateOmission(s.config.ListNodesThatLoseResponses(), now)
		s.observeOmissions()
		for index, monitored := range s.shards {
			if monitored.connectionCount.Load() > 0 {
				shardMonitors[index].Wake()
			}
		}
	}
	for _, shardMonitor := range shardMonitors {
		shardMonitor.Wake()
	}
}

// monitorShard counts one tick for each connection whenever it is woken.
func (s *Server) monitorShard(monitored *shard, monitor *eventloop.Coroutine) {
	defer s.monitorGroup.Done()
	for s.closeContext.Err() == nil {
		monitor.Suspend()
		checkedCount, checksPerTask, now := 0, max(maxChecksPerBatch/len(s.shards), 1), time.Now()
		monitored.checks.runTick(now, func(c *connection) {
			c.abandonment.observeSocket(c.input.IsAwaitingInput() || c.isThrottledWhileIdle(), now)
			c.enforceTimeouts()
		}, func() {
			if checkedCount++; checkedCount%checksPerTask == 0 {
				monitor.Yield()
				now = time.Now()
			}
		})
		monitored.deliveries.takeSample(monitored.checks.active, now)
	}
}

// enforceTimeouts closes a stalled, idle or revoked connection, and wakes a long poll that must end early.
func (c *connection) enforceTimeouts() {
	s := c.server
	readTimeout := s.getStallTimeout(s.receiveMemory.HasWaiters())
	writeTimeout := s.getStallTimeout(s.pendingMemory.HasWaiters() || s.responseMemory.HasWaiters())
	switch {
	case c.closeContext.Err() != nil:
	case c.input.IsStalled(readTimeout) || c.output.IsStalled(writeTimeout):
		s.counters.stalledConnectionCount.Add(1)
		s.config.Logger.Warn("closing a stalled Kafka connection", "client_address", c.socket.RemoteAddr().String())
		c.close()
	case c.login.isRevoked():
		c.close()
	case c.pipeline.callCount == 0 && c.input.AdvanceIdleTime() >= s.config.IdleTimeout:
		c.stopReading()
	case c.mustEndLongPoll():
		c.writer.Wake()
	}
}

func (s *Server) getStallTimeout(isContended bool) time.Duration {
	if isContended {
		return min(s.config.StallTimeout, contendedStallTimeout)
	}
	return s.config.StallTimeout
}
