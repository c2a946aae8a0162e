package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const groupsPerNode = 10

// configureZones returns a coretest.Config.Configure for three zones and three join addresses.
func configureZones() func(*core.Config) {
	nodeCount := 0
	return func(config *core.Config) {
		config.Zone = fmt.Sprint("zone-", nodeCount%3)
		config.JoinAddresses = []string{"host-1:9093", "host-2:9093", "host-3:9093"}
		nodeCount++
	}
}

// traffic is the network activity of one process. Frames and bytes count both directions.
type traffic struct{ frameCount, bytes, dialCount uint64 }

func readTraffic(node *coretest.Node) traffic {
	stats := node.Transport.GetStats()
	return traffic{stats.SentFrameCount + stats.ReceivedFrameCount, stats.SentBytes + stats.ReceivedBytes, stats.DialCount}
}

// measureTraffic returns the mean and the maximum, over the running nodes, of the traffic during action.
func measureTraffic(c *coretest.Cluster, action func()) (mean, highest traffic) {
	initial := map[*transport.Transport]traffic{}
	for _, node := range c.ListRunningNodes() {
		initial[node.Transport] = readTraffic(node)
	}
	action()
	var total traffic
	nodes := c.ListRunningNodes()
	for _, node := range nodes {
		before, after := initial[node.Transport], readTraffic(node)
		used := traffic{after.frameCount - before.frameCount, after.bytes - before.bytes, after.dialCount - before.dialCount}
		total = traffic{total.frameCount + used.frameCount, total.bytes + used.bytes, total.dialCount + used.dialCount}
		highest = traffic{max(highest.frameCount, used.frameCount), max(highest.bytes, used.bytes), max(highest.dialCount, used.dialCount)}
	}
	nodeCount := uint64(len(nodes))
	return traffic{total.frameCount / nodeCount, total.bytes / nodeCount, total.dialCount / nodeCount}, highest
}

// startSparseCluster returns an idle cluster in which most nodes share no group.
func startSparseCluster(t *testing.T) (c *coretest.Cluster, leader *coretest.Node) {
	t.Helper()
	t.Parallel()
	c = coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 80, Configure: configureZones()})
	c.Simulator.RunFor(12 * time.Second)
	return c, c.WaitForLeader(identity.ControllerGroupID)
}

// findDistantNode returns a node whose only link is to its source, which is no controller voter.
func findDistantNode(t *testing.T, c *coretest.Cluster) (node, source *coretest.Node) {
	t.Helper()
	voters := listVoters(c, identity.ControllerGroupID)
	for _, node := range c.ListRunningNodes() {
		if peerIDs := node.Agent.ListLinkedNodes(); len(peerIDs) == 1 && !slices.Contains(voters, c.FindNode(peerIDs[0])) {
			return node, c.FindNode(peerIDs[0])
		}
	}
	require.FailNow(t, "every node is linked to a voter or has a watcher")
	return nil, nil
}

func TestReportsRequestsAndPollsNeedNoNewLink(t *testing.T) {
	c, leader := startSparseCluster(t)
	node, _ := findDistantNode(t, c)
	_, highest := measureTraffic(c, func() {
		c.Simulator.RunFor(20 * time.Second)
		status, err := coretest.Await(node, node.Agent.GetClusterStatus)
		require.NoError(t, err)
		require.True(t, status.IsBalanced, status.Blockers)
	})
	require.Zero(t, highest.dialCount)
	require.Less(t, leader.Transport.GetStats().LinkCount, len(c.Nodes)/3)
}

func TestFirstStatusAfterFailureOfUnlinkedNodeShowsIt(t *testing.T) {
	c, leader := startSparseCluster(t)
	for _, fail := range []func(*coretest.Node){(*coretest.Node).Kill, (*coretest.Node).PowerOff} {
		_, source := findDistantNode(t, c)
		fail(source)
		status, err := coretest.Await(leader, leader.Agent.GetClusterStatus)
		require.NoError(t, err)
		for _, node := range status.Nodes {
			require.Equal(t, c.FindNode(node.ID) != nil, node.IsLive, node.Name)
		}
		require.True(t, status.IsHealthy, "the watchers of the failed node must answer: %v", status.Blockers)
	}
}

