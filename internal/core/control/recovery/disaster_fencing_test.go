package recovery_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

func areAllRetired(nodes nodeList) bool {
	return !slices.ContainsFunc(nodes, func(node *coretest.Node) bool { return !node.IsRetired })
}

// requireNoLeader checks after every task for a while.
func (f *fixture) requireNoLeader(nodes nodeList) {
	f.t.Helper()
	require.False(f.t, f.Simulator.RunUntil(5*time.Second, func() bool {
		return findServingNode(nodes, f.groupIDs[0]) != nil || findServingNode(nodes, identity.ControllerGroupID) != nil
	}), "a lost node leads a group")
}

// submitThrough repeats request until the controller of node has committed it.
func (f *fixture) submitThrough(node *coretest.Node, request controller.Request) {
	f.WaitUntil("the controller of "+node.HostName+" commits a request", func() bool {
		_, err := coretest.Await(node, func(done func(*metadata.View, error)) { node.Agent.Submit(request, done) })
		return err == nil
	})
}

func (f *fixture) newTopicRequest(name string) controller.Request {
	return controller.Request{CreateTopic: &controller.CreateTopic{
		ID: identity.NewToken(f.Random), Name: name, PartitionCount: 1, Settings: metadata.TopicSettings{ReplicaCount: 1},
	}}
}

func TestReturningMajorityElectsNoLeader(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		lost := f.Nodes[:3]
		f.appendValue(f.Nodes, f.groupIDs[0], "value")
		f.appendValue(f.Nodes, f.groupIDs[0], "stores the commit index")
		f.Simulator.RunFor(time.Second)
		runOnEach(lost, (*coretest.Node).Kill)
		f.runRecovery(f.getCoordinator())

		runOnEach(lost, (*coretest.Node).Start)
		f.requireNoLeader(lost)
		require.True(t, areAllRetired(lost))

		f.cutOff(lost...)
		runOnEach(lost, (*coretest.Node).Kill, (*coretest.Node).Start)
		f.requireNoLeader(lost)
		for _, node := range lost {
			require.Contains(t, readValues(node, f.groupIDs[0]), "value", "a lost node keeps its records")
		}
	})
}

// Another group has a quorum and no spare node, so it still lists the lost nodes.
func TestLostNodeIsRefusedBeforeItIsRetired(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		f.CreateTopic("wide", 1, metadata.TopicSettings{ReplicaCount: 5})
		f.WaitUntilBalanced()
		voters := f.listVoters(f.groupIDs[0])
		runOnEach(voters[1:], (*coretest.Node).Kill)
		f.runRecovery(voters[0])

		runOnEach(voters[1:], (*coretest.Node).Start)
		require.False(t, f.Simulator.RunUntil(5*time.Second, func() bool { return voters[0].Transport.GetBootID(voters[1].Agent.GetNodeID()) != 0 }))
		require.True(t, areAllRetired(voters[1:]))
		require.Equal(t, 5, f.GetView().CountNodes())
	})
}

func TestSecondHistoryOfCutOffNodesEndsAtTheFirstContact(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		groupID, lost, survivors := f.groupIDs[0], slices.Clone(f.Nodes[:3]), slices.Clone(f.Nodes[3:])
		owners := f.watchIDOwners()
		f.appendValue(f.Nodes, groupID, "common")
		f.Simulator.RunFor(time.Second)
		runOnEach(lost, (*coretest.Node).Kill)
		f.runRecovery(survivors[0])

		// The other side admits nodes, creates a topic and retires a survivor.
		lost = append(lost, f.AddNode("stray-1"), f.AddNode("stray-2"))
		newcomer := f.AddNode("newcomer")
		f.cutOff(lost...)
		runOnEach(append(nodeList{newcomer}, lost...), (*coretest.Node).Start, (*coretest.Node).WaitUntilReady)
		f.submitThrough(survivors[0], f.newTopicRequest("recovered"))
		removedID := survivors[1].Agent.GetNodeID()
		f.submitThrough(lost[0], controller.Request{RemoveNode: &controller.RemoveNode{NodeID: removedID}})
		f.WaitUntil("the other side retires a survivor", func() bool { return lost[0].Agent.GetView().IsNodeRetired(removedID) })
		f.submitThrough(lost[0], f.newTopicRequest("stray"))
		require.Equal(t, 1, f.appendValue(lost, groupID, "second history"))
		require.Equal(t, 1, f.appendValue(survivors, groupID, "recovered"))
		f.Simulator.RunFor(time.Second)

		// That survivor reaches only the other side at first, which refuses its probes.
		f.Fabric.Heal()
		f.cutOff(survivors[0], newcomer)
		f.Simulator.RunFor(8 * time.Second)
		f.Fabric.Heal()
		f.WaitUntil("the other side has stopped", func() bool { return areAllRetired(lost) })
		f.requireNoLeader(lost)
		require.False(t, survivors[0].IsRetired || survivors[1].IsRetired)
		replaceNodes(lost)
		f.requireConvergence()
		f.requireValues(groupID, "common", "recovered")
		_, hasStrayTopic := f.GetView().GetTopic("stray")
		require.False(t, hasStrayTopic)
		require.Len(t, owners.nodes, 13)
	})
}

