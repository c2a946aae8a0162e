package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

// busyReplicas is a Replicas whose groups have an append rate.
type busyReplicas struct {
	Replicas
	appendBytesPerSecond int64
}

func (r busyReplicas) CaptureSnapshot(groupID identity.GroupID, replicaID identity.ReplicaID) (Capture, error) {
	capture, err := r.Replicas.CaptureSnapshot(groupID, replicaID)
	capture.AppendBytesPerSecond = r.appendBytesPerSecond
	return capture, err
}

func TestSharedReservationExceedsTheAppendRateOfItsGroup(t *testing.T) {
	for name, test := range map[string]struct {
		priority             pacing.Priority
		appendBytesPerSecond int64
		expectedRate         float64
	}{
		"quiet partition": {pacing.PriorityPlanned, 1e6, 10e6},
		"hot partition":   {pacing.PriorityPlanned, 9e6, 27e6},
		"whole rate":      {pacing.PriorityPlanned, 1e9, reservedBytesPerSecond},
		"only balance":    {pacing.PriorityBalance, 9e6, 10e6},
	} {
		c := newScheduledCluster(t)
		c.receiver.config.ListPolicies = repeatPolicy(pacing.Policy{Priority: test.priority, ReservedFraction: 1.0 / 25})
		for _, node := range c.nodes {
			node.config.Replicas = busyReplicas{node.config.Replicas, test.appendBytesPerSecond}
		}
		c.addGroup(2, 4000*testChunkBytes).startTransfer()
		c.RunFor(time.Second)
		require.InEpsilon(t, test.expectedRate, c.receiver.GetStats().ReservedBytesPerSecond, 0.001, name)
	}
}

type stallingReplicas struct{ Replicas }

func (stallingReplicas) IsStalling() bool { return true }

func TestCopyStaysAtItsReservedRateWhileItsReceiverOrItsSourcesStall(t *testing.T) {
	const reservedChunksPerSecond, duration = 50, 4 * time.Second
	countChunks := func(stallingIDs ...identity.NodeID) int64 {
		c := newTestCluster(t, 1)
		fraction := reservedChunksPerSecond * testChunkBytes / reservedBytesPerSecond
		c.receiver.config.ListPolicies = repeatPolicy(pacing.Policy{Priority: pacing.PriorityPlanned, ReservedFraction: fraction})
		for _, nodeID := range stallingIDs {
			c.nodes[nodeID].config.Replicas = stallingReplicas{c.nodes[nodeID].config.Replicas}
		}
		c.addGroup(2, 4000*testChunkBytes).startTransfer()
		c.RunFor(duration)
		return c.getReceivedBytes() / testChunkBytes
	}
	reservedCount := reservedChunksPerSecond * duration.Seconds()
	require.Greater(t, float64(countChunks()), 3*reservedCount)
	require.InEpsilon(t, reservedCount, countChunks(receiverID), 0.1)
	require.InEpsilon(t, reservedCount, countChunks(firstFollowerID, secondFollowerID), 0.1)
}
