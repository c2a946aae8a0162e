package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

func (c *loadedCluster) setRefillDelay(delay time.Duration) {
	_, err := c.client.ChangeSettings(c.ctx, admin.SettingsChange{RefillDelayMillis: new(delay.Milliseconds())})
	require.NoError(c.t, err)
}

// listPartitionGroupIDs returns the partitions of topicName that have a replica on node.
func (c *loadedCluster) listPartitionGroupIDs(node *devcluster.Node) (groupIDs []identity.GroupID) {
	for _, replica := range c.getLocalReplicas(node).Replicas {
		if replica.Topic == topicName {
			groupIDs = append(groupIDs, replica.GroupID)
		}
	}
	return groupIDs
}

func TestRefillDelayKeepsANewNodeEmptyForTheNextDrain(t *testing.T) {
	c := startClusterWith(t, clusterLayout{nodeCount: 6, partitionCount: 24, replicaCount: 3})
	c.setRefillDelay(time.Hour)
	added, err := c.AddNode()
	require.NoError(t, err)
	require.NoError(t, c.Start(c.ctx))
	c.waitForAppends()
	require.Empty(t, c.listPartitionGroupIDs(added))
	require.False(t, c.waitFor(admin.Healthy).IsBalanced)

	rebuilt := c.Nodes[0]
	expectedGroupIDs := c.listPartitionGroupIDs(rebuilt)
	old, err := c.client.RemoveNode(c.ctx, admin.NodeSelector{Name: rebuilt.Name})
	require.NoError(t, err)
	require.NoError(t, c.client.WaitUntilRemoved(c.ctx, old.NodeID))
	c.waitFor(admin.Balanced)
	require.ElementsMatch(t, expectedGroupIDs, c.listPartitionGroupIDs(added))

	c.setRefillDelay(time.Second)
	require.NoError(t, rebuilt.Rejoin(c.ctx))
	c.waitFor(admin.Balanced)
	require.NotEmpty(t, c.listPartitionGroupIDs(rebuilt), "no drain has followed within the delay")
	c.finish()
}
