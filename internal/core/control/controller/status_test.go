package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestStatusDescribesBalancedCluster(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 6, partitionCount: 8, replicaCount: 3})
	status := f.getStatus()
	require.True(t, status.IsAvailable && status.IsHealthy && status.IsBalanced)
	require.Empty(t, status.Blockers)
	require.Equal(t, f.getController().Config.Name, status.ControllerLeader)
	require.Equal(t, 9, status.GroupCount)

	leaderCount, replicaCount := 0, 0
	for index, node := range status.Nodes {
		require.Equal(t, f.Nodes[index].Config.AdvertisedAddresses, node.Addresses)
		require.True(t, node.IsLive)
		require.Positive(t, node.DiskTotalBytes)
		leaderCount, replicaCount = leaderCount+node.LeaderCount, replicaCount+node.ReplicaCount
	}
	require.Equal(t, 9, leaderCount)
	require.Equal(t, 8*3+5, replicaCount)
}

func TestStatusIsNotHealthyBeforeFailureIsDetected(t *testing.T) {
	runFixtures(t, layout{nodeCount: 7, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		node := f.listDataOnlyVoters(f.topic.Groups[0])[1]
		node.PowerOff()
		status := f.getStatus()
		require.False(t, status.IsHealthy)
		require.Equal(t, 1, status.UnderReplicatedGroupCount)
		require.Contains(t, status.Blockers[0], node.Config.Name)
	})
}

func TestIsolatedControllerLeaderDoesNotReportHealthy(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	f.Fabric.Isolate(f.getController().HostName)
	status := f.getStatus()
	require.False(t, status.IsHealthy)
	require.Empty(t, status.ControllerLeader)
}

func TestFirstHealthyStatusAfterJoinFollowsLastMove(t *testing.T) {
	runFixtures(t, layout{nodeCount: 3, partitionCount: 12, replicaCount: 3}, func(t *testing.T, f *fixture) {
		node := f.AddNode("newcomer")
		node.Start()
		f.stepUntil(node.Agent.IsReady)
		f.WaitUntil("the cluster is healthy", func() bool {
			status, err := coretest.Await(node, node.Agent.GetClusterStatus)
			return err == nil && status.IsHealthy
		})
		expectedCounters := f.GetView().Counters
		f.Simulator.RunFor(6 * time.Second)
		require.Equal(t, expectedCounters, f.GetView().Counters)
		require.GreaterOrEqual(t, node.Host.GetStats().ReplicaCount, 9)
	})
}

func TestStatusNamesWhatBlocksDrain(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 2, replicaCount: 3})
	f.drainNode(f.Nodes[1].Agent.GetNodeID())
	status := f.WaitUntilHealthy()
	require.False(t, status.IsBalanced)
	require.Equal(t, "draining", status.Nodes[1].State)
	require.Contains(t, strings.Join(status.Blockers, "\n"), `cannot move off node "host-2"`)
}
