package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// congestedDisk delays each disk task of its node, unless it has been expedited within 200 ms.
type congestedDisk struct {
	vfs.BulkScheduler
	cluster     *testCluster
	isCongested bool
	expeditedAt time.Time
}

func (d *congestedDisk) HasSlowCommits() bool { return d.isCongested }
func (d *congestedDisk) Expedite()            { d.expeditedAt = d.cluster.Now() }

func (c *testCluster) congestDisk(nodeID identity.NodeID) *congestedDisk {
	disk := &congestedDisk{cluster: c, isCongested: true}
	c.nodes[nodeID].config.Disk = disk
	delay := readQueueCount * 25 * time.Millisecond // 40 chunks/s from a source, and 80 to the receiver
	if nodeID == receiverID {
		delay = maxBatchTasks * maxWriteChunks * time.Second / 80
	}
	c.nodes[nodeID].process.SetDelay(func(queueName string) time.Duration {
		if queueName != "loop" && disk.isCongested && c.Now().Sub(disk.expeditedAt) > 200*time.Millisecond {
			return delay
		}
		return 0
	})
	return disk
}

// newScheduledCluster limits the rate to the reserved one, at the scale of the tests.
func newScheduledCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	c.receiver.config.MaxBytesPerSecond = testBytesPerSecond * 5 / 4
	return c
}

func TestOverdueCopyExpeditesTheCongestedDisksOfReceiverAndSources(t *testing.T) {
	for _, nodeIDs := range [][]identity.NodeID{{receiverID}, {firstFollowerID, secondFollowerID}} {
		c := newScheduledCluster(t)
		for _, nodeID := range nodeIDs {
			c.congestDisk(nodeID)
		}
		c.addGroup(2, 4000*testChunkBytes).requirePromisedRate()
	}
}

func TestCopyYieldsToACongestedDiskWhileItIsAheadOrHasNoGuarantee(t *testing.T) {
	for name, reservedFraction := range map[string]float64{"refill": 1, "drain": 0.5} {
		c := newScheduledCluster(t)
		c.receiver.config.ListPolicies = repeatPolicy(pacing.Policy{Priority: pacing.PriorityPlanned, ReservedFraction: reservedFraction})
		c.addGroup(2, 20_000*testChunkBytes).startTransfer()
		c.RunFor(20 * time.Second)
		disk := c.congestDisk(receiverID)
		c.RunFor(5 * time.Second)
		require.Zero(t, disk.expeditedAt, name)
		c.RunFor(15 * time.Second)
		require.Equal(t, reservedFraction == 1, !disk.expeditedAt.IsZero(), name)
	}
}

// A congested disk gives a copy 200 MB/s unless that is overdue, and the machine has too little CPU time in every other 5 s.
func TestCopyMakesUpForTheSecondsInWhichItsMachineIsStarved(t *testing.T) {
	const starvedRate, yieldingRate, fullRate, step = 110e6, 200e6, 300e6, 200 * time.Millisecond
	s := &Service{config: Config{MaxBytesPerSecond: defaultMaxBytesPerSecond}}
	startedAt, totalBytes, elapsed := time.Unix(1, 0), 0.0, time.Duration(0)
	for ; totalBytes < 10e9; elapsed += step {
		s.adjustRate(reservedBytesPerSecond, startedAt.Add(elapsed))
		rate := yieldingRate
		if elapsed/(5*time.Second)%2 == 0 {
			rate = starvedRate
		} else if s.isOverdue() {
			rate = fullRate
		}
		sizeBytes := rate * step.Seconds()
		s.admission.RecordTransfer(int64(sizeBytes), true)
		s.schedule.leadBytes, totalBytes = s.schedule.leadBytes+sizeBytes, totalBytes+sizeBytes
	}
	require.Less(t, elapsed, time.Minute)
}
