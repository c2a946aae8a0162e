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

func (delayedReplicas) ObserveTransfer(bool) bool { return true }

// runRefill checks that the transfers which start begins reach the guaranteed rate, counted
// from the process start, although they delay the appends of every node.
func runRefill(t *testing.T, start func(c *testCluster)) {
	t.Parallel()
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		require.Greater(t, c.measureRefillRate(start), promisedBytesPerSecond)
	})
}

func (c *testCluster) measureRefillRate(start func(c *testCluster)) (bytesPerSecond float64) {
	for _, node := range c.nodes {
		node.config.Replicas = delayedReplicas{node.replicas}
	}
	c.useScaledReservedRate()
	startedAt := c.Now()
	start(c)
	c.waitUntil(2*testTimeout, func() bool { return c.receiver.GetStats().TransferCount == 0 })
	require.Zero(c.t, c.receiver.stats.FailedRoundCount)
	return float64(c.getReceivedBytes()) / c.Now().Sub(startedAt).Seconds()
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

func TestRefillKeepsTheGuaranteedRateWhileSingleConnectionsStall(t *testing.T) {
	runRefill(t, func(c *testCluster) {
		c.addGroup(2, 3000*testChunkBytes).startTransfer()
		for second := range time.Duration(20) {
			c.Schedule(second*time.Second, func() {
				c.StallConnection(getHostName(firstFollowerID+identity.NodeID(second%2)), getHostName(receiverID), 2300*time.Millisecond)
			})
		}
	})
}

// The limit of a connection and the join time are those of journal/distance.md.
func TestDistantRefillKeepsTheGuaranteedRate(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	runRefill(t, func(c *testCluster) {
		c.ConnectTime, c.ConnectionBytesPerSecond = 6*roundTrip, 30*testChunkBytes
		c.setRoundTrip(firstFollowerID, roundTrip)
		c.setRoundTrip(secondFollowerID, roundTrip)
		c.RunFor(2 * time.Second)
		for index := range identity.GroupID(23) {
			c.addGroup(2+index, 80*testChunkBytes).startTransfer()
		}
	})
}

func TestSaturatedReceiverKeepsTheGuaranteedRate(t *testing.T) {
	runRefill(t, func(c *testCluster) {
		c.receiver.process.SetDelay(func(string) time.Duration { // no core for 80 of every 100 ms
			return max(80*time.Millisecond-c.GetElapsed()%(100*time.Millisecond), 0)
		})
		for index := range identity.GroupID(200) {
			c.addGroup(2+index, 10*testChunkBytes).startTransfer()
		}
	})
}

// startDelayedRefill makes each thread of each node wait for schedulingDelay whenever it wakes up.
func (c *testCluster) startDelayedRefill(schedulingDelay time.Duration) {
	for _, node := range c.nodes {
		node.process.SetDelay(func(string) time.Duration { return schedulingDelay })
	}
	c.addGroup(2, 2000*testChunkBytes).startTransfer()
}

func TestRefillOnBusyCoresKeepsTheGuaranteedRate(t *testing.T) {
	runRefill(t, func(c *testCluster) { c.startDelayedRefill(20 * time.Millisecond) })
}

func TestRefillOnOverloadedCoresKeepsTheGuaranteedRate(t *testing.T) {
	t.Parallel()
	bytesPerSecond := newTestCluster(t, 0).measureRefillRate(func(c *testCluster) { c.startDelayedRefill(40 * time.Millisecond) })
	require.Greater(t, bytesPerSecond, promisedBytesPerSecond, "the refill is too slow")
}

func TestRefillCopiesLittleThatRetentionDeletes(t *testing.T) {
	runRefill(t, func(c *testCluster) {
		const retainedBytes = 2000 * testChunkBytes
		g := c.addGroup(2, retainedBytes).startTransfer()
		g.startLoad(25*testChunkBytes, retainedBytes)
		g.requireDone(testTimeout)
		require.Greater(t, g.log.start, int64(retainedBytes/20))
		require.LessOrEqual(t, c.getReceivedBytes(), g.log.end-g.log.start+testFileBytes)
	})
}
