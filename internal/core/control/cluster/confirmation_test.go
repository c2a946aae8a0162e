package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// takeBackups returns a function that reboots nodes on images of their present disks.
func takeBackups(nodes ...*coretest.Node) (restore func()) {
	var steps []func()
	for _, node := range nodes {
		backup := node.FS.Backup(coretest.DataDirectory)
		steps = append(steps, func() {
			node.PowerOff()
			node.FS.Restore(backup)
			node.Start()
		})
	}
	return func() {
		for _, runStep := range steps {
			runStep()
		}
	}
}

func growCluster(c *coretest.Cluster, nodeCount int) {
	for len(c.Nodes) < nodeCount {
		node := c.AddNode(fmt.Sprintf("host-%d", len(c.Nodes)+1))
		node.Start()
		node.WaitUntilReady()
	}
	c.WaitUntilBalanced()
}

func requireNoLeadership(t *testing.T, c *coretest.Cluster, groupID identity.GroupID, duration time.Duration, nodes ...*coretest.Node) {
	t.Helper()
	c.Simulator.RunUntil(duration, func() bool {
		for _, node := range nodes {
			status, _ := node.Host.GetStatus(groupID)
			isObsoleteLeader := status.Leader.NodeID == node.Agent.GetNodeID() && len(status.Configuration.Voters) <= len(nodes)
			require.False(t, isObsoleteLeader, "%s leads %+v", node.HostName, status.Configuration)
		}
		return false
	})
}

// separateNodes blocks the traffic between nodes and the rest of the cluster.
func separateNodes(c *coretest.Cluster, nodes ...*coretest.Node) {
	for _, node := range nodes {
		for _, other := range c.Nodes {
			if !slices.Contains(nodes, other) {
				c.Fabric.Block(node.HostName, other.HostName)
				c.Fabric.Block(other.HostName, node.HostName)
			}
		}
	}
}

func TestBackupsOfAllFormerVotersElectNoPartitionLeader(t *testing.T) {
	for _, formerCount := range []int{1, 2} {
		c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5})
		topic := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: formerCount})
		c.WaitUntilBalanced()
		groupID := topic.Groups[0]
		restored := listVoters(c, groupID)
		restore := takeBackups(restored...)
		_, err := c.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, ReplicaCount: new(5)}})
		require.NoError(t, err)
		c.WaitUntilBalanced()
		require.NoError(t, c.WaitForLeader(groupID).Append(groupID, "acknowledged").Err)

		separateNodes(c, restored...)
		restore()
		requireNoLeadership(t, c, groupID, time.Minute, restored...)
		c.Fabric.Heal()
		requireNoLeadership(t, c, groupID, 5*time.Second, restored...)
		c.WaitUntilBalanced()
		require.Len(t, restored[0].ReadRecords(groupID), 1)
	}
}

func TestBackupsOfAllFormerVotersElectNoController(t *testing.T) {
	for name, test := range map[string]struct {
		formerCount   int
		joinAddresses []string
		isolationTime time.Duration
	}{
		"founder":                        {1, []string{coretest.JoinAddress}, 0},
		"isolated founder":               {1, []string{coretest.JoinAddress}, time.Minute},
		"founder without join addresses": {1, nil, 0},
		"two isolated voters":            {2, []string{coretest.JoinAddress}, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: test.formerCount})
			restored := c.ListRunningNodes()
			restore := takeBackups(restored...)
			growCluster(c, 5)
			topic := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 5})

			restored[0].Config.JoinAddresses = test.joinAddresses
			separateNodes(c, restored...)
			restore()
			requireNoLeadership(t, c, identity.ControllerGroupID, test.isolationTime, restored...)
			c.Fabric.Heal()
			requireNoLeadership(t, c, identity.ControllerGroupID, 30*time.Second, restored...)
			c.WaitUntilBalanced()
			_, exists := restored[0].Agent.GetView().GetTopicByID(topic.ID)
			require.True(t, exists)
		})
	}
}

func TestSingleNodeClusterSurvivesAReboot(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
	node, groupID := c.Nodes[0], c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1}).Groups[0]
	rebootNode := func() time.Duration {
		node.PowerOff()
		node.Start()
		return c.WaitUntil("the partition has a leader", func() bool { return c.FindLeader(groupID) != nil })
	}
	require.Less(t, rebootNode(), 3*time.Second)
	node.Config.JoinAddresses = append(node.Config.JoinAddresses, node.GetPeerAddress())
	node.HostName = "moved"
	require.Less(t, rebootNode(), 5*time.Second, "its former address must not be awaited")
}

