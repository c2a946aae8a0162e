package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func areVotersReady(node *coretest.Node) bool {
	laggingCount, err := coretest.Await(node, cluster.NewVoterCheck(node.Config.Name, node.Loop, node.Host, node.Transport, node.Agent.GetView).CountLaggingVoters)
	return err == nil && laggingCount == 0
}

func TestVotersAreReadyOnlyOnceAnotherNodeCanStop(t *testing.T) {
	for name, stopNode := range map[string]func(*coretest.Node){"restart": (*coretest.Node).Kill, "reboot": (*coretest.Node).PowerOff} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
			groupID, node := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3}).Groups[0], c.Nodes[1]
			c.WaitUntilBalanced()
			stopNode(node)
			const recordCount = 100
			for range recordCount {
				require.NoError(t, c.WaitForLeader(groupID).Append(groupID, strings.Repeat("v", 50_000)).Err)
			}
			c.Simulator.RunFor(15 * time.Second) // the leader drops the entries, so the node must copy files
			node.Config.CatchUpBytesPerSecond = 1 << 20
			node.Start()
			node.WaitUntilReady()
			require.False(t, areVotersReady(node))
			require.True(t, areVotersReady(c.Nodes[0]), "another node's lag does not count")

			c.WaitUntil("the voters are ready", func() bool { return areVotersReady(node) })
			require.Len(t, node.ReadRecords(groupID), recordCount)
			require.Zero(t, node.Host.CountUnhealthyReplicas())
		})
	}
}

func TestVotersBecomeReadyAfterAColdStartOfAllNodes(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	c.CreateTopic("events", 4, metadata.TopicSettings{ReplicaCount: 3})
	c.WaitUntilBalanced()
	for _, node := range c.Nodes {
		node.PowerOff()
	}
	for _, node := range c.Nodes[:2] {
		node.Start()
	}
	c.Simulator.RunFor(5 * time.Second)
	require.False(t, areVotersReady(c.Nodes[0]))
	c.Nodes[2].Start()
	for _, node := range c.Nodes {
		node.WaitUntilReady()
		c.WaitUntil("the voters are ready", func() bool { return areVotersReady(node) })
	}
}

func TestWipedNodeIsReadyOnlyOnceTheVotersOfItsPredecessorAreReplaced(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	c.CreateTopic("events", 4, metadata.TopicSettings{ReplicaCount: 3})
	c.WaitUntilBalanced()
	node := c.Nodes[1]
	predecessorID := node.Agent.GetNodeID()
	node.Kill()
	node.Wipe()
	node.Start()
	node.WaitUntilReady()
	c.WaitUntil("the voters are ready", func() bool { return areVotersReady(node) })
	require.Zero(t, node.Agent.GetView().CountReplicas(predecessorID))
}

func TestVotersOnAStalledDiskAreNotReady(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	groupID := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3}).Groups[0]
	c.WaitUntilBalanced()
	leader := c.WaitForLeader(groupID)
	node := c.Nodes[(slices.Index(c.Nodes, leader)+1)%len(c.Nodes)]
	require.True(t, areVotersReady(node))
	node.StallQueues(time.Minute, "wal-writer")
	require.NoError(t, leader.Append(groupID, "value").Err)
	require.False(t, areVotersReady(node))
}
