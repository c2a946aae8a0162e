package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRestartedNodePullsTheBacklogOfManyGroupsAtItsOwnRate(t *testing.T) {
	const (
		groupCount     = 1000
		backlogBytes   = 20_000 // per group: more than a gap that bypasses admission
		bytesPerSecond = 4 << 20
	)
	t.Parallel()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes, config.CatchUpBytesPerSecond = 1<<20, 64<<20, bytesPerSecond
	}})
	topic := cluster.CreateTopic("events", groupCount, metadata.TopicSettings{ReplicaCount: 3})
	cluster.WaitUntilBalanced()
	restarted := cluster.Nodes[2]
	restarted.Kill()
	for _, groupID := range topic.Groups[1:] {
		require.NoError(t, cluster.WaitForLeader(groupID).Append(groupID, strings.Repeat("v", backlogBytes)).Err)
	}
	cluster.Simulator.RunFor(5 * time.Minute)

	workload := cluster.StartWorkload(topic.Groups[:1])
	restarted.Start()
	maxWaitingCount := 0
	duration := cluster.WaitUntil("every group has caught up", func() bool {
		for _, node := range cluster.Nodes {
			require.Less(t, node.Transport.GetStats().QueuedBytes, 1<<20)
		}
		stats := restarted.CatchUp.GetStats()
		maxWaitingCount = max(maxWaitingCount, stats.WaitingTransferCount)
		return stats.CompletedTransferCount >= groupCount-1
	})
	require.Greater(t, maxWaitingCount, groupCount*9/10)
	require.Greater(t, duration, groupCount*backlogBytes/bytesPerSecond*time.Second)
	require.Less(t, restarted.Transport.GetStats().ReceivedBytes, uint64(groupCount*backlogBytes/5), "bytes on the links that carry heartbeats")
	require.Zero(t, restarted.Transport.GetStats().LinkLossCount)
	cluster.WaitUntilHealthy()
	require.Less(t, workload.Finish(), 250*time.Millisecond)
}
