package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func newCheckedRemoval(nodeID identity.NodeID) controller.Request {
	return controller.Request{RemoveNode: &controller.RemoveNode{NodeID: nodeID, ChecksNodeCount: true}}
}

func (f *fixture) requireStopRefused(nodeID identity.NodeID, expectedBlocker string) {
	f.t.Helper()
	require.Contains(f.t, strings.Join(f.checkStop(nodeID).Blockers, "; "), expectedBlocker)
	_, err := f.Submit(newMaintenanceRequest(nodeID, time.Hour))
	require.ErrorIs(f.t, err, controller.ErrQuorumAtRisk)
}

// setDiskUsage fills fraction of the node's disk with the files of another program.
func (f *fixture) setDiskUsage(node *coretest.Node, fraction float64) {
	node.FS.SetForeignBytes(int64(fraction * float64(node.Store.GetUsage().TotalBytes)))
	f.Simulator.RunFor(2 * controller.ReportInterval)
}

func TestStopCheckDoesNotCountAnExitingNode(t *testing.T) {
	runFixtures(t, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(_ *testing.T, f *fixture) {
		f.FindNode(3).Agent.AnnounceDeparture()
		f.requireStopRefused(2, "(ID 3) is exiting")
	})
}

func TestStopCheckRefusesAStopThatEndsAppends(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	f.setDiskUsage(f.FindNode(3), 0.96)
	f.requireStopRefused(2, "(ID 3) is out of disk space")
	require.Empty(t, f.checkStop(3).Groups)

	f.setDiskUsage(f.FindNode(2), 0.96)
	require.Empty(t, f.checkStop(2).Groups, "appends fail already, and growing a disk may need a stop")
}

func TestStopCheckCoversAnEarlierIncarnationThatRuns(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 5, partitionCount: 1, replicaCount: 1})
	f.slowDownCopies()
	f.Simulator.RunFor(15 * time.Second)
	original := f.WaitForLeader(f.topic.Groups[0])
	original.Kill()
	empty := f.AddNode("without-volume")
	empty.Config.Name = original.Config.Name
	empty.Start()
	empty.WaitUntilReady()
	newestID := empty.Agent.GetNodeID()
	empty.Kill()
	original.Start()
	f.Simulator.RunFor(2 * time.Second)
	f.requireStopRefused(newestID, "events/0")
}

func TestVoterThatReceivesNoAppendsIsNotCaughtUp(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	groupID := f.topic.Groups[0]
	f.setDiskUsage(f.FindNode(3), 0.99)
	require.NoError(t, f.WaitForLeader(groupID).Append(groupID, "value").Err)
	require.False(t, f.getStatus().IsHealthy)
	require.Equal(t, 1, f.checkStop(3).LaggingReplicaCount)
}

func TestDeadNodeIsNoCapacityForARemoval(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 6, partitionCount: 6, replicaCount: 5})
	f.FindNode(6).Kill()
	f.WaitUntil("the dead node is repaired", func() bool { return f.GetView().CountReplicas(6) == 0 })
	require.Contains(t, strings.Join(f.previewDrain(2).Shortages, "; "), "needs 1 more active node")
	_, err := f.Submit(newCheckedRemoval(2))
	require.ErrorIs(t, err, metadata.ErrTooFewNodes)
	f.commitRequest(newCheckedRemoval(6))
}

func TestShortNetworkPartitionDoesNotSkipTheRemovalCheck(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	node := f.listControllerFollowers()[0]
	nodeID := node.Agent.GetNodeID()
	f.Fabric.Isolate(node.HostName)
	f.Simulator.RunFor(3 * time.Second)
	_, err := f.Submit(newCheckedRemoval(nodeID))
	require.ErrorIs(t, err, metadata.ErrTooFewNodes)

	f.Fabric.Heal()
	node.Kill()
	f.commitRequest(newCheckedRemoval(nodeID))
}

func TestSilentNodeIsNotConfirmedAfterARestartOfAllOthers(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 7, partitionCount: 1, replicaCount: 3})
	f.FindNode(7).PowerOff()
	others := f.ListRunningNodes()
	for _, node := range others {
		node.Kill()
	}
	for _, node := range others {
		node.Start()
	}
	status := f.getNodeStatus(7)
	require.True(t, status.IsLive, "the new leader has yet to reach the node")
	require.Equal(t, new(false), status.IsConfirmed)
}

