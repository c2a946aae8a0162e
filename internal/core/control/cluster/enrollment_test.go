package cluster_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestWaitingNodesHaveJoinedWhenInitReturns(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c := coretest.NewEmptyCluster(t, coretest.Config{Seed: seed, NodeCount: 8})
		c.Nodes[6].PowerOff()
		c.Nodes[7].Kill()
		c.Simulator.RunFor(3 * time.Second)
		founder := c.Nodes[2]
		_, err := coretest.Await(founder, founder.Agent.GetClusterStatus)
		require.True(t, errcode.IsRetryable(err), "status of an empty node: %v", err)

		clusterID, err := coretest.Await(founder, founder.Agent.Init)
		require.NoError(t, err)
		for _, node := range c.ListRunningNodes() {
			require.True(t, node.Agent.IsReady(), node.HostName)
			require.Equal(t, clusterID, node.Agent.GetView().ClusterID)
		}
		require.Len(t, c.WaitUntilHealthy().Nodes, 6)
		require.Len(t, listVoters(c, identity.ControllerGroupID), metadata.InternalReplicaCount)
	})
}

func TestInitIsRefusedWhereClusterExists(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2})
	// The duplicate name keeps this node from joining.
	waiting := c.AddNode("host-1")
	waiting.HostName = "duplicate"
	expecting := c.AddNode("expecting")
	expecting.Config.JoinAddresses, expecting.Config.ExpectedClusterID = nil, identity.ClusterID{1}
	waiting.Start()
	expecting.Start()

	for _, node := range []*coretest.Node{waiting, expecting, c.Nodes[0], c.Nodes[1]} {
		_, err := coretest.Await(node, node.Agent.Init)
		require.ErrorIs(t, err, cluster.ErrAlreadyInitialized, node.HostName)
	}
}

func TestInitIsRefusedWhileItCannotCheckItsJoinAddresses(t *testing.T) {
	for name, injectFault := range map[string]func(*coretest.Node){
		"failed lookup":     func(node *coretest.Node) { node.Network.LookupErr = errors.New("i/o timeout") },
		"silent nodes":      func(node *coretest.Node) { node.CutOffExceptFrom() },
		"refused handshake": func(*coretest.Node) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2})
			node := c.AddNode("newcomer")
			node.Config.Versions = version.Range{Min: 1, Max: 1} // so that it cannot join
			node.Start()
			injectFault(node)
			_, err := coretest.Await(node, node.Agent.Init)
			require.ErrorIs(t, err, errcode.ErrUnavailable)

			node.Network.LookupErr = network.ErrHostNotFound
			_, err = coretest.Await(node, node.Agent.Init)
			require.NoError(t, err)
		})
	}
}

func TestConcurrentInitsCreateAtMostOneCluster(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c, clusterCount := coretest.NewEmptyCluster(t, coretest.Config{Seed: seed, NodeCount: 3}), 0
		for _, node := range c.Nodes {
			node.Agent.Init(func(_ identity.ClusterID, err error) {
				if err == nil {
					clusterCount++
				}
			})
			c.Simulator.RunFor(drawDuration(c, 3*time.Millisecond))
		}
		c.Simulator.RunFor(3 * time.Second)
		require.LessOrEqual(t, clusterCount, 1)
	})
}

func TestPowerLossDuringInitLeavesEmptyNodeOrCluster(t *testing.T) {
	outcomes := map[bool]int{}
	for delay := time.Duration(0); delay < time.Millisecond; delay += 25 * time.Microsecond {
		c := coretest.NewEmptyCluster(t, coretest.Config{Seed: 1})
		node := c.AddNode("founder")
		node.Config.JoinAddresses = nil
		node.Start()
		node.Agent.Init(func(identity.ClusterID, error) {})
		c.Simulator.RunFor(delay)
		node.PowerOff()
		node.Start()

		hasCluster := node.Agent.GetNodeID() != 0
		_, err := coretest.Await(node, node.Agent.Init)
		require.Equal(t, hasCluster, err != nil, "power loss after %s: %v", delay, err)
		c.WaitUntilBalanced()
		outcomes[hasCluster]++
	}
	require.Len(t, outcomes, 2, "the delays must span the commit point")
}

func TestInterruptedJoinsUseOneNodeID(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 3})
		leader, node := c.WaitForLeader(identity.ControllerGroupID), c.AddNode("newcomer")
		node.Start()
		require.True(t, c.Simulator.RunUntil(time.Second, func() bool { return leader.Agent.GetView().CountNodes() == 4 }))
		require.Zero(t, node.Store.GetIdentity().NodeID)
		node.PowerOff()
		node.Start()
		node.WaitUntilReady()

		require.EqualValues(t, 4, node.Agent.GetNodeID())
		require.EqualValues(t, 4, c.GetView().LastNodeID)
	})
}

