package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestNodeGetsTheViewAfterAllItsPeersWereRebuilt(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4})
	node := c.Nodes[0]
	nodeID := node.Agent.GetNodeID()
	_, err := c.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: nodeID}})
	require.NoError(t, err)
	c.WaitUntil("the node is drained", func() bool { return c.GetView().CountReplicas(nodeID) == 0 })
	c.Simulator.RunFor(time.Second)
	node.Kill()
	for _, other := range c.Nodes[1:] {
		other.Rebuild()
		c.WaitUntilHealthy()
	}
	version := c.GetView().Version

	node.Config.JoinAddresses = nil
	node.Start()
	require.Less(t, waitForVersion(c, version), 15*time.Second)
}
