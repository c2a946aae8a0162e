package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const viewPath = coretest.DataDirectory + "/view"

func TestChangeSpreadsInMillisecondsWithoutFanOut(t *testing.T) {
	const nodeCount = 40
	c, topic := startCluster(t, 1, nodeCount)
	c.Simulator.RunFor(7 * time.Second) // until the sources from the joins are replaced

	require.LessOrEqual(t, waitForVersion(c, commitChange(t, c, topic)), 20*time.Millisecond)
	c.Simulator.RunFor(20 * time.Millisecond)
	for _, node := range c.Nodes {
		require.Less(t, node.Agent.GetStats().WatcherCount, nodeCount/2, node.HostName)
	}
}

func TestStableClusterChangesNoSourceAndCommitsNothing(t *testing.T) {
	c, _ := startCluster(t, 1, 9)
	countSourceChanges := func() (count uint64) {
		for _, node := range c.Nodes {
			count += node.Agent.GetStats().SourceChangeCount + node.Transport.GetStats().DialCount
		}
		return count
	}
	expectedVersion := c.GetView().Version
	c.Simulator.RunFor(7 * time.Second)
	expectedCount := countSourceChanges()
	c.Simulator.RunFor(30 * time.Second)

	require.Equal(t, expectedCount, countSourceChanges())
	require.Equal(t, expectedVersion, c.GetView().Version)
}

func TestNodeFindsItsOnlyPathToControllerLeader(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c, topic := startCluster(t, seed, 9)
		leader := c.WaitForLeader(identity.ControllerGroupID)
		voters := slices.DeleteFunc(listVoters(c, identity.ControllerGroupID), func(node *coretest.Node) bool { return node == leader })
		// Two voters reach only each other and the node that ranks last.
		var bridge *coretest.Node
		for row := range c.GetView().Nodes() {
			if node := c.FindNode(row.ID); node != leader && !slices.Contains(voters, node) {
				bridge = node
			}
		}
		cutOff := voters[:2]
		for _, node := range c.Nodes {
			if node != bridge && !slices.Contains(cutOff, node) {
				c.Fabric.Partition([]string{cutOff[0].HostName, cutOff[1].HostName}, []string{node.HostName})
			}
		}
		waitForVersion(c, commitChange(t, c, topic))
	})
}

func TestRemovedControllerReplicaDoesNotServeFrozenMetadata(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c, topic := startCluster(t, seed, 8)
		removed := c.WaitForLeader(identity.ControllerGroupID)
		c.Fabric.Isolate(removed.HostName)
		_, err := coretest.Await(removed, removed.Agent.SyncView)
		require.True(t, errcode.IsRetryable(err), "SyncView on an isolated leader: %v", err)

		_, err = c.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: removed.Agent.GetNodeID()}})
		require.NoError(t, err)
		c.WaitUntilBalanced()
		version := commitChange(t, c, topic)
		c.Fabric.Heal()

		require.Less(t, waitForVersion(c, version), 3*time.Second)
		c.WaitUntil("the drained node has deleted its replicas", func() bool { return removed.Host.GetStats().ReplicaCount == 0 })
	})
}

func TestClusterRestartsWithAllAddressesNew(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c, topic := startCluster(t, seed, 9)
		expectedCounters := c.GetView().Counters
		for _, node := range c.Nodes {
			node.Network.PowerOff() // the old address stays silent
			node.Kill()
			node.HostName += "-moved"
			node.Config.JoinAddresses = []string{"host-9-moved:9093"}
		}
		for _, node := range c.Nodes {
			node.Start()
		}
		startTime := c.Simulator.Now()
		for _, groupID := range topic.Groups {
			c.WaitForLeader(groupID)
		}
		waitForSoftState(c, topic.Groups)
		require.Less(t, c.Simulator.Now().Sub(startTime), 2*time.Second)

		c.WaitUntilBalanced()
		view := c.GetView()
		require.Equal(t, expectedCounters, view.Counters)
		for row := range view.Nodes() {
			require.Equal(t, c.FindNode(row.ID).Config.AdvertisedAddresses, row.Addresses)
		}
	})
}