func TestNodeThatFailsWithItsOnlyObserverIsSuspected(t *testing.T) {
	c, _ := startSparseCluster(t)
	node, source := findDistantNode(t, c)
	nodeID, sourceID := node.Agent.GetNodeID(), source.Agent.GetNodeID()
	node.PowerOff()
	source.PowerOff()
	require.Less(t, waitForAllNodes(c, "suspects the source", func(n *coretest.Node) bool { return !n.Agent.IsLive(sourceID) }), 2*time.Second)
	require.Less(t, waitForAllNodes(c, "suspects the node", func(n *coretest.Node) bool { return !n.Agent.IsLive(nodeID) }), 20*time.Second)
}

func TestNodesLeaveTheirFirstSourceDespiteSlowDials(t *testing.T) {
	t.Parallel()
	const nodeCount = 40
	c := coretest.NewEmptyCluster(t, coretest.Config{Seed: 1, NodeCount: nodeCount, Configure: configureZones()})
	founder, others := c.Nodes[0], c.Nodes[1:]
	for _, from := range others {
		for _, to := range others {
			c.Fabric.SetDelay(from.HostName, to.HostName, 450*time.Millisecond)
		}
	}
	_, err := coretest.Await(founder, founder.Agent.Init)
	require.NoError(t, err)
	c.Simulator.RunFor(30 * time.Second)
	require.Less(t, founder.Transport.GetStats().LinkCount, nodeCount/4)
}

func TestControllerOutageCausesFewDials(t *testing.T) {
	c, _ := startSparseCluster(t)
	for _, voter := range listVoters(c, identity.ControllerGroupID)[2:] {
		voter.Kill()
	}
	c.Simulator.RunFor(6 * time.Second)
	mean, _ := measureTraffic(c, func() { c.Simulator.RunFor(10 * time.Second) })
	require.Less(t, mean.dialCount, uint64(15), "a node that probes in every round dials 40 times")
}

func TestSmallChangeIsStoredAndSuppliedAfterRestartAsDelta(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 7})
	topic := c.CreateTopic("small", 1, metadata.TopicSettings{})
	c.CreateTopic("large", 100, metadata.TopicSettings{})
	c.WaitUntilBalanced()
	c.Simulator.RunFor(3 * time.Second)
	current, lagging := c.FindNode(6), c.FindNode(7)
	expectedFile, err := vfs.ReadFile(current.FS, viewPath)
	require.NoError(t, err)
	lagging.Kill()
	version := commitChange(t, c, topic)
	c.Simulator.RunFor(3 * time.Second)

	for _, node := range c.ListRunningNodes() {
		node.PowerOff()
		node.Start()
		require.Equal(t, version, node.Agent.GetView().Version)
	}
	lagging.Start()
	waitForVersion(c, version)
	require.Zero(t, lagging.Agent.GetStats().ReceivedFullViewCount)
	actualFile, err := vfs.ReadFile(current.FS, viewPath)
	require.NoError(t, err)
	require.Equal(t, expectedFile, actualFile)
}

// BenchmarkGrowth prints the traffic of each phase in the life of a cluster with 50
// replicas per node. Times are simulated, so they exclude CPU time.
func BenchmarkGrowth(b *testing.B) {
	for _, nodeCount := range []int{12, 120, 400} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			for b.Loop() {
				runGrowthPhases(b, nodeCount)
			}
		})
	}
}

func runGrowthPhases(b *testing.B, nodeCount int) {
	c := coretest.NewEmptyCluster(b, coretest.Config{Seed: 1, NodeCount: nodeCount, Configure: configureZones()})
	runPhase := func(name string, action func()) {
		startTime := c.Simulator.Now()
		mean, highest := measureTraffic(c, action)
		b.Logf("phase=%s nodes=%d duration=%v mean=%+v max=%+v", name, nodeCount, c.Simulator.Now().Sub(startTime).Round(time.Millisecond), mean, highest)
		c.Simulator.RunFor(10 * time.Second)
	}
	runPhase("join", func() {
		_, err := coretest.Await(c.Nodes[0], c.Nodes[0].Agent.Init)
		require.NoError(b, err)
		waitForAllNodes(c, "is ready", func(node *coretest.Node) bool { return node.Agent.IsReady() })
		c.WaitUntilBalanced()
	})
	runPhase("create", func() {
		c.CreateTopic("events", groupsPerNode*nodeCount, metadata.TopicSettings{ReplicaCount: 5})
		c.WaitUntilBalanced()
	})
	runPhase("idle", func() { c.Simulator.RunFor(10 * time.Second) })
	runPhase("rebuild", func() {
		c.Nodes[nodeCount/2].Rebuild()
		c.WaitUntilBalanced()
	})
	runPhase("failover", func() {
		leader := c.WaitForLeader(identity.ControllerGroupID)
		leader.PowerOff()
		c.WaitForLeader(identity.ControllerGroupID)
		leader.Start()
		c.WaitUntilHealthy()
	})
	runPhase("controller_outage", func() {
		voters := listVoters(c, identity.ControllerGroupID)[2:]
		for _, node := range voters {
			node.Kill()
		}
		c.Simulator.RunFor(10 * time.Second)
		for _, node := range voters {
			node.Start()
		}
		c.WaitUntilHealthy()
	})
	runPhase("restart", func() {
		for _, node := range c.Nodes {
			node.Kill()
			c.Simulator.Schedule(drawDuration(c, 5*time.Second), node.Start)
		}
		c.Simulator.RunFor(5 * time.Second)
		c.WaitUntilHealthy()
	})
}

