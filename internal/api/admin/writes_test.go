package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
)

func TestWritesFailWhileMinInSyncReplicasRefusesAppends(t *testing.T) {
	writes := describeWrites(controller.Status{ControllerLeader: "host-1", Writes: controller.WriteStatus{PartitionCount: 3, BelowMinQuorumCount: 2}})
	require.Equal(t, Writes{
		Summary:        "2 of 3 partitions refuse appends (2 below min.insync.replicas, for acks=all)",
		PartitionCount: 3, BelowMinQuorumCount: 2,
	}, writes)
}
