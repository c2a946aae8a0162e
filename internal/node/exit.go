package node

import (
	"context"
	"time"
)

// clientIdleTime is how long a departing node must go without a Produce or Fetch
// request before it concludes that its clients have moved. It exceeds the 500 ms
// for which clients long-poll by default.
const clientIdleTime = 750 * time.Millisecond

// awaitExit returns when the node should close its listeners.
func (n *node) awaitExit(ctx context.Context) error {
	select {
	case err := <-n.failures:
		return err
	case <-n.retired:
		n.config.Logger.Info("this node was removed from the cluster or replaced, and exits when client traffic stops; "+
			"to join again, start it with an empty data directory",
			"node_id", n.core.Agent.GetNodeID(), "data_directory", n.config.DataDirectory)
		graceCtx, cancel := context.WithTimeout(ctx, n.config.RemovalGrace)
		defer cancel()
		n.awaitIdleClients(graceCtx)
	case <-ctx.Done():
		n.config.Logger.Info("handing over leadership before exit")
		shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), n.config.ShutdownTimeout)
		defer cancel()
		n.handOverLeadership(shutdownCtx)
		n.awaitIdleClients(shutdownCtx)
	}
	return nil
}

func (n *node) handOverLeadership(ctx context.Context) {
	finished := make(chan struct{})
	n.loop.Post(func() { n.core.Host.HandOverLeadership(func() { close(finished) }) })
	select {
	case <-finished:
	case <-ctx.Done():
		n.config.Logger.Warn("leader handover did not finish", "shutdown_timeout", n.config.ShutdownTimeout)
	}
}

// awaitIdleClients keeps the node up while it still redirects clients to the new
// leaders, because a closed connection would cost each of them a backoff.
func (n *node) awaitIdleClients(ctx context.Context) {
	for {
		remaining := time.Until(n.kafka.GetLastRequestTime().Add(clientIdleTime))
		if remaining <= 0 {
			return
		}
		select {
		case <-time.After(remaining):
		case <-ctx.Done():
			return
		}
	}
}