func TestNewNodeAwaitsReplicasUntilItHasItsShare(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 20, replicaCount: 3}, func(t *testing.T, f *fixture) {
		f.listControllerFollowers()[0].Kill()
		leader := f.getController()
		f.AddNode("added").Start()
		f.stepUntil(func() bool { return leader.Agent.GetView().LastNodeID == 6 })
		var status controller.NodeStatus
		f.WaitUntil("the node awaits no replica", func() bool {
			status = f.getNodeStatus(6)
			return status.IsLive && !status.IsAwaitingReplicas
		})
		require.GreaterOrEqual(t, status.ReplicaCount, 8)
	})
}

func TestStopCheckNeedsAQuorumWhoseVotersReachEachOther(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	left, right := f.FindNode(2), f.FindNode(3)
	f.Fabric.Block(left.HostName, right.HostName)
	f.waitForProblems(map[string]string{left.HostName: "link-faulty", right.HostName: "link-faulty"})
	f.requireStopRefused(1, "(ID 2) is without a working link to another voter")
	require.Empty(t, f.checkStop(2).Groups)
}

func TestRestartInMaintenanceDoesNotSkipTheRemovalCheck(t *testing.T) {
	for name, stopNode := range map[string]func(*fixture, *coretest.Node){
		"announced exit": func(f *fixture, node *coretest.Node) {
			node.Agent.AnnounceDeparture()
			f.Simulator.RunFor(time.Second)
			node.Kill()
		},
		"refused connections": func(_ *fixture, node *coretest.Node) { node.Kill() },
		"long reboot": func(f *fixture, node *coretest.Node) {
			node.PowerOff()
			f.Simulator.RunFor(2 * deadNodeTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
			node := f.listControllerFollowers()[0]
			nodeID := node.Agent.GetNodeID()
			f.commitRequest(newMaintenanceRequest(nodeID, time.Hour))
			f.Simulator.RunFor(time.Second)
			stopNode(f, node)
			f.Simulator.RunFor(time.Second)
			_, err := f.Submit(newCheckedRemoval(nodeID))
			require.ErrorIs(t, err, metadata.ErrTooFewNodes)
			require.ErrorContains(t, err, "until its maintenance ends")

			f.commitRequest(controller.Request{EndMaintenance: &controller.EndMaintenance{NodeID: nodeID}})
			f.commitRequest(newCheckedRemoval(nodeID))
		})
	}
}

func TestNodeThatIsDownInMaintenanceIsRemovedBesideASpare(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 4, partitionCount: 4, replicaCount: 3})
	node := f.listControllerFollowers()[0]
	nodeID := node.Agent.GetNodeID()
	f.commitRequest(newMaintenanceRequest(nodeID, time.Hour))
	node.PowerOff()
	f.Simulator.RunFor(2 * deadNodeTimeout)
	f.commitRequest(newCheckedRemoval(nodeID))
	f.WaitUntil("the node is retired", func() bool { return f.GetView().IsNodeRetired(nodeID) })
}

func TestStopCheckSeesABrokenLinkBeforeItsVerdict(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	left, right := f.FindNode(2), f.FindNode(3)
	requireUnconfirmed := func() {
		t.Helper()
		check := f.checkStop(1)
		require.Contains(t, strings.Join(check.Blockers, "; "), "(ID 2) is without a working link to another voter")
		require.True(t, check.IsTransient, "the link may only await its first dial")
	}
	f.Fabric.Block(left.HostName, right.HostName)
	f.Simulator.RunFor(2 * time.Second)
	requireUnconfirmed()

	// The restart of one end discards the evidence of the health tracker.
	f.Simulator.RunFor(4 * time.Second)
	left.Kill()
	f.Simulator.RunFor(3 * time.Second)
	left.Start()
	f.Simulator.RunFor(4 * time.Second)
	requireUnconfirmed()

	f.Fabric.Heal()
	f.WaitUntil("the stop is safe", func() bool { return len(f.checkStop(1).Groups) == 0 })
}
