package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const bytesPerMegabit = 1e6 / 8

// heartbeatMeter is a transport.Receiver that measures the longest gap between a peer's heartbeats.
type heartbeatMeter struct {
	staticPeers
	cluster    *testCluster
	receivedAt map[identity.NodeID]time.Time
	maxGap     time.Duration
}

func (m *heartbeatMeter) HandleHeartbeat(from identity.NodeID, _ []byte) {
	if previous, exists := m.receivedAt[from]; exists {
		m.maxGap = max(m.maxGap, m.cluster.Now().Sub(previous))
	}
	m.receivedAt[from] = m.cluster.Now()
}

// The chunks have their real size, because heartbeats and manifests cannot be scaled down.
func TestCopyFillsASlowLinkWithoutStarvingHeartbeats(t *testing.T) {
	for name, test := range map[string]struct {
		megabitsPerSecond, groupCount, groupBytes int64
		roundTrip                                 time.Duration
	}{
		"one group":    {megabitsPerSecond: 100, groupCount: 1, groupBytes: 40 << 20},
		"small gaps":   {megabitsPerSecond: 100, groupCount: 20, groupBytes: 2 << 20},
		"distant link": {megabitsPerSecond: 20, groupCount: 1, groupBytes: 20 << 20, roundTrip: 80 * time.Millisecond},
		"2s per chunk": {megabitsPerSecond: 4, groupCount: 1, groupBytes: 6 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			c, bytesPerSecond := newScaledCluster(t, 0, maxChunkBytes), test.megabitsPerSecond*bytesPerMegabit
			c.SetReceiveRate(getHostName(receiverID), bytesPerSecond)
			c.setRoundTrip(firstFollowerID, test.roundTrip)
			c.setRoundTrip(secondFollowerID, test.roundTrip)
			heartbeats := &heartbeatMeter{cluster: c, receivedAt: map[identity.NodeID]time.Time{}}
			c.receiver.config.Transport.SetReceiver(heartbeats)
			startedAt := c.Now()
			for index := range identity.GroupID(test.groupCount) {
				c.addGroup(2+index, test.groupBytes).startTransfer().log.fileBytes = 4 * maxChunkBytes
			}
			c.waitUntil(testTimeout, func() bool {
				require.Zero(t, c.receiver.stats.FailedRoundCount)
				return int64(c.receiver.stats.CompletedTransferCount) == test.groupCount
			})
			require.InEpsilon(t, bytesPerSecond, float64(c.getReceivedBytes())/c.Now().Sub(startedAt).Seconds(), 0.1)
			require.Positive(t, heartbeats.maxGap)
			require.Less(t, heartbeats.maxGap, 600*time.Millisecond)
			for _, open := range c.receiver.clients {
				require.LessOrEqual(t, len(open.streams), 2)
			}
		})
	}
}

func TestWindowFollowsTheRateOfTheLink(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		c.addGroup(2, 4000*testChunkBytes).startTransfer()
		for _, chunksPerSecond := range []int64{120, 40, 15, 120} {
			c.SetReceiveRate(getHostName(receiverID), chunksPerSecond*testChunkBytes)
			c.RunFor(3 * time.Second)
			require.InEpsilon(t, float64(chunksPerSecond*testChunkBytes)*maxQueueTime.Seconds(), c.receiver.window.limitBytes, 0.25)
		}
		require.Zero(t, c.receiver.stats.FailedRoundCount)
	})
}
