package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

const seedCount = 4

// startLoadedCluster returns a balanced cluster whose partitions of 5 replicas have had a second of load.
func startLoadedCluster(t *testing.T, seed uint64, nodeCount int) (*coretest.Cluster, *coretest.Workload) {
	t.Helper()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount})
	topic := cluster.CreateTopic("events", 12, metadata.TopicSettings{ReplicaCount: 5})
	cluster.WaitUntilBalanced()
	workload := cluster.StartWorkload(topic.Groups)
	cluster.Simulator.RunFor(time.Second)
	return cluster, workload
}

func TestRebuildingEveryNodeLosesNothingAndStallsNoPartition(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		cluster, workload := startLoadedCluster(t, seed, 8)
		for _, node := range cluster.Nodes {
			node.Rebuild()
			cluster.WaitUntilBalanced()
		}
		require.Less(t, workload.Finish(), 250*time.Millisecond)
	})
}

func TestTwoKilledNodesDelayAppendsBriefly(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		cluster, workload := startLoadedCluster(t, seed, 8)
		killed := cluster.Nodes[:2]
		for _, node := range killed {
			node.Kill()
		}
		cluster.Simulator.RunFor(15 * time.Second)
		for _, node := range killed {
			node.Start()
		}
		cluster.WaitUntilBalanced()
		require.Less(t, workload.Finish(), 500*time.Millisecond)
	})
}

func TestSilentMachineFailureDelaysAppendsBriefly(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		cluster, workload := startLoadedCluster(t, seed, 8)
		cluster.Nodes[0].PowerOff()
		cluster.Simulator.RunFor(5 * time.Second)
		cluster.Nodes[0].Start()
		cluster.WaitUntilBalanced()
		require.Less(t, workload.Finish(), 2*time.Second)
	})
}

func TestKilledNodeThatReturnsEmptyReplacesItsIncarnation(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		cluster, workload := startLoadedCluster(t, seed, 5)
		node := cluster.Nodes[0]
		oldNodeID := node.Agent.GetNodeID()
		node.Kill()
		node.Wipe()
		node.Start()
		node.WaitUntilReady()
		cluster.WaitUntilBalanced()
		require.True(t, cluster.GetView().IsNodeRetired(oldNodeID))
		require.Less(t, workload.Finish(), 500*time.Millisecond)
	})
}

func TestRestartOfAllNodesLosesNothingAndMovesNothing(t *testing.T) {
	faults := map[string]func(*coretest.Node){"kill": (*coretest.Node).Kill, "power loss": (*coretest.Node).PowerOff}
	for name, stopNode := range faults {
		t.Run(name, func(t *testing.T) {
			coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
				cluster, workload := startLoadedCluster(t, seed, 8)
				expectedCounters := cluster.GetView().Counters
				for range 3 {
					for _, node := range cluster.Nodes {
						stopNode(node)
					}
					for _, node := range cluster.Nodes {
						node.Start()
					}
					cluster.WaitUntilHealthy()
					cluster.Simulator.RunFor(time.Second)
				}
				require.Less(t, workload.Finish(), 5*time.Second)
				require.Equal(t, expectedCounters, cluster.GetView().Counters)
			})
		})
	}
}
