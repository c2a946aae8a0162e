package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// A node that has lost its view may get an older one from a peer. Here the old view is stored directly.
func TestOldViewDoesNotRecreateAMovedSoleVoter(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 6})
	creatingView, err := c.Submit(controller.Request{CreateTopic: &controller.CreateTopic{
		ID: identity.NewToken(c.Random), Name: "events", PartitionCount: 1, Settings: metadata.TopicSettings{ReplicaCount: 1},
	}})
	require.NoError(t, err)
	topic, _ := creatingView.GetTopic("events")
	group, _ := creatingView.GetGroup(topic.Groups[0])
	require.True(t, group.IsCreating)
	node := c.WaitForLeader(group.ID)
	c.WaitUntilHealthy()
	_, err = c.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: node.Agent.GetNodeID()}})
	require.NoError(t, err)
	c.WaitUntil("the node has no replica", func() bool { return len(node.Host.ListStatuses()) == 0 })
	c.Simulator.RunFor(10 * time.Second)

	node.Store.SaveView(creatingView.Encode, func() {})
	c.Simulator.RunFor(time.Second)
	node.Kill()
	node.FS.Wipe(coretest.DataDirectory + "/wal") // as after the deleted replica's records were recycled
	c.Fabric.Isolate(node.HostName)
	node.Start()
	c.Simulator.RunFor(5 * time.Second)
	require.Equal(t, creatingView.Version, node.Agent.GetView().Version)
	c.Fabric.Heal()
	c.WaitUntil("the view advances", func() bool { return node.Agent.GetView().Version > creatingView.Version })
	c.Simulator.RunFor(time.Second)
	require.Zero(t, node.Host.GetStats().ElectionWinCount)
}

func TestLostViewsAreRecoveredFromTheControllerReplicas(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 6} {
		for _, stopNode := range []func(*coretest.Node){(*coretest.Node).Kill, (*coretest.Node).PowerOff} {
			c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: nodeCount})
			groupID := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: min(nodeCount, 5)}).Groups[0]
			c.WaitUntilBalanced()
			require.NoError(t, c.WaitForLeader(groupID).Append(groupID, "acknowledged").Err)
			for _, node := range c.Nodes {
				stopNode(node)
				require.NoError(t, node.FS.FlipBit(viewPath, 40))
			}
			for _, node := range c.Nodes {
				node.Start()
				require.Nil(t, node.Agent.GetView())
			}
			c.WaitUntilBalanced()
			require.Len(t, c.WaitForLeader(groupID).ReadRecords(groupID), 1)
		}
	}
}

func TestNodeThatLostItsViewRecreatesNoDeletedVoterFromAStalePeer(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 7})
	group, _ := c.GetView().GetGroup(identity.ControllerGroupID)
	stale, drained := c.FindNode(group.Voters[0].NodeID), c.FindNode(group.Voters[1].NodeID)
	c.Simulator.RunFor(5 * time.Second)
	stale.Kill()
	_, err := c.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: drained.Agent.GetNodeID()}})
	require.NoError(t, err)
	c.WaitUntil("the node has no replica", func() bool { return len(drained.Host.ListStatuses()) == 0 })
	c.Simulator.RunFor(10 * time.Second)
	for _, node := range c.ListRunningNodes() {
		node.Kill()
	}

	require.NoError(t, drained.FS.FlipBit(viewPath, 40))
	drained.FS.Wipe(coretest.DataDirectory + "/wal") // as after the deleted replica's records were recycled
	stale.Start()
	drained.Start()
	c.Simulator.RunFor(10 * time.Second)
	require.Positive(t, drained.Agent.GetView().CountReplicas(drained.Agent.GetNodeID()))
	require.Empty(t, drained.Host.ListStatuses())

	for _, node := range c.Nodes {
		if !node.IsRunning() {
			node.Start()
		}
	}
	drained.WaitUntilReady()
}
