package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// Some builds of cluster version 2 store the flag, and others ignore it.
func TestNoMoveIsMarkedAsARefillInClusterVersion2(t *testing.T) {
	t.Parallel()
	configure := func(config *core.Config) { config.Versions = version.Range{Min: version.V1, Max: version.V2} }
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: configure})
	cluster.CreateTopic("events", 8, metadata.TopicSettings{ReplicaCount: 3})
	cluster.WaitUntilBalanced()
	cluster.AddNode("added").Start()
	agent := cluster.Nodes[0].Agent
	require.True(t, cluster.Simulator.RunUntil(coretest.Timeout, func() bool { return agent.GetView().CountMoves() > 1 }))
	for group := range agent.GetView().Groups() {
		require.False(t, group.IsRefill, "IsRefill of group %d", group.ID)
	}
}
