package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

func TestWatchersLeaveADelayedSourceThatHasNoReplica(t *testing.T) {
	c, leader := startSparseCluster(t)
	node, source := findDistantNode(t, c)
	source.SetDelay(700 * time.Millisecond) // below the silence timeout, so its links stay up
	c.Simulator.RunFor(15 * time.Second)

	startTime := c.Simulator.Now()
	status, err := coretest.Await(node, node.Agent.GetClusterStatus)
	require.NoError(t, err)
	require.Less(t, c.Simulator.Now().Sub(startTime), 200*time.Millisecond)
	require.True(t, status.IsBalanced, status.Blockers)
	require.Len(t, status.Warnings, 1)
	require.Equal(t, health.Delayed, leader.Health.GetState(source.Agent.GetNodeID()))
}
