package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// A forked node knows no address, so only time tells a peer that has just started from a lost one.
func TestRecoveryKeepsSurvivorsThatHaveJustStarted(t *testing.T) {
	for name, coordinatorUptime := range map[string]time.Duration{"together": 0, "after the coordinator": 10 * time.Second} {
		startSurvivors := func(f *fixture) (fork *fixture) {
			f.appendValue(f.Nodes, f.groupIDs[0], "original")
			fork = f.newFork()
			fork.addForkedCopies("drill", f.Nodes[:3]...)
			fork.Nodes[0].Start()
			fork.WaitUntil("the coordinator has a view", func() bool { return fork.Nodes[0].Agent.GetView() != nil })
			fork.Simulator.RunFor(coordinatorUptime)
			for _, node := range fork.Nodes[1:] {
				node.Start()
			}
			return fork
		}
		size := shape{nodeCount: 5, partitionCount: 5, replicaCount: 3}
		t.Run("plan/"+name, func(t *testing.T) {
			runDisaster(t, size, func(t *testing.T, f *fixture) {
				fork := startSurvivors(f)
				require.Equal(t, listNodeIDs(f.Nodes[3:]), fork.planDisaster(fork.Nodes[0]).LostNodeIDs)
			})
		})
		t.Run("apply/"+name, func(t *testing.T) {
			runDisaster(t, size, func(t *testing.T, f *fixture) {
				fork := startSurvivors(f)
				require.NoError(t, fork.applyDisaster(fork.Nodes[0], listNodeIDs(f.Nodes[1:])))
				var remainingIDs []identity.NodeID
				for _, nodeID := range listNodeIDs(f.Nodes) {
					if !fork.GetView().IsNodeExcluded(nodeID) {
						remainingIDs = append(remainingIDs, nodeID)
					}
				}
				require.Equal(t, listNodeIDs(f.Nodes[:3]), remainingIDs)
				fork.requireValues(f.groupIDs[0], "original")
			})
		})
	}
}

func TestForkedNodeThatHasJustStartedDeclaresNoRunningCopyLost(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		fork := f.newFork()
		fork.addForkedCopies("drill", f.Nodes[1:]...)
		runOnEach(fork.Nodes[1:], (*coretest.Node).Start)
		fork.Simulator.RunFor(10 * time.Second)
		fork.Nodes[0].Start()

		plan := fork.planDisaster(fork.Nodes[0])

		require.Equal(t, listNodeIDs(f.Nodes[:1]), plan.LostNodeIDs, "a running node is declared lost")
	})
}
