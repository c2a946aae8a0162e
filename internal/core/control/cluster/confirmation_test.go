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
		"isolated founder":               {1, []string{coretest.JoinAddress}, 15 * time.Second},
		"founder without join addresses": {1, nil, 0},
		"two isolated voters":            {2, []string{coretest.JoinAddress}, 15 * time.Second},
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
	node.Config.JoinAddresses = append(node.Config.JoinAddresses, "dead:9093")
	require.Less(t, rebootNode(), 21*time.Second)
}
