package controller_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestStatusOfOneNodeConfirmsOnlyThatNode(t *testing.T) {
	runFixtures(t, layout{nodeCount: 7, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		node, leader := f.listDataOnlyVoters(f.topic.Groups[0])[1], f.getController()
		describeNode := func(scope controller.StatusScope) controller.NodeStatus {
			status, err := coretest.Await(leader, func(done func(controller.Status, error)) { leader.Agent.GetScopedStatus(scope, done) })
			require.NoError(t, err)
			require.Equal(t, leader.Config.Name, status.ControllerLeader)
			isSelected := func(described controller.NodeStatus) bool { return described.Name == node.Config.Name }
			for _, described := range status.Nodes {
				require.Equal(t, isSelected(described) && !scope.SkipsProbe, described.IsConfirmed != nil)
			}
			return status.Nodes[slices.IndexFunc(status.Nodes, isSelected)]
		}
		require.True(t, *describeNode(controller.StatusScope{Name: node.Config.Name}).IsConfirmed)
		nodeID := node.Agent.GetNodeID()
		require.Equal(t, f.GetView().CountReplicas(nodeID), describeNode(controller.StatusScope{NodeID: nodeID, SkipsProbe: true}).ReplicaCount)

		node.PowerOff()
		require.False(t, *describeNode(controller.StatusScope{NodeID: nodeID}).IsConfirmed, "no failure detector has noticed the power loss yet")
	})
}
