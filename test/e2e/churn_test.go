package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func TestEveryNodeIsRebuiltUnderLoad(t *testing.T) {
	c := startLoadedCluster(t)
	for _, node := range c.Nodes {
		old, err := c.client.DrainNode(c.ctx, admin.NodeSelector{Name: node.Name})
		require.NoError(t, err)
		require.NoError(t, c.client.WaitUntilDrained(c.ctx, old.NodeID))
		_, err = c.client.RemoveNode(c.ctx, old.NodeSelector)
		require.NoError(t, err)
		require.NoError(t, c.client.WaitUntilRemoved(c.ctx, old.NodeID))
		require.NoError(t, node.Rejoin(c.ctx))
		c.waitFor(admin.Balanced)

		local := c.getLocalReplicas(node)
		require.Greater(t, local.NodeID, old.NodeID)
		require.InEpsilon(t, partitionCount*replicaCount/nodeCount, len(local.Replicas), 0.1)
	}
	c.finish()
}

func TestTwoNodesAreKilledUnderLoad(t *testing.T) {
	c := startLoadedCluster(t)
	expectedReplicaIDs := c.listReplicaIDs()
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	c.waitFor(admin.Available)
	c.waitForAppends()
	require.NoError(t, c.Start(c.ctx))
	require.Equal(t, expectedReplicaIDs, c.listReplicaIDs())
	c.finish()
}

func TestKilledNodeReturnsEmptyUnderLoad(t *testing.T) {
	c := startLoadedCluster(t)
	node := c.Nodes[0]
	oldNodeID := c.getLocalReplicas(node).NodeID
	node.Kill()
	require.NoError(t, node.Wipe())
	require.NoError(t, c.Start(c.ctx))
	require.NoError(t, c.client.WaitUntilRemoved(c.ctx, oldNodeID))
	c.finish()
}

func TestAllNodesAreKilledUnderLoad(t *testing.T) {
	c := startLoadedCluster(t)
	expectedReplicaIDs := c.listReplicaIDs()
	for _, node := range c.Nodes {
		node.Kill()
	}
	require.NoError(t, c.Start(c.ctx))
	require.Equal(t, expectedReplicaIDs, c.listReplicaIDs())
	c.finish()
}
