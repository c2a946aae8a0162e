package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

const (
	seedCount       = 3
	deadNodeTimeout = 10 * time.Second
)

// fixture is a simulated cluster with one topic.
type fixture struct {
	*coretest.Cluster
	t     *testing.T
	topic metadata.Topic
}

// layout is the initial size of a fixture.
type layout struct{ nodeCount, partitionCount, replicaCount int }

func newFixture(t *testing.T, seed uint64, size layout) *fixture {
	t.Helper()
	cluster := coretest.NewCluster(t, coretest.Config{
		Seed: seed, NodeCount: size.nodeCount,
		Configure: func(config *core.Config) { config.DeadNodeTimeout = deadNodeTimeout },
	})
	topic := cluster.CreateTopic("events", size.partitionCount, metadata.TopicSettings{ReplicaCount: size.replicaCount})
	cluster.WaitUntilBalanced()
	return &fixture{Cluster: cluster, t: t, topic: topic}
}

func runFixtures(t *testing.T, size layout, test func(t *testing.T, f *fixture)) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) { test(t, newFixture(t, seed, size)) })
}

func (f *fixture) commitRequest(request controller.Request) {
	f.t.Helper()
	_, err := f.Submit(request)
	require.NoError(f.t, err)
}

func (f *fixture) drainNode(nodeID identity.NodeID) {
	f.commitRequest(controller.Request{DrainNode: &controller.DrainNode{NodeID: nodeID}})
}

func (f *fixture) undrainNode(nodeID identity.NodeID) {
	f.commitRequest(controller.Request{UndrainNode: &controller.UndrainNode{NodeID: nodeID}})
}

func (f *fixture) getController() *coretest.Node { return f.WaitForLeader(identity.ControllerGroupID) }

// getStatus asks the controller leader once.
func (f *fixture) getStatus() controller.Status {
	f.t.Helper()
	leader := f.getController()
	status, err := coretest.Await(leader, leader.Agent.GetClusterStatus)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) getNodeStatus(nodeID identity.NodeID) controller.NodeStatus {
	nodes := f.getStatus().Nodes
	return nodes[slices.IndexFunc(nodes, func(node controller.NodeStatus) bool { return node.ID == nodeID })]
}

func (f *fixture) getGroup(groupID identity.GroupID) metadata.Group {
	group, _ := f.GetView().GetGroup(groupID)
	return group
}

// listDataOnlyVoters returns the voters of a group that hold no controller replica.
func (f *fixture) listDataOnlyVoters(groupID identity.GroupID) []*coretest.Node {
	controllerGroup := f.getGroup(identity.ControllerGroupID)
	var nodes []*coretest.Node
	for _, voter := range f.getGroup(groupID).Voters {
		if _, isMember := controllerGroup.FindMember(voter.NodeID); !isMember {
			nodes = append(nodes, f.FindNode(voter.NodeID))
		}
	}
	return nodes
}

// separateNodes cuts nodes off from all others, but not from each other.
func (f *fixture) separateNodes(nodes []*coretest.Node) {
	for _, other := range f.Nodes {
		for _, node := range nodes {
			if !slices.Contains(nodes, other) {
				f.Fabric.Partition([]string{node.HostName}, []string{other.HostName})
			}
		}
	}
}

// stepUntil stops the simulation at the first event after which condition holds.
func (f *fixture) stepUntil(condition func() bool) {
	f.t.Helper()
	require.True(f.t, f.Simulator.RunUntil(coretest.Timeout, condition))
}

// requireConvergence waits until the cluster is balanced, and compares the metadata
// with the Raft configurations and with the replicas that the nodes host.
func (f *fixture) requireConvergence() {
	f.t.Helper()
	var view *metadata.View
	f.WaitUntil("every node hosts exactly its replicas", func() bool {
		status := f.WaitUntilBalanced()
		view = f.GetView()
		return view.Version == status.ViewVersion && !slices.ContainsFunc(status.Nodes, func(row controller.NodeStatus) bool {
			node := f.FindNode(row.ID)
			return node != nil && node.Host.GetStats().ReplicaCount != row.ReplicaCount
		})
	})
	for group := range view.Groups() {
		status, _ := f.WaitForLeader(group.ID).Host.GetStatus(group.ID)
		require.ElementsMatch(f.t, group.Voters, status.Configuration.ListMembers(), "members of group %d", group.ID)
	}
}
