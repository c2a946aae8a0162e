package node

import (
	"context"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// minDepartureTime lets other nodes learn the new leaders before this one exits. A proposal
// that they forward to a node as it exits has an unknown outcome.
const minDepartureTime = 250 * time.Millisecond

// awaitExit returns when the node should close its listeners.
func (n *node) awaitExit(ctx context.Context) error {
	select {
	case err := <-n.failures:
		return err
	case <-n.retired:
		n.config.Logger.Info("this node was removed from the cluster or replaced, and exits when client traffic stops; "+
			"to join again, start it with an empty data directory",
			"node_id", n.core.Agent.GetNodeID(), "data_directory", n.config.DataDirectory)
		// A script stops the node right after its removal, when its clients may not have moved yet.
		graceCtx, cancel := newGraceContext(ctx, n.config.RemovalGrace, n.config.ShutdownTimeout)
		defer cancel()
		n.loop.Post(n.core.Agent.AnnounceDeparture)
		n.migrateClients(graceCtx)
	case <-ctx.Done():
		n.config.Logger.Info("handing over leadership before exit")
		shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), n.config.ShutdownTimeout)
		defer cancel()
		n.loop.Post(n.core.Agent.AnnounceDeparture)
		n.handOverLeadership(shutdownCtx)
		n.loop.Post(func() { n.core.Host.NotifyNoPeerRemains(cancel) })
		n.migrateClients(shutdownCtx)
	}
	return nil
}

// newGraceContext returns a context that ends after removalGrace, or shutdownTimeout after ctx.
func newGraceContext(ctx context.Context, removalGrace, shutdownTimeout time.Duration) (context.Context, context.CancelFunc) {
	graceCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), removalGrace)
	context.AfterFunc(ctx, func() {
		wakeup.Sleep(graceCtx, shutdownTimeout)
		cancel()
	})
	return graceCtx, cancel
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

// migrateClients serves the clients of the node until they have moved.
func (n *node) migrateClients(ctx context.Context) {
	select {
	case <-time.After(minDepartureTime):
	case <-ctx.Done():
	}
	n.kafka.MigrateClients(ctx)
}