func TestDataPathAndSoftStateWorkWithoutControllerQuorum(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 12})
		groupID := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 9}).Groups[0]
		c.WaitUntilBalanced()
		for _, node := range listVoters(c, identity.ControllerGroupID)[:3] {
			node.Kill()
		}
		c.Simulator.RunFor(5 * time.Second)

		restarted := c.WaitForLeader(groupID)
		restartedID := restarted.Agent.GetNodeID()
		restarted.Kill()
		require.Less(t, waitForAllNodes(c, "suspects the killed node", func(node *coretest.Node) bool {
			return !node.Agent.IsLive(restartedID)
		}), 100*time.Millisecond)
		require.NoError(t, c.WaitForLeader(groupID).Append(groupID, "value").Err)
		require.Less(t, waitForSoftState(c, []identity.GroupID{groupID}), 100*time.Millisecond)

		restarted.HostName += "-moved"
		restarted.Start()
		require.True(t, restarted.Agent.IsReady())
		require.Less(t, waitForSoftState(c, []identity.GroupID{groupID}), 500*time.Millisecond)

		status, err := coretest.Await(restarted, restarted.Agent.GetClusterStatus)
		require.NoError(t, err)
		require.False(t, status.IsAvailable || status.IsHealthy || status.IsBalanced)
		require.Empty(t, status.ControllerLeader)
		require.Equal(t, 1, status.LeaderlessGroupCount)
		require.Len(t, slices.DeleteFunc(status.Nodes, func(node controller.NodeStatus) bool { return node.IsLive }), 3)
	})
}

func TestRefreshLeadersAsksMembersWhenNoSourceAnswers(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 7})
	topic := c.CreateTopic("events", 14, metadata.TopicSettings{ReplicaCount: 1})
	c.WaitUntilBalanced()
	c.Simulator.RunFor(3 * time.Second) // until every view is saved
	node, member := c.FindNode(6), c.FindNode(7)
	groupID := topic.Groups[slices.IndexFunc(topic.Groups, func(id identity.GroupID) bool { return c.FindLeader(id) == member })]
	for _, other := range c.Nodes {
		if other != member {
			c.Fabric.Block(node.HostName, other.HostName)
		}
	}
	node.Kill()
	node.Start()
	require.Zero(t, node.Agent.GetLeader(groupID))

	isRefreshed := false
	node.Agent.RefreshLeaders([]identity.GroupID{groupID}, func() { isRefreshed = true })
	require.True(t, c.Simulator.RunUntil(20*time.Millisecond, func() bool { return isRefreshed }))
	require.EqualValues(t, 7, node.Agent.GetLeader(groupID).NodeID)
}

func TestRestartedNodeReceivesDeltasAndDamagedViewIsFetchedAgain(t *testing.T) {
	damages := map[string]struct {
		apply                 func(*coretest.Node) error
		expectedFullViewCount uint64
	}{
		"intact":          {func(*coretest.Node) error { return nil }, 0},
		"missing":         {func(node *coretest.Node) error { return node.FS.Remove(viewPath) }, 1},
		"corrupt":         {func(node *coretest.Node) error { return node.FS.FlipBit(viewPath, 100) }, 1},
		"missing changes": {func(node *coretest.Node) error { return node.FS.Remove(viewPath + ".changes") }, 1},
		"corrupt changes": {func(node *coretest.Node) error { return node.FS.FlipBit(viewPath+".changes", 1) }, 1},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			c, topic := startCluster(t, 1, 7)
			expectedCounters, node := c.GetView().Counters, c.FindNode(7)
			workload := c.StartWorkload(topic.Groups)
			c.Simulator.RunFor(200 * time.Millisecond)
			node.Kill()
			require.NoError(t, damage.apply(node))
			version := commitChange(t, c, topic)
			node.Start()

			require.Less(t, waitForVersion(c, version), 200*time.Millisecond)
			require.Equal(t, damage.expectedFullViewCount, node.Agent.GetStats().ReceivedFullViewCount)
			c.WaitUntilBalanced()
			workload.Finish()
			require.Equal(t, expectedCounters, c.GetView().Counters)
		})
	}
}