func TestLostNodeServesNoLostRecordUnderTheNewLeader(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID, survivor, lost := f.groupIDs[0], f.Nodes[0], f.Nodes[1:]
		f.cutOff(survivor)
		f.Simulator.RunFor(3 * time.Second)
		f.appendValue(lost, groupID, "lost")
		f.runRecovery(survivor)
		f.appendValue(f.Nodes[:1], groupID, "recovered")
		f.Fabric.Heal()
		f.WaitUntil("the lost nodes have stopped", func() bool { return areAllRetired(lost) })

		lost[0].Agent.ObserveLeader(groupID, survivor.Agent.GetLeader(groupID))
		reads := []forward.Read{{Query: forward.Query{GroupID: groupID, MaxBytes: 1 << 10}}}
		f.WaitUntil("the read reaches the new leader", func() bool {
			_, err := coretest.Await(lost[0], func(done func(struct{}, error)) {
				lost[0].Router.Read(reads, func() { done(struct{}{}, reads[0].Err) })
			})
			return !errors.Is(err, errcode.ErrNotLeader)
		})
		require.ErrorContains(t, reads[0].Err, "precedes a disaster recovery")
	})
}

// The coordinator fails before any other node has its view, and then the majority returns after all.
func TestInterruptedRecoveryDoesNotOverwriteAClusterThatResumed(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		founder, others := f.Nodes[0], f.Nodes[1:]
		lostIDs := listNodeIDs(others[1:])
		runOnEach(others[1:], (*coretest.Node).Kill)
		founder.Recovery.ApplyDisaster(lostIDs, func(error) {})
		require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool { return founder.Agent.GetView().History.RecoveryCount > 0 }))
		f.cutOff(founder)
		f.WaitUntil("the founder stores its view", func() bool { return founder.Agent.GetStoredHistory().RecoveryCount > 0 })
		founder.PowerOff()
		runOnEach(others[1:], (*coretest.Node).Start)
		f.Simulator.RunFor(3 * time.Second)
		f.submitThrough(others[0], f.newTopicRequest("resumed"))

		f.Fabric.Heal()
		founder.Start()
		f.Simulator.RunFor(10 * time.Second)
		for _, node := range others {
			require.False(t, node.IsRetired, node.HostName)
			require.Zero(t, node.Agent.GetView().History, node.HostName)
		}
		_, err := coretest.Await(founder, founder.Recovery.PlanDisaster)
		require.ErrorContains(t, err, "diverged")
		require.Empty(t, founder.Agent.ListLinkedNodes())
		replaceNodes(f.Nodes[:1])
		f.requireConvergence()
	})
}

// The lost nodes have a controller, which has not committed the new lineage of the survivor.
func TestRunningMajorityStopsAfterTheSurvivorHasRebooted(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		survivor, lost := f.Nodes[0], f.Nodes[1:]
		f.cutOff(survivor)
		runOnEach(nodeList{survivor}, (*coretest.Node).PowerOff, (*coretest.Node).Start)
		f.runRecovery(survivor)
		f.Simulator.RunFor(3 * time.Second)
		require.NotNil(t, findServingNode(lost, identity.ControllerGroupID))

		f.Fabric.Heal()
		f.WaitUntil("the lost nodes have stopped", func() bool { return areAllRetired(lost) })
		require.False(t, survivor.IsRetired)
	})
}

// Only its address tells the copy from the survivor of the previous test.
func TestRecoveredDrillStopsNoProductionNodeThatDialsIt(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		configure := func(config *core.Config) { config.JoinAddresses = []string{"host-1:9093", "drill:9093"} }
		f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 3, Configure: configure})}
		f.WaitUntilBalanced()
		f.Simulator.RunFor(3 * time.Second)
		original, drill := f.Nodes[0], &fixture{t: t, Cluster: f.NewSibling()}
		original.Kill()
		duplicate := drill.AddCopy(original, original.FS.Backup(coretest.DataDirectory), "drill")
		duplicate.Config.JoinAddresses = []string{duplicate.GetPeerAddress()}
		f.cutOff(duplicate)
		duplicate.Start()
		f.Simulator.RunFor(3 * time.Second)
		require.Equal(t, listNodeIDs(f.Nodes[1:]), drill.runRecovery(duplicate).LostNodeIDs)

		f.Fabric.Heal()
		refusedCount := duplicate.Transport.GetStats().RefusedHandshakeCount
		f.WaitUntil("the drill refuses further probes", func() bool {
			require.False(t, f.Nodes[1].IsRetired || f.Nodes[2].IsRetired)
			return duplicate.Transport.GetStats().RefusedHandshakeCount > refusedCount+2
		})
		original.Start()
		f.WaitUntilHealthy()
	})
}

func TestRecoveryThatIsAbandonedDuringItsSurveyGivesUpNoNode(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		survivor, lostIDs, isAbandoned := f.Nodes[0], listNodeIDs(f.Nodes[1:]), false
		replaceNodes(f.Nodes[1:])
		_, err := coretest.Await(survivor, func(done func(struct{}, error)) {
			survivor.Recovery.ApplyDisasterForClient(lostIDs, true, func() bool { return isAbandoned }, func(err error) { done(struct{}{}, err) })
			isAbandoned = true
		})
		require.ErrorContains(t, err, "abandoned")
		require.False(t, survivor.Agent.GetView().IsNodeExcluded(lostIDs[0]))
	})
}
