package kafka

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	migrationPollInterval = 20 * time.Millisecond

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
const MaxMigrationTime = 2*handover.MaxRefreshInterval + handover.MaxDismissalTime

// MigrateClients precedes Shutdown on a node that has handed over its leadership. It serves
// until the clients that move by themselves have done so. It then closes the listeners and
// disconnects the others, which makes them refresh their metadata. It returns by the end of ctx.
func (s *Server) MigrateClients(ctx context.Context) {
	if s.config.Cluster.IsRetired() {
		s.hasReleasedBrokerID.Store(true)
		s.shards.visitConnections(func(c *connection) {
			// A librdkafka admin client would fail its next topic change; see mustRedirectTopicChanges.
			if c.handover.HasStaleController() {
				c.stopReading()
			}
		})
	}
	s.awaitMigration(ctx, func(c *connection) bool { return !c.handover.MovesOnlyByDisconnect() }, s.departure.isRedirecting)
	// A refresh of kafka-go fails if the node that it last asked has restarted since.
	s.awaitMigration(ctx, func(c *connection) bool { return c.handover.Producer.RefreshesPeriodically() }, func(time.Time) bool { return false })
	s.stopListening() // kafkajs refreshes its metadata only if it cannot reconnect

	dismissalContext, cancel := context.WithTimeout(ctx, handover.MaxDismissalTime)
	defer cancel()
	var dismissals sync.WaitGroup
	var hasForwardedClient atomic.Bool
	s.shards.visitConnections(func(c *connection) {
		if c.throttle.isHolding {
			c.reader.Wake() // see holdRequest
		}
		if c.handover.Producer.IsForwarded() || c.handover.Poller.IsForwarded() {
			hasForwardedClient.Store(true)
		}
		if !c.handover.Producer.IsForwarded() {
			c.writer.Wake() // see fetch.isDismissed
			return
		}
		dismissals.Add(1)
		c.shard.Go(func(waiter *eventloop.Coroutine) {
			defer dismissals.Done()
			c.closeIdleProducerConnection(dismissalContext, waiter)
		})
	})
	dismissals.Wait()
	if hasForwardedClient.Load() && s.GetStats().ConnectionCount > 0 {
		wakeup.Sleep(dismissalContext, maxRequestWait)
	}
}

// awaitMigration waits at most handover.MaxRefreshInterval for the selected connections to become idle or close,
// and until no further client is expected.
func (s *Server) awaitMigration(ctx context.Context, isSelected func(*connection) bool, isExpected func(now time.Time) bool) {
	deadline := time.Now().Add(handover.MaxRefreshInterval)
	if exitDeadline, hasDeadline := ctx.Deadline(); hasDeadline {
		deadline = sched.GetEarlier(deadline, exitDeadline.Add(-handover.MaxDismissalTime))
	}
	for now := time.Now(); now.Before(deadline); now = time.Now() {
		var isAnyActive atomic.Bool
		s.shards.visitConnections(func(c *connection) {
			if isSelected(c) && c.handover.GetExitTime().After(now) {
				isAnyActive.Store(true)
			}
		})
		if !isAnyActive.Load() && !isExpected(now) || !wakeup.Sleep(ctx, migrationPollInterval) {
			return
		}
	}
}

// isDeparting reports whether a node is stopping, draining, being removed or retired.
func (s *Server) isDeparting(nodeID identity.NodeID) bool {
	return isDeparting(s.config.Cluster, nodeID)
}

func isDeparting(cluster Cluster, nodeID identity.NodeID) bool {
	node, exists := cluster.GetView().GetNode(nodeID)
	return !exists || node.State != metadata.NodeActive || cluster.IsDeparting(nodeID)
}

// closeIdleProducerConnection closes the connection while it has no request, because kafka-python fails
// the requests that a close leaves unanswered. No server can exclude that a request crosses the close.
func (c *connection) closeIdleProducerConnection(ctx context.Context, waiter *eventloop.Coroutine) {
	c.handover.Producer.AwaitPause()
	startTime := time.Now()
	closeTime, lastExitTime := startTime.Add(maxRequestWait), c.handover.GetExitTime()
	if lastExitTime.Before(time.Now()) {
		closeTime = time.Now()
	}
	for ctx.Err() == nil {
		if exitTime := c.handover.GetExitTime(); c.pipeline.callCount > 0 || !exitTime.Equal(lastExitTime) {
			remaining := handover.MaxDismissalTime - time.Since(startTime)
			pause := max(minResponseReadTime, remaining/(handover.MaxDismissalTime/maxResponseReadTime))
			closeTime, lastExitTime = time.Now().Add(pause), exitTime
		}
		isOverdue := c.handover.Producer.GetCloseMode() == handover.CloseOutput && time.Since(startTime) > handover.MaxDismissalTime-maxRequestWait
		if isOverdue || !time.Now().Before(closeTime) {
			c.closeProducerConnection()
			return
		}
		waiter.SuspendUntil(time.Now().Add(dismissalPollInterval))
	}
}

func (c *connection) closeProducerConnection() {
	switch c.handover.Producer.Dismiss() {
	case handover.CloseWithReset:
		c.close()
	case handover.CloseOutput:
		c.selectCloseMode(errDismissed)
	case handover.CloseInput:
		c.stopReading()
	}
}