func TestWaitingForManyDrainsAddsNoLinkToTheControllerLeader(t *testing.T) {
	t.Parallel()
	configure := configureZones()
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 60, Configure: func(config *core.Config) {
		configure(config)
		config.CatchUpBytesPerSecond = 1000
	}})
	topic := c.CreateTopic("events", 60, metadata.TopicSettings{ReplicaCount: 3})
	for _, groupID := range topic.Groups {
		require.NoError(t, c.WaitForLeader(groupID).Append(groupID, strings.Repeat("x", 64<<10)).Err)
	}
	leader := c.WaitForLeader(identity.ControllerGroupID)
	for _, node := range c.Nodes[40:] {
		_, err := c.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: node.Agent.GetNodeID()}})
		require.NoError(t, err)
	}
	// A stop check of all nodes links the leader to each. The polls must let those links close.
	nodeIDs := c.GetView().ListNodeIDs()
	_, err := coretest.Await(leader, func(done func(controller.StopCheck, error)) { leader.Agent.CheckStop(nodeIDs, done) })
	require.NoError(t, err)
	for range 20 {
		c.Simulator.RunFor(time.Second)
		moves, err := coretest.Await(leader, leader.Agent.ListMoves)
		require.NoError(t, err)
		require.NotEmpty(t, moves)
		require.False(t, slices.ContainsFunc(moves, func(move controller.MoveStatus) bool { return move.State == controller.MoveBlocked }))
		status, err := coretest.Await(leader, leader.Agent.GetClusterStatus)
		require.NoError(t, err)
		require.True(t, status.IsAvailable, status.Blockers)
	}
	require.Less(t, leader.Transport.GetStats().LinkCount, len(c.Nodes)/2)
}

func TestPreviewAndListOfOneDrainDialNoNode(t *testing.T) {
	t.Parallel()
	configure := configureZones()
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 40, Configure: func(config *core.Config) {
		configure(config)
		config.CatchUpBytesPerSecond = 1000
	}})
	for _, groupID := range c.CreateTopic("events", 40, metadata.TopicSettings{ReplicaCount: 3}).Groups {
		require.NoError(t, c.WaitForLeader(groupID).Append(groupID, strings.Repeat("x", 64<<10)).Err)
	}
	leader, drainedID := c.WaitForLeader(identity.ControllerGroupID), c.Nodes[30].Agent.GetNodeID()
	_, err := c.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: drainedID}})
	require.NoError(t, err)
	c.Simulator.RunFor(12 * time.Second) // for the reports, and for unused links to close

	expected := leader.Transport.GetStats().DialCount
	preview, err := coretest.Await(leader, func(done func(controller.DrainPreview, error)) { leader.Agent.PreviewDrain(drainedID, done) })
	require.NoError(t, err)
	moves, err := coretest.Await(leader, leader.Agent.ListMoves)
	require.NoError(t, err)
	require.Equal(t, expected, leader.Transport.GetStats().DialCount)
	require.NotEmpty(t, moves)
	require.Len(t, preview.Moves, len(moves))
	for _, move := range slices.Concat(preview.Moves, moves) {
		require.Greater(t, move.TotalBytes, int64(64<<10))
		require.NotEqual(t, controller.MoveBlocked, move.State, move.BlockedReason)
	}
}
