package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
)

// repairTimeout is below the default --dead-node-timeout.
const repairTimeout = 25 * time.Second

func TestMachinesAreLostInTurnUnderLoad(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			c := startClusterWith(t, clusterLayout{nodeCount: 6, partitionCount: 12, replicaCount: replicaCount})
			var lostNames []string
			for _, node := range c.Nodes[1 : 2+replicaCount/2] {
				replacement, err := c.AddNode()
				require.NoError(t, err)
				node.Kill()
				lostNames = append(lostNames, node.Name)
				require.NoError(t, replacement.Start())
				require.NoError(t, replacement.WaitUntilReady(c.ctx))
				ctx, cancel := context.WithTimeout(c.ctx, repairTimeout)
				_, err = c.client.WaitForCondition(ctx, admin.Healthy)
				cancel()
				require.NoError(t, err)
				c.waitForAppends()
			}
			for _, name := range lostNames {
				lost, err := c.client.RemoveNode(c.ctx, admin.NodeSelector{Name: name})
				require.NoError(t, err)
				require.NoError(t, c.client.WaitUntilRemoved(c.ctx, lost.NodeID))
			}
			c.finishWithout(lostNames...)
		})
	}
}
