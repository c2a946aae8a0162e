package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

func TestTransfersFinishInPriorityOrder(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		c.receiver.config.MaxActiveTransfers = 1
		largest := c.addGroup(2, 400*testChunkBytes).startTransfer()
		c.waitForChunks(10)
		urgent := c.addGroup(3, 150*testChunkBytes)
		urgent.target.IsUrgent = true
		expected := []*testGroup{
			c.addGroup(identity.ControllerGroupID, 200*testChunkBytes),
			urgent,
			c.addGroup(4, 50*testChunkBytes),
			c.addGroup(5, 100*testChunkBytes),
		}
		for _, g := range slices.Backward(expected) {
			g.startTransfer()
		}
		c.waitForChunks(100)
		require.Equal(t, len(expected), c.receiver.GetStats().WaitingTransferCount)

		for _, g := range append(expected, largest) {
			require.False(t, g.isDone(), "group %d finished early", g.id)
			g.requireDone(testTimeout)
		}
		c.requireNoResources()
	})
}

func TestSmallGapBypassesAdmission(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		c.receiver.config.MaxActiveTransfers, c.receiver.config.MaxBytesPerSecond = 1, 1<<40
		admitted, waiting := c.addGroup(2, 2000*testChunkBytes), c.addGroup(3, (smallGapChunks+1)*testChunkBytes)
		admitted.target.IsUrgent = true
		admitted.startTransfer()
		c.waitForChunks(1)
		waiting.startTransfer()
		c.addGroup(4, smallGapChunks*testChunkBytes).startTransfer().requireDone(20 * time.Millisecond)
		c.waitForChunks(500)
		require.Equal(t, waiting.log.end, waiting.getRemainingBytes())
	})
}

func TestFailingTransferHoldsNoAdmission(t *testing.T) {
	runSeeds(t, 1, func(_ *testing.T, c *testCluster) {
		c.receiver.config.MaxActiveTransfers = 1
		failing := c.addGroup(2, 10*testChunkBytes)
		for _, machine := range failing.machines {
			machine.readFault = func(string, int64) error { return codec.ErrCorruption }
		}
		failing.startTransfer()
		c.addGroup(3, testBytesPerSecond).startTransfer().requireDone(2 * time.Second)
	})
}

func TestHundredsOfSmallTransfersFinishQuicklyWithinTheMemoryBounds(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		const groupCount = 600
		// The intended limits in MiB. They must not follow a change of the implementation's constants.
		const maxInFlightChunks, maxSourceChunks, maxStreamChunks, maxReadingChunks = 128, 32, 4, 5
		c.receiver.config.MaxBytesPerSecond = 1 << 40
		for index := range groupCount {
			c.addGroup(identity.GroupID(2+index), int64(index%3*testChunkBytes)).startTransfer()
		}
		c.waitUntil(200*time.Millisecond, func() bool {
			require.LessOrEqual(t, c.receiver.admission.inFlightBytes, int64(maxInFlightChunks*testChunkBytes))
			source := c.nodes[firstFollowerID].server
			require.Less(t, source.unsentBytes, int64((maxSourceChunks+maxReadingChunks)*testChunkBytes))
			for _, open := range source.sessions {
				require.Less(t, open.unsentBytes, int64((maxStreamChunks+maxReadingChunks)*testChunkBytes))
			}
			return c.receiver.stats.CompletedTransferCount == groupCount
		})
		require.EqualValues(t, groupCount, c.receiver.stats.RoundCount)
		require.InEpsilon(t, c.nodes[firstFollowerID].stats.SentBytes, c.nodes[secondFollowerID].stats.SentBytes, 0.2)
		require.Zero(t, c.nodes[leaderID].stats.SentBytes)
		c.requireNoResources()
	})
}

func TestPolicyOrdersTransfersAndPlannedOnesGoLargestFirst(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster) {
		priorities := []pacing.Priority{
			pacing.PriorityAtRisk, pacing.PriorityRepair, pacing.PriorityPlanned, pacing.PriorityPlanned, pacing.PriorityBalance,
		}
		c.receiver.config.ListPolicies = func(groupIDs []identity.GroupID) (policies []pacing.Policy) {
			for _, groupID := range groupIDs {
				policies = append(policies, pacing.Policy{Priority: priorities[groupID-2], ReservedFraction: 1})
			}
			return policies
		}
		var expected []*testGroup
		for index, chunkCount := range []int64{60, 30, 200, 50, 300} {
			expected = append(expected, c.addGroup(identity.GroupID(2+index), chunkCount*testChunkBytes))
		}
		expected[2].startLoad(testBytesPerSecond/10, 0) // its second round is smaller than the next group
		for _, g := range slices.Backward(expected) {
			g.startTransfer()
		}
		for _, g := range expected {
			require.False(t, g.isDone(), "group %d finished early", g.id)
			g.requireDone(testTimeout)
		}
	})
}

func TestThousandsOfSmallGapsNeedOneRoundEachOnASlowDisk(t *testing.T) {
	const groupCount = 3000
	c := newTestCluster(t, 1)
	c.receiver.config.MaxBytesPerSecond = 1 << 40
	c.receiver.process.SetDelay(func(queueName string) time.Duration {
		return map[string]time.Duration{"catchup-write": 5 * time.Millisecond}[queueName]
	})
	groups := make([]*testGroup, groupCount)
	for index := range groups {
		groups[index] = c.addGroup(identity.GroupID(2+index), 100).startTransfer()
	}
	c.waitUntil(testTimeout, groups[0].isDone)
	require.Len(t, c.receiver.ListProgress(), groupCount-int(c.receiver.stats.CompletedTransferCount))

	isCanceled := false
	groups[groupCount-2].Cancel(func() { isCanceled = true })
	urgent := groups[groupCount-1]
	urgent.target.IsUrgent = true
	urgent.Update(urgent.target)
	urgent.requireDone(2 * time.Second)
	require.False(t, groups[groupCount/2].isDone())

	c.waitUntil(testTimeout, func() bool { return c.receiver.stats.CompletedTransferCount == groupCount-1 })
	require.True(t, isCanceled)
	require.EqualValues(t, groupCount-1, c.receiver.stats.RoundCount)
	c.requireNoResources()
}

func TestRetriesAfterAnOutageOfAllSourcesWaitForStartSlots(t *testing.T) {
	const groupCount = 3000
	c := newTestCluster(t, 1)
	c.receiver.config.MaxBytesPerSecond = 1 << 40
	c.receiver.process.SetDelay(func(queueName string) time.Duration {
		return map[string]time.Duration{"catchup-write": 5 * time.Millisecond}[queueName]
	})
	isFailing := true
	for index := range groupCount {
		g := c.addGroup(identity.GroupID(2+index), 100)
		for _, machine := range g.machines {
			machine.readFault = func(string, int64) error { return map[bool]error{true: codec.ErrCorruption}[isFailing] }
		}
		g.startTransfer()
	}
	c.waitUntil(testTimeout, func() bool { return c.receiver.stats.FailedRoundCount > 2*groupCount })

	isFailing = false
	c.waitUntil(testTimeout, func() bool { return c.receiver.stats.CompletedTransferCount == groupCount })
	require.EqualValues(t, groupCount, c.receiver.stats.RoundCount-c.receiver.stats.FailedRoundCount)
	c.requireNoResources()
}
