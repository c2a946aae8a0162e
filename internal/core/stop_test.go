package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// The loop of a real process runs after Stop, until the peer connections have ended.
func TestStoppedNodeCheckpointsNoClosedReplica(t *testing.T) {
	coretest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		cluster := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 3})
		workload := cluster.StartWorkload(cluster.CreateTopic("events", 6, metadata.TopicSettings{ReplicaCount: 3}).Groups)
		for _, node := range cluster.Nodes {
			cluster.Simulator.RunFor(time.Second)
			expected := node.Store.GetStats().CheckpointCount
			node.Stop()
			cluster.Simulator.RunFor(20 * time.Second)
			require.Equal(t, expected, node.Store.GetStats().CheckpointCount)
			node.Kill()
			node.Start()
			node.WaitUntilReady()
		}
		workload.Finish()
	})
}
