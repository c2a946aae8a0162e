package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestNodeWithManyGroupsReturnsFromAShortOutageWithoutTransfers(t *testing.T) {
	t.Parallel()
	const groupCount = 300
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	groupIDs := cluster.CreateTopic("events", groupCount, metadata.TopicSettings{ReplicaCount: 3}).Groups
	cluster.WaitUntilBalanced()
	absent := cluster.Nodes[2]
	appendDuringOutage := func(outageTime time.Duration) (transferCount uint64) {
		absent.Kill()
		for _, groupID := range groupIDs {
			require.NoError(t, cluster.WaitForLeader(groupID).Append(groupID, "value").Err)
		}
		cluster.Simulator.RunFor(outageTime)
		absent.Start()
		cluster.WaitUntilBalanced()
		return absent.CatchUp.GetStats().CompletedTransferCount
	}

	require.Zero(t, appendDuringOutage(time.Minute))
	cluster.Simulator.RunFor(3 * time.Second)
	require.Greater(t, cluster.Nodes[0].Host.GetStats().LogBytes, int64(100*groupCount), "the node may lose its links again while it catches up")
	cluster.Simulator.RunFor(12 * time.Second)
	require.Less(t, cluster.Nodes[0].Host.GetStats().LogBytes, int64(groupCount), "the entries stay after the outage")
	require.GreaterOrEqual(t, appendDuringOutage(3*time.Minute), uint64(groupCount))
}