func TestNodeWithoutJoinAddressesFetchesLostViewFromPeerThatDialsIt(t *testing.T) {
	c, _ := startCluster(t, 1, 3)
	node := c.Nodes[0]
	node.Kill()
	require.NoError(t, node.FS.Remove(viewPath))
	node.Config.JoinAddresses = nil
	node.Start()
	require.Less(t, c.WaitUntil("the node is ready", node.Agent.IsReady), time.Second)
}

func TestMemberWithoutViewDoesNotSuggestInit(t *testing.T) {
	c, _ := startCluster(t, 1, 6)
	voters := listVoters(c, identity.ControllerGroupID)
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		require.NoError(t, node.FS.Remove(viewPath))
		node.Start()
		var syncErr error
		node.Agent.SyncView(func(_ *metadata.View, err error) { syncErr = err })
		c.WaitUntil("the request fails", func() bool { return syncErr != nil })
		require.ErrorIs(t, syncErr, errcode.ErrUnavailable)
		expected := "waits for a peer to supply the cluster metadata"
		if slices.Contains(voters, node) {
			expected = "no controller leader is known"
		}
		require.ErrorContains(t, syncErr, expected)
		node.Kill()
	}
}

func TestNodeWithSecondsOfDelayJoinsAndFollowsView(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		const delay = 2 * time.Second
		c, topic := startCluster(t, seed, 6)
		node := c.AddNode("delayed")
		for _, other := range c.Nodes {
			c.Fabric.SetDelay(node.HostName, other.HostName, delay)
		}
		node.Start()
		node.WaitUntilReady()
		c.WaitUntil("the node is a voter", func() bool {
			view := c.Nodes[0].Agent.GetView()
			return view.CountReplicas(node.Agent.GetNodeID()) > 0 && view.CountMoves() == 0
		})
		require.Positive(t, node.Host.GetStats().ReplicaCount)
		require.Less(t, waitForVersion(c, commitChange(t, c, topic)), 5*delay)

		// The cluster status counts the replicas of a delayed node as missing, so the test asks their leaders.
		nodeID := node.Agent.GetNodeID()
		expectedCount := c.Nodes[0].Agent.GetView().CountReplicas(nodeID)
		c.WaitUntil("the node has caught up", func() bool { return countHealthyVoters(c, nodeID) == expectedCount })
		require.False(t, c.Simulator.RunUntil(10*delay, func() bool { return countHealthyVoters(c, nodeID) < expectedCount }))
	})
}

// countHealthyVoters returns the number of groups whose leader has a reachable, caught-up voter on nodeID.
func countHealthyVoters(c *coretest.Cluster, nodeID identity.NodeID) (voterCount int) {
	isHealthyVoter := func(f raft.FollowerStatus) bool { return f.Member.NodeID == nodeID && f.IsVoter && f.IsHealthy }
	for group := range c.Nodes[0].Agent.GetView().GroupsOnNode(nodeID) {
		if slices.ContainsFunc(c.Nodes, func(leader *coretest.Node) bool {
			return slices.ContainsFunc(leader.Host.ListFollowers(group.ID), isHealthyVoter)
		}) {
			voterCount++
		}
	}
	return voterCount
}

func TestViewIsDurableBeforeReplicasChange(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		c, topic := startCluster(t, seed, 6)
		node := c.AddNode("newcomer")
		// requireDurableChange cuts the power at the moment the replica count changes.
		requireDurableChange := func() {
			previousCount := node.Host.GetStats().ReplicaCount
			require.True(t, c.Simulator.RunUntil(time.Minute, func() bool { return node.Host.GetStats().ReplicaCount != previousCount }))
			node.PowerOff()
			node.Start()
			require.NotEqual(t, previousCount, node.Agent.GetView().CountReplicas(node.Agent.GetNodeID()))
		}
		node.Start()
		requireDurableChange()
		c.WaitUntilBalanced()
		deleteTopic(t, c, topic)
		requireDurableChange()
	})
}