func TestTwoBackupsAndALaggingVoterElectNoLeader(t *testing.T) {
	for name, nodeCount := range map[string]int{"partition": 5, "partition and controller": 3} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: nodeCount})
			topic := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3})
			c.WaitUntilBalanced()
			groupID := topic.Groups[0]
			former := listVoters(c, groupID)
			restore := takeBackups(former[:2]...)
			former[2].Kill()
			for len(c.Nodes) < 6 {
				node := c.AddNode(fmt.Sprintf("host-%d", len(c.Nodes)+1))
				node.Start()
				node.WaitUntilReady()
			}
			_, err := c.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, ReplicaCount: new(5)}})
			require.NoError(t, err)
			c.WaitUntil("the groups have five voters", func() bool {
				return len(listVoters(c, groupID)) == 5 && len(listVoters(c, identity.ControllerGroupID)) == 5
			})
			require.NoError(t, c.WaitForLeader(groupID).Append(groupID, "acknowledged").Err)

			separateNodes(c, former...)
			restore()
			former[2].Start()
			requireNoLeadership(t, c, groupID, 30*time.Second, former...)
			requireNoLeadership(t, c, identity.ControllerGroupID, time.Second, former...)
			c.Fabric.Heal()
			c.WaitUntilBalanced()
			require.Len(t, former[0].ReadRecords(groupID), 1)
		})
	}
}

func TestSingleNodeRebootsAfterTheRemovalOfTheNodeThatItJoined(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2})
	c.RemoveNode(c.Nodes[0].Agent.GetNodeID())
	c.Nodes[0].Kill()
	for range 2 {
		c.Simulator.RunFor(time.Second)
		c.Nodes[1].PowerOff()
		c.Nodes[1].Start()
		c.WaitUntilBalanced()
	}
}

// restoreFounder stops a cluster that has grown from one node to five, and starts only a
// backup of that node, without join addresses.
func restoreFounder(t *testing.T, stopNode func(*coretest.Node)) *coretest.Cluster {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
	founder := c.Nodes[0]
	backup := founder.FS.Backup(coretest.DataDirectory)
	growCluster(c, 5)
	for _, node := range c.Nodes {
		stopNode(node)
	}
	founder.FS.Restore(backup)
	founder.Config.JoinAddresses = nil
	founder.Start()
	return c
}

func TestFounderThatIsRestoredInPlaceWaitsForTheLaterVoters(t *testing.T) {
	c := restoreFounder(t, (*coretest.Node).Kill)
	requireNoLeadership(t, c, identity.ControllerGroupID, time.Minute, c.Nodes[0])
	for _, node := range c.Nodes[1:] {
		node.Start()
	}
	require.Len(t, c.WaitUntilBalanced().Nodes, 5)
}

func TestRebootedFounderImageWithoutJoinAddressesElectsNoController(t *testing.T) {
	c := restoreFounder(t, (*coretest.Node).PowerOff)
	c.Simulator.RunFor(10 * time.Second)
	knownbug.ExpectFailure(t, "founder-image-without-join", "the image leads", func(t require.TestingT) {
		require.False(t, c.Nodes[0].Agent.GetStats().IsControllerLeader, "the image leads")
	})
}

func TestFounderImageRetiresNoNodeOfTheLaterCluster(t *testing.T) {
	for _, isFounderRemoved := range []bool{false, true} {
		c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
		founder := c.Nodes[0]
		restore := takeBackups(founder)
		growCluster(c, 5)
		if isFounderRemoved {
			founder.Rebuild()
			c.WaitUntilBalanced()
		}
		temporary := c.AddNode("temporary")
		separateNodes(c, founder, temporary)
		founder.Config.JoinAddresses, temporary.Config.JoinAddresses = nil, []string{founder.GetPeerAddress()}
		restore()
		temporary.Start()
		temporary.WaitUntilReady()
		require.Equal(t, c.Nodes[1].Agent.GetNodeID(), temporary.Agent.GetNodeID())
		c.Simulator.RunFor(time.Second)
		founder.Agent.Submit(controller.Request{RemoveNode: &controller.RemoveNode{NodeID: temporary.Agent.GetNodeID()}}, func(*metadata.View, error) {})
		c.WaitUntil("the temporary node is retired", func() bool { return temporary.IsRetired })
		temporary.Kill()

		c.Fabric.Heal()
		founder.CutOffExceptFrom(c.Nodes[1])
		c.Simulator.RunFor(15 * time.Second)
		require.False(t, c.Nodes[1].IsRetired)
	}
}
