package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

const slowBytesPerSecond = 1 << 20

func newMaintenanceRequest(nodeID identity.NodeID, ttl time.Duration) controller.Request {
	return controller.Request{StartMaintenance: &controller.StartMaintenance{NodeID: nodeID, TTL: ttl}}
}

func (f *fixture) checkStop(nodeIDs ...identity.NodeID) controller.StopCheck {
	f.t.Helper()
	check, err := coretest.Retry(f.Cluster, func(node *coretest.Node) (controller.StopCheck, error) {
		return coretest.Await(node, func(done func(controller.StopCheck, error)) { node.Agent.CheckStop(nodeIDs, done) })
	})
	require.NoError(f.t, err)
	return check
}

// slowDownCopies gives each partition 8 MB, which take 8 s to copy.
func (f *fixture) slowDownCopies() {
	f.commitRequest(controller.Request{ChangeSettings: &metadata.ChangeSettings{TransferBytesPerSecond: new(int64(slowBytesPerSecond))}})
	for _, groupID := range f.topic.Groups {
		for range 80 {
			require.NoError(f.t, f.WaitForLeader(groupID).Append(groupID, strings.Repeat("v", 100_000)).Err)
		}
	}
}

func TestRacingMaintenanceRequestsLeaveQuorumAcrossLeaderChange(t *testing.T) {
	coretest.RunSeeds(t, 24, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, layout{nodeCount: 5, partitionCount: 2, replicaCount: 5})
		oldLeader := f.getController()
		var granted []*coretest.Node
		refusalCount := 0
		var submit func(node *coretest.Node)
		submit = func(node *coretest.Node) {
			node.Agent.Submit(newMaintenanceRequest(node.Agent.GetNodeID(), time.Hour), func(_ *metadata.View, err error) {
				switch {
				case err == nil:
					granted = append(granted, node)
				case errcode.IsRetryable(err):
					node.Loop.PostAfter(time.Millisecond, func() { submit(node) })
				default:
					require.ErrorIs(t, err, controller.ErrQuorumAtRisk)
					refusalCount++
					node.Loop.PostAfter(200*time.Millisecond, func() { submit(node) })
				}
			})
		}
		for _, node := range f.Nodes {
			submit(node)
		}
		f.Simulator.RunFor(time.Duration(seed) * 500 * time.Microsecond)
		oldLeader.StallQueues(5*time.Second, "loop")
		f.Simulator.RunFor(15 * time.Second)
		require.Len(t, granted, 2)
		require.GreaterOrEqual(t, refusalCount, 3)

		for _, node := range granted {
			require.Zero(t, node.Host.GetStats().LeaderCount)
			node.PowerOff()
		}
		require.True(t, f.getStatus().IsAvailable)
	})
}

func TestMaintenanceSuspendsRepairUntilItExpiresUnderAnotherLeader(t *testing.T) {
	runFixtures(t, layout{nodeCount: 7, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		node := f.listDataOnlyVoters(f.topic.Groups[0])[0]
		nodeID := node.Agent.GetNodeID()
		f.commitRequest(newMaintenanceRequest(nodeID, 4*deadNodeTimeout))
		node.PowerOff()
		leader := f.getController()
		leader.Kill()
		leader.Start()
		f.Simulator.RunFor(3 * deadNodeTimeout)
		require.Equal(t, "maintenance", f.getNodeStatus(nodeID).State)
		require.Equal(t, 1, f.GetView().CountReplicas(nodeID))

		delay := f.WaitUntil("the replica is rebuilt", func() bool { return f.GetView().CountReplicas(nodeID) == 0 })
		require.InDelta(t, deadNodeTimeout, delay, float64(2*time.Second))
		require.Equal(t, "active", f.getNodeStatus(nodeID).State)
	})
}

func TestMaintenanceCountsUndetectedFailureAndSurvivesDrain(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		f.commitRequest(newMaintenanceRequest(2, time.Hour))
		f.drainNode(2)
		require.Empty(t, f.checkStop(4).Groups)
		f.FindNode(3).PowerOff()
		_, err := f.Submit(newMaintenanceRequest(4, time.Hour))
		require.ErrorIs(t, err, controller.ErrQuorumAtRisk)
		for _, expected := range []string{"events/0", "(ID 2) is in maintenance", "(ID 3) is unreachable"} {
			require.ErrorContains(t, err, expected)
		}
		f.commitRequest(newMaintenanceRequest(3, time.Hour)) // a node that is down takes nothing more away
	})
}

func TestStopCheckDoesNotCountLaggingReplica(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	lagging := f.FindNode(3)
	lagging.Kill()
	f.slowDownCopies()
	f.Simulator.RunFor(time.Minute) // the leader drops its log
	lagging.Start()
	f.Simulator.RunFor(3 * time.Second)
	check := f.checkStop(2)
	require.Equal(t, []controller.GroupName{{ID: f.topic.Groups[0], Topic: "events"}}, check.Groups)
	require.True(t, check.IsTransient)
	require.Contains(t, check.Blockers[1], "(ID 3) is catching up")
	require.Empty(t, f.checkStop(3).Groups)

	f.commitRequest(newMaintenanceRequest(2, time.Hour)) // retries while the check is transient
	require.Len(t, lagging.ReadRecords(f.topic.Groups[0]), 80)
}

func TestStopCheckCoversBothConfigurationsOfOpenMove(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 7, partitionCount: 1, replicaCount: 3})
	f.slowDownCopies()
	voters := f.getGroup(f.topic.Groups[0]).Voters
	f.drainNode(voters[0].NodeID)
	f.Simulator.RunFor(3 * time.Second)
	move := f.getGroup(f.topic.Groups[0]).Move
	require.Empty(t, f.checkStop(voters[1].NodeID).Groups)
	require.Empty(t, f.checkStop(move.Remove.NodeID, move.Add.NodeID).Groups)
	require.Len(t, f.checkStop(voters[1].NodeID, move.Remove.NodeID).Groups, 1)
	require.Len(t, f.checkStop(voters[1].NodeID, move.Add.NodeID).Groups, 1)
}

func TestLeaderInMaintenanceHandsOverWhileThePreferredLeaderIsDown(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		groupID := f.topic.Groups[0]
		f.WaitForLeader(groupID).Kill()
		leader := f.WaitForLeader(groupID)
		f.WaitForStatus("every partition has a leader", func(status controller.Status) bool { return status.IsAvailable })
		f.commitRequest(newMaintenanceRequest(leader.Agent.GetNodeID(), time.Hour))
		elapsed := f.WaitUntil("the node leads nothing", func() bool { return leader.Host.GetStats().LeaderCount == 0 })
		require.Less(t, elapsed, 3*time.Second)
	})
}
