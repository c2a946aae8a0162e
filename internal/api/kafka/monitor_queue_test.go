package kafka

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestMonitorSkipsIdleConnectionsUntilARequestOrTheirTimeout(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{IdleTimeout: 3 * time.Second})
	clients := make([]*rawClient, (minSuspendingCount+1)*len(h.server.shards))
	for index := range clients {
		clients[index] = h.connect()
	}
	countSuspended := func() int {
		var count atomic.Int64
		h.server.shards.visitConnections(func(c *connection) {
			if _, isActive := c.shard.checks.active[c]; !isActive {
				count.Add(1)
			}
		})
		return int(count.Load())
	}
	require.Eventually(t, func() bool { return countSuspended() == len(clients) }, time.Minute, 10*time.Millisecond)
	clients[0].callAPI(kmsg.NewPtrApiVersionsRequest())
	require.Equal(t, len(clients)-1, countSuspended())
	for _, client := range clients {
		client.requireClosed()
	}
}
