package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// cleanupTime is how long a node may keep state for a retired one.
const cleanupTime = 15 * time.Second

// viewQueueName is the queue on which a node stores its view.
const viewQueueName = "storage-documents"

type nodeList = []*coretest.Node

type shape struct{ nodeCount, partitionCount, replicaCount int }

func newFixture(t *testing.T, seed uint64, size shape) *fixture {
	return newFixtureWithVersions(t, seed, size, version.Supported)
}

func newFixtureWithVersions(t *testing.T, seed uint64, size shape, versions version.Range) *fixture {
	configure := func(config *core.Config) { config.DeadNodeTimeout, config.Versions = 10*time.Second, versions }
	f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: size.nodeCount, Configure: configure})}
	f.groupIDs = f.CreateTopic("events", size.partitionCount, metadata.TopicSettings{ReplicaCount: size.replicaCount}).Groups
	f.WaitUntilBalanced()
	f.Simulator.RunFor(3 * time.Second) // all nodes store their views
	return f
}

func runDisaster(t *testing.T, size shape, test func(*testing.T, *fixture)) {
	t.Parallel()
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) { test(t, newFixture(t, seed, size)) })
}

func runOnEach(nodes nodeList, actions ...func(*coretest.Node)) {
	for _, action := range actions {
		for _, node := range nodes {
			action(node)
		}
	}
}

func omitNodes(nodes nodeList, omitted ...*coretest.Node) nodeList {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *coretest.Node) bool { return slices.Contains(omitted, node) })
}

func listNodeIDs(nodes nodeList) (nodeIDs []identity.NodeID) {
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.Agent.GetNodeID())
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

func (f *fixture) getGroup(groupID identity.GroupID) metadata.Group {
	group, exists := f.GetView().GetGroup(groupID)
	require.True(f.t, exists)
	return group
}

func (f *fixture) listVoters(groupID identity.GroupID) (voters nodeList) {
	for _, voter := range f.getGroup(groupID).Voters {
		voters = append(voters, f.FindNode(voter.NodeID))
	}
	return voters
}

// cutOff separates nodes from all others.
func (f *fixture) cutOff(nodes ...*coretest.Node) {
	for _, inner := range nodes {
		for _, outer := range omitNodes(f.Nodes, nodes...) {
			f.Fabric.Partition([]string{inner.HostName}, []string{outer.HostName})
		}
	}
}

// findServingNode returns nil if none of nodes leads the group.
func findServingNode(nodes nodeList, groupID identity.GroupID) *coretest.Node {
	for _, node := range nodes {
		if node.IsRunning() {
			if status, _ := node.Host.GetStatus(groupID); status.IsServing {
				return node
			}
		}
	}
	return nil
}

// appendValue returns the offset that a leader among nodes has acknowledged.
func (f *fixture) appendValue(nodes nodeList, groupID identity.GroupID, value string) (offset int) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("group %d acknowledges %q", groupID, value), func() bool {
		leader := findServingNode(nodes, groupID)
		if leader == nil {
			return false
		}
		proposal := leader.Append(groupID, value)
		require.NotErrorIs(f.t, proposal.Err, errcode.ErrUnknownOutcome)
		offset = int(proposal.Result.Value)
		return proposal.Err == nil
	})
	return offset
}

func readValues(node *coretest.Node, groupID identity.GroupID) (values []string) {
	for _, record := range node.ReadRecords(groupID) {
		values = append(values, string(record.Value))
	}
	return values
}

// requireValues checks every voter of an idle group.
func (f *fixture) requireValues(groupID identity.GroupID, expected ...string) {
	f.t.Helper()
	for _, node := range f.listVoters(groupID) {
		require.Equal(f.t, expected, readValues(node, groupID), "group %d on %s", groupID, node.HostName)
	}
}

func (f *fixture) planDisaster(coordinator *coretest.Node) recovery.DisasterPlan {
	f.t.Helper()
	plan, err := coretest.Retry(f.Cluster, func(*coretest.Node) (recovery.DisasterPlan, error) {
		return coretest.Await(coordinator, coordinator.Recovery.PlanDisaster)
	})
	require.NoError(f.t, err)
	return plan
}

func (f *fixture) applyDisaster(coordinator *coretest.Node, lostNodeIDs []identity.NodeID) error {
	f.t.Helper()
	_, err := coretest.Retry(f.Cluster, func(*coretest.Node) (struct{}, error) {
		return coretest.Await(coordinator, func(done func(struct{}, error)) {
			coordinator.Recovery.ApplyDisaster(lostNodeIDs, func(err error) { done(struct{}{}, err) })
		})
	})
	return err
}

// runRecovery does what `recover apply` does.
func (f *fixture) runRecovery(coordinator *coretest.Node) recovery.DisasterPlan {
	f.t.Helper()
	plan := f.planDisaster(coordinator)
	require.NoError(f.t, f.applyDisaster(coordinator, plan.LostNodeIDs))
	return plan
}

func findGroupRecovery(plan recovery.DisasterPlan, groupID identity.GroupID) recovery.GroupRecovery {
	for _, planned := range plan.Groups {
		if planned.GroupID == groupID {
			return planned
		}
	}
	return recovery.GroupRecovery{}
}

// replaceNodes restarts the machines with empty disks under their names.
func replaceNodes(nodes nodeList) {
	for _, node := range nodes {
		if node.IsRunning() {
			node.Kill()
		}
	}
	runOnEach(nodes, (*coretest.Node).Wipe, (*coretest.Node).Start)
}

// requireConvergence waits for a healthy cluster of the running nodes that keeps nothing of any other.
func (f *fixture) requireConvergence() {
	f.t.Helper()
	nodes := f.ListRunningNodes()
	runOnEach(nodes, (*coretest.Node).WaitUntilReady)
	f.WaitUntilBalanced()
	f.Simulator.RunFor(cleanupTime)
	f.WaitUntilBalanced()
	f.Simulator.RunFor(time.Second)
	view := f.GetView()
	require.Equal(f.t, listNodeIDs(nodes), view.ListNodeIDs())
	for _, node := range nodes {
		directories, err := node.FS.List(coretest.DataDirectory + "/replicas")
		require.NoError(f.t, err)
		replicaCount := view.CountReplicas(node.Agent.GetNodeID())
		require.Equal(f.t, replicaCount, node.Host.GetStats().ReplicaCount)
		for _, name := range directories {
			var replicaID identity.ReplicaID
			_, err := fmt.Sscan(name, &replicaID)
			require.NoError(f.t, err)
			require.False(f.t, view.IsReplicaRetired(replicaID), "directory %s on %s", name, node.HostName)
		}
		require.Less(f.t, node.Transport.CountPeers(), len(nodes))
		require.Equal(f.t, len(nodes), node.Agent.GetStats().PresenceCount)
		for _, status := range node.Host.ListStatuses() {
			group, _ := view.GetGroup(status.GroupID)
			require.Equal(f.t, group.Voters, status.Configuration.ListMembers(), "group %d on %s", group.ID, node.HostName)
		}
	}
	require.Empty(f.t, f.planDisaster(nodes[0]).Groups)
}
