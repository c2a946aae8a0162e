package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRetiredNodeIDFromAStalePeerIsDiscarded(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5})
	stale, restored := c.Nodes[4], c.AddNode("restored")
	restored.Start()
	restore := takeBackups(restored)
	restored.WaitUntilReady()
	c.WaitUntilBalanced()
	retiredID := restored.Agent.GetNodeID()
	separateNodes(c, stale, restored)
	c.RemoveNode(retiredID)

	var failure error
	restored.OnFailure = func(err error) { failure = err }
	restore()
	restored.WaitUntilReady()
	require.Equal(t, retiredID, restored.Agent.GetNodeID())
	restored.Kill() // the ID must stay provisional across a restart
	restored.Start()
	for _, other := range c.Nodes[:4] {
		c.Fabric.Unblock(restored.HostName, other.HostName)
		c.Fabric.Unblock(other.HostName, restored.HostName)
	}
	c.WaitUntil("the node learns of the retirement", func() bool { return restored.IsRetired || !restored.IsRunning() })
	require.ErrorIs(t, failure, cluster.ErrMustRejoin)

	separateNodes(c, stale, restored)
	restored.Start()
	c.Simulator.RunFor(5 * time.Second)
	require.Zero(t, restored.Agent.GetNodeID(), "the stale peer must not supply the retired ID again")
	c.Fabric.Heal()
	restored.WaitUntilReady()
	require.Greater(t, restored.Agent.GetNodeID(), retiredID)
	require.Len(t, c.WaitUntilBalanced().Nodes, 6)
}

func TestNodeThatIsRemovedBeforeItLearnsItsIDStaysRemoved(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	leader, node := c.WaitForLeader(identity.ControllerGroupID), c.AddNode("newcomer")
	node.Start()
	require.True(t, c.Simulator.RunUntil(coretest.Timeout, func() bool { return leader.Agent.GetView().CountNodes() == 4 }))
	nodeID := leader.Agent.GetView().LastNodeID
	require.Zero(t, node.Store.GetIdentity().NodeID)
	node.Kill()
	c.RemoveNode(nodeID)
	for _, member := range c.ListRunningNodes() {
		member.Kill()
		member.Start()
	}
	c.WaitUntilHealthy()

	node.Start()
	c.WaitUntil("the join ends", func() bool { return node.Agent.GetNodeID() != 0 })
	require.Equal(t, nodeID, node.Agent.GetNodeID())
	c.WaitUntil("the node learns of its retirement", func() bool { return node.IsRetired })
	require.Equal(t, 3, c.GetView().CountNodes())
}

func TestNodesJoinAfterAllJoinHostsWereRebuiltAtOnce(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5, Configure: func(config *core.Config) {
		config.JoinAddresses = []string{"host-1:9093", "host-2:9093", "unrelated:9093"}
	}})
	rebuilt, unrelated := c.Nodes[:2], c.AddNode("unrelated")
	unrelated.Config.JoinAddresses = []string{"other:9093"}
	unrelated.Start()
	for _, node := range rebuilt {
		c.RemoveNode(node.Agent.GetNodeID())
		node.Kill()
		node.Wipe()
	}
	c.Simulator.RunFor(20 * time.Second)
	for _, node := range rebuilt {
		node.Start()
	}
	require.Less(t, c.WaitUntil("both are ready", func() bool { return rebuilt[0].Agent.IsReady() && rebuilt[1].Agent.IsReady() }), 10*time.Second)
	require.Zero(t, unrelated.Agent.GetNodeID())
}

func TestWaitingNodesDoNotPollEachOther(t *testing.T) {
	const nodeCount, waitSeconds = 60, 20
	c := coretest.NewEmptyCluster(t, coretest.Config{Seed: 1, NodeCount: nodeCount})
	countDials := func() (dialCount int) {
		for _, node := range c.Nodes {
			dialCount += int(node.Transport.GetStats().DialCount)
		}
		return dialCount
	}
	c.Simulator.RunFor(waitSeconds * time.Second)
	waitDialCount := countDials()
	require.Less(t, waitDialCount, 3*waitSeconds*nodeCount)

	_, err := coretest.Await(c.Nodes[0], c.Nodes[0].Agent.Init)
	require.NoError(t, err)
	for _, node := range c.Nodes {
		require.True(t, node.Agent.IsReady(), node.HostName)
	}
	require.Less(t, countDials()-waitDialCount, 15*nodeCount)
}

func TestJoinSlowsDownWithoutAController(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2})
	c.Nodes[1].Kill()
	node := c.AddNode("newcomer")
	node.Config.JoinAddresses = []string{c.Nodes[0].Config.AdvertisedAddresses.Peer}
	node.Start()
	c.Simulator.RunFor(30 * time.Second)
	require.Less(t, node.Transport.GetStats().DialCount, uint64(70))
	c.Nodes[1].Start()
	require.Less(t, c.WaitUntil("the node is ready", node.Agent.IsReady), 2*time.Second)
}

// A node that discards a provisional NodeID keeps that ID's controller replica in its WAL.
func TestViewRecoveryOpensNoReplicaOfAnEarlierNodeID(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	c.WaitUntilBalanced()
	node, view := c.Nodes[2], c.GetView()
	require.Len(t, node.Host.ListStatuses(), 1)
	isSaved := false
	node.Store.SaveIdentity(view.ClusterID, view.LastNodeID+1, func() { isSaved = true })
	c.WaitUntil("the new node ID is durable", func() bool { return isSaved })
	node.Kill()
	require.NoError(t, node.FS.FlipBit(viewPath, 40))
	separateNodes(c, node)

	node.Start()
	c.Simulator.RunFor(time.Second)
	require.Equal(t, view.LastNodeID+1, node.Agent.GetNodeID())
	require.Empty(t, node.Host.ListStatuses())
}
