package kafka

import (
	"context"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// clientIdleTime is how long after its last request a client counts as moved. It
	// exceeds the 500 ms for which clients long-poll by default.
	clientIdleTime = 750 * time.Millisecond
	// maxRefreshInterval covers the metadata timer of kafka-go. By default other clients
	// refresh every 5 minutes, so a longer wait would move few of them.
	maxRefreshInterval    = 6250 * time.Millisecond
	migrationPollInterval = 20 * time.Millisecond

	// maxDismissalTime bounds the wait for a pause between the requests of a producer.
	maxDismissalTime = 500 * time.Millisecond
	// A pause must follow a response, because kafka-python discards one that it reads together
	// with the end of the connection. It shrinks for a client that leaves no pause so long.
	maxResponseReadTime = 50 * time.Millisecond
	minResponseReadTime = 3 * time.Millisecond
	// maxRequestWait is how long a dismissal waits for the next request of a recently active
	// client. A client that sends periodically is least likely to send right after a response.
	maxRequestWait        = 100 * time.Millisecond
	dismissalPollInterval = time.Millisecond
)

// MaxMigrationTime is the longest time that MigrateClients needs.
const MaxMigrationTime = 2*maxRefreshInterval + maxDismissalTime

// MigrateClients precedes Shutdown on a node that has handed over its leadership. It serves
// until the clients that move by themselves have done so. It then closes the listeners and
// disconnects the others, which makes them refresh their metadata. It returns by the end of ctx.
func (s *Server) MigrateClients(ctx context.Context) {
	s.runOnLoop(func() {
		s.hasReleasedBrokerID = s.config.Cluster.IsRetired()
		for c := range s.connections {
			// A librdkafka admin client would fail its next topic change; see mustRedirectTopicChanges.
			if s.hasReleasedBrokerID && c.handover.isLibrdkafka && c.handover.changesTopics.Load() {
				c.stopReading()
			}
		}
	})
	s.awaitMigration(ctx, func(c *connection) bool { return !c.handover.movesOnlyByDisconnect() })
	// A refresh of kafka-go fails if the node that it last asked has restarted since.
	s.awaitMigration(ctx, func(c *connection) bool { return c.handover.refreshesPeriodically })
	s.stopListening() // kafkajs refreshes its metadata only if it cannot reconnect

	dismissalContext, cancel := context.WithTimeout(ctx, maxDismissalTime)
	defer cancel()
	var dismissals sync.WaitGroup
	s.runOnLoop(func() {
		for c := range s.connections {
			if c.handover.forwardsProposals {
				dismissals.Add(1)
				s.config.Loop.Go(func(waiter *eventloop.Coroutine) {
					defer dismissals.Done()
					c.dismissProducer(dismissalContext, waiter)
				})
			} else {
				c.writer.Wake() // see fetch.isDismissed
			}
		}
	})
	dismissals.Wait()
	if s.GetStats().ConnectionCount > 0 {
		wakeup.Sleep(dismissalContext, maxRequestWait)
	}
}

// awaitMigration waits at most maxRefreshInterval for the selected connections to become idle or close.
func (s *Server) awaitMigration(ctx context.Context, isSelected func(*connection) bool) {
	deadline := time.Now().Add(maxRefreshInterval)
	if exitDeadline, hasDeadline := ctx.Deadline(); hasDeadline {
		deadline = sched.GetEarlier(deadline, exitDeadline.Add(-maxDismissalTime))
	}
	for now := time.Now(); now.Before(deadline); now = time.Now() {
		isAnyActive := false
		s.runOnLoop(func() {
			for c := range s.connections {
				isAnyActive = isAnyActive || isSelected(c) && c.handover.exitUnixNanos.Load() > now.UnixNano()
			}
		})
		if !isAnyActive || !wakeup.Sleep(ctx, migrationPollInterval) {
			return
		}
	}
}

// isDeparting reports whether a node is stopping, draining, being removed or retired.
func (s *Server) isDeparting(nodeID identity.NodeID) bool {
	node, exists := s.config.Cluster.GetView().GetNode(nodeID)
	return !exists || node.State != metadata.NodeActive || s.config.Cluster.IsDeparting(nodeID)
}

// delayExit makes MigrateClients wait for duration, within its limits, unless the connection closes.
func (c *connection) delayExit(duration time.Duration) { c.delayExitUntil(time.Now().Add(duration)) }

func (c *connection) delayExitUntil(exitTime time.Time) {
	if unixNanos := exitTime.UnixNano(); unixNanos > c.handover.exitUnixNanos.Load() {
		c.handover.exitUnixNanos.Store(unixNanos)
	}
}

// dismissProducer closes the connection while it has no request, because kafka-python fails
// the requests that a close leaves unanswered. No server can exclude that a request crosses the close.
func (c *connection) dismissProducer(ctx context.Context, waiter *eventloop.Coroutine) {
	startTime := time.Now()
	closeTime, lastExitUnixNanos := startTime.Add(maxRequestWait), c.handover.exitUnixNanos.Load()
	if lastExitUnixNanos < time.Now().UnixNano() {
		closeTime = time.Now()
	}
	for ctx.Err() == nil {
		if exitUnixNanos := c.handover.exitUnixNanos.Load(); c.pipeline.callCount > 0 || exitUnixNanos != lastExitUnixNanos {
			remaining := maxDismissalTime - time.Since(startTime)
			pause := max(minResponseReadTime, remaining/(maxDismissalTime/maxResponseReadTime))
			closeTime, lastExitUnixNanos = time.Now().Add(pause), exitUnixNanos
		}
		isOverdue := c.handover.mayOmitRetry && time.Since(startTime) > maxDismissalTime-maxRequestWait
		if isOverdue || !time.Now().Before(closeTime) {
			c.closeProducer()
			return
		}
		waiter.SuspendUntil(time.Now().Add(dismissalPollInterval))
	}
}

// closeProducer chooses the close by which a request that crosses it does the least harm.
func (c *connection) closeProducer() {
	switch h := &c.handover; {
	case h.expectsNoResponse:
		// The client may never read. Its next write fails after a reset, but is silently
		// lost after an orderly close.
		c.close()
	case h.mayOmitRetry:
		// The request is still appended, because a duplicate is better than a loss.
		h.isDismissed = true
		c.selectCloseMode(errDismissed)
	default:
		// The request is not read, so its retry is no duplicate.
		h.isDismissed = true
		c.stopReading()
	}
}

// isOutputClosed reports whether closeProducer has left only the input open.
func (h *handover) isOutputClosed() bool { return h.isDismissed && h.mayOmitRetry }
