package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

// delayedReplicas reports that every chunk delays appends.
type delayedReplicas struct{ Replicas }

func (delayedReplicas) ObserveBulkTransfer() bool { return true }

// runRefill checks that the transfers which start begins reach the guaranteed rate, counted
// from the process start, although they delay the appends of every node.
func runRefill(t *testing.T, start func(c *testCluster)) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			node.config.Replicas = delayedReplicas{node.replicas}
		}
		c.useScaledReservedRate()
		startedAt := c.Now()
		start(c)
		c.waitUntil(2*testTimeout, func() bool { return len(c.receiver.transfers) == 0 })
		require.Greater(t, float64(c.getReceivedBytes())/c.Now().Sub(startedAt).Seconds(), promisedBytesPerSecond)
		require.Zero(t, c.receiver.stats.FailedRoundCount)
	})
}

// useScaledReservedRate removes the receiver's rate limit and gives it the policy of a refill.
func (c *testCluster) useScaledReservedRate() {
	c.receiver.config.MaxBytesPerSecond = defaultMaxBytesPerSecond
	c.receiver.config.ListPolicies = repeatPolicy(pacing.Policy{Priority: pacing.PriorityPlanned, ReservedFraction: 1.0 * testChunkBytes / maxChunkBytes})
}

func TestShortRefillKeepsTheGuaranteedRateAfterASlowJoin(t *testing.T) {
	runRefill(t, func(c *testCluster) {
		c.RunFor(2 * time.Second)
		c.addGroup(2, 1200*testChunkBytes).startTransfer()
	})
}

func TestRefillWithALargeHotGroupKeepsTheGuaranteedRate(t *testing.T) {
	runRefill(t, func(c *testCluster) {
		c.addGroup(2, 10_000*testChunkBytes).startTransfer().startLoad(10*testChunkBytes, 0)
		for index := range identity.GroupID(60) {
			c.addGroup(3+index, 5*testChunkBytes).startTransfer()
		}
	})
}
