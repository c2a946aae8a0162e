package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestStatusIsUnhealthyWhileAPartitionRefusesAppendsForSpace(t *testing.T) {
	runOnFullDisks(t, 3, retainedRecordCount, func(f *spaceFixture) {
		t := f.t
		status := f.WaitForStatus("available", func(status controller.Status) bool { return status.IsAvailable })
		require.False(t, status.IsHealthy)
		require.Contains(t, status.Blockers, "partitions that refuse appends for lack of disk space: events/0")
		require.Equal(t, controller.WriteStatus{PartitionCount: 1, OutOfSpaceCount: 1}, status.Writes)

		f.setUsage(0, f.members...)
		require.Equal(t, controller.WriteStatus{PartitionCount: 1}, f.WaitUntilHealthy().Writes)
		require.NoError(t, f.appendRecord())
	})
}

func TestStatusIsHealthyAndNamesTheNodeWhileAFullDiskStopsNoAppend(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		f.fillDisks(0.96, f.Nodes[1])
		status := f.WaitForStatus("naming a problem", func(status controller.Status) bool { return len(status.Nodes[1].Problems) > 0 })
		require.Equal(t, []string{controller.ProblemDiskFull}, status.Nodes[1].Problems)
		require.Empty(t, status.Nodes[0].Problems)
		require.True(t, status.IsHealthy)
		require.Equal(t, controller.WriteStatus{PartitionCount: 1}, status.Writes)
		require.NoError(t, f.appendRecord())
	})
}

func TestStatusWithoutAControllerLeaderCountsTheNodesOwnFullPartitions(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		survivor := f.WaitForLeader(f.CreateTopic("single", 1, metadata.TopicSettings{ReplicaCount: 1}).Groups[0])
		f.WaitUntilBalanced()
		for _, node := range f.Nodes {
			if node != survivor {
				node.Kill()
			}
		}
		f.fillDisks(0.96, survivor)
		f.WaitUntil("the status counts both partitions", func() bool {
			status, err := coretest.Await(survivor, survivor.Agent.GetClusterStatus)
			require.NoError(t, err)
			return status.Writes == controller.WriteStatus{PartitionCount: 2, LeaderlessCount: 1, OutOfSpaceCount: 1}
		})
	})
}

func TestStatusWithoutAControllerLeaderCountsTheFullPartitionsOfPeers(t *testing.T) {
	runWithSmallDisks(t, 5, func(t *testing.T, f *spaceFixture) {
		groupID := f.CreateTopic("pair", 1, metadata.TopicSettings{ReplicaCount: 2}).Groups[0]
		f.WaitUntilBalanced()
		leader := f.WaitForLeader(groupID)
		group, _ := leader.Agent.GetView().GetGroup(groupID)
		var follower *coretest.Node
		for _, node := range f.Nodes {
			if _, isMember := group.FindMember(node.Agent.GetNodeID()); !isMember {
				node.Kill()
			} else if node != leader {
				follower = node
			}
		}
		f.fillDisks(0.96, leader, follower)
		for _, node := range []*coretest.Node{leader, follower} {
			f.WaitUntil("the status counts the full partition", func() bool {
				status, err := coretest.Await(node, node.Agent.GetClusterStatus)
				require.NoError(t, err)
				return status.ControllerLeader == "" && status.Writes == controller.WriteStatus{PartitionCount: 2, LeaderlessCount: 1, OutOfSpaceCount: 1}
			})
		}
	})
}