func TestExpectedClusterIDExcludesOtherClusters(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	node, otherID := c.AddNode("newcomer"), identity.ClusterID{1}
	node.Config.ExpectedClusterID = otherID
	node.Start()
	c.Simulator.RunFor(2 * time.Second)
	require.Equal(t, 3, c.GetView().CountNodes())

	node.Kill()
	node.Config.ExpectedClusterID = c.GetView().ClusterID
	node.Start()
	node.WaitUntilReady()

	node.Kill()
	var failure error
	node.Config.ExpectedClusterID, node.OnFailure = otherID, func(err error) { failure = err }
	node.Start()
	require.ErrorIs(t, failure, transport.ErrClusterMismatch)
}

func TestInvalidNameStopsNode(t *testing.T) {
	node := coretest.NewEmptyCluster(t, coretest.Config{Seed: 1}).AddNode("two words")
	var failure error
	node.OnFailure = func(err error) { failure = err }
	node.Start()
	require.ErrorIs(t, failure, metadata.ErrInvalidNodeName)
}

func TestNodeNoticesItsRetirementRunningOrRestarted(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c, _ := startCluster(t, seed, 7)
		running, stopped := c.Nodes[0], c.Nodes[1]
		c.RemoveNode(running.Agent.GetNodeID())
		require.Less(t, c.WaitUntil("the running node is retired", func() bool { return running.IsRetired }), time.Second)
		require.False(t, running.Agent.IsReady())

		stoppedID := stopped.Agent.GetNodeID()
		stopped.Kill()
		c.RemoveNode(stoppedID)
		stopped.Start()
		require.Less(t, c.WaitUntil("the restarted node is retired", func() bool { return stopped.IsRetired }), time.Second)
	})
}

func TestRetiredNodesAndGroupsLeaveNothing(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c, topic := startCluster(t, seed, 7)
		c.Nodes[0].Rebuild()
		deadID := c.Nodes[1].Agent.GetNodeID()
		c.Nodes[1].PowerOff()
		c.RemoveNode(deadID)
		deleteTopic(t, c, topic)
		c.WaitUntilBalanced()
		c.Simulator.RunFor(10 * time.Second)

		for _, node := range c.ListRunningNodes() {
			stats, links := node.Agent.GetStats(), node.Transport.GetStats()
			require.Equal(t, 6, stats.PresenceCount)
			require.Equal(t, 1, stats.LeaderHintCount)
			require.Equal(t, links.LinkCount, links.PeerCount)
			require.Equal(t, links.LinkCount, node.Network.CountConnections())
			require.Equal(t, node.Agent.GetView().CountReplicas(node.Agent.GetNodeID()), node.Host.GetStats().ReplicaCount)
			require.Zero(t, node.Agent.GetAddresses(deadID))
			require.False(t, node.Agent.IsLive(deadID))
		}
	})
}

// newClusterWithUnjoinedBackup returns three members, one of them, and its disk from before its join.
func newClusterWithUnjoinedBackup(t *testing.T) (*coretest.Cluster, *coretest.Node, *vfstest.Backup) {
	c := coretest.NewEmptyCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	restored := c.Nodes[2]
	backup := restored.FS.Backup(coretest.DataDirectory)
	_, err := coretest.Await(c.Nodes[0], c.Nodes[0].Agent.Init)
	require.NoError(t, err)
	restored.WaitUntilReady()
	c.WaitUntilBalanced()
	return c, restored, backup
}

func TestProvisionalNodeHostsOnlyTheControllerGroup(t *testing.T) {
	c, restored, backup := newClusterWithUnjoinedBackup(t)
	c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3})

	for _, node := range c.Nodes {
		node.PowerOff()
	}
	restored.FS.Restore(backup)
	c.Nodes[0].Start()
	restored.Start()
	c.WaitUntil("the restored node has a replica", func() bool { return len(restored.Host.ListStatuses()) > 0 })
	require.False(t, restored.Agent.HasFinalNodeID())
	require.Len(t, restored.Host.ListStatuses(), 1)
	require.Equal(t, identity.ControllerGroupID, restored.Host.ListStatuses()[0].GroupID)

	c.Nodes[1].Start()
	c.WaitUntil("the node ID is final", restored.Agent.HasFinalNodeID)
	require.False(t, restored.Store.GetIdentity().IsProvisional)
	c.WaitUntilHealthy()
	require.Len(t, restored.Host.ListStatuses(), 2)
}

// After a reboot of all nodes the controller group needs every voter, the restored one too.
func TestDiskFromBeforeTheJoinRegainsItsNodeIDWithoutAController(t *testing.T) {
	c, restored, backup := newClusterWithUnjoinedBackup(t)
	expectedID := restored.Agent.GetNodeID()

	for _, node := range c.Nodes {
		node.PowerOff()
	}
	restored.FS.Restore(backup)
	for _, node := range c.Nodes {
		node.Start()
	}
	c.WaitUntilHealthy()
	require.Equal(t, expectedID, restored.Agent.GetNodeID())

	c.WaitUntil("the node ID is final", func() bool { return !restored.Store.GetIdentity().IsProvisional })
	c.RemoveNode(expectedID)
	c.WaitUntil("the node is retired", func() bool { return restored.IsRetired })
}
