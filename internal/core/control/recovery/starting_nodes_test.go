package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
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

// applyOnce accepts the loss of every other node of f, as `recover apply` does with its first plan.
func (f *fixture) applyOnce(coordinator *coretest.Node, areLostNodesOff bool) error {
	_, err := coretest.Await(coordinator, func(done func(struct{}, error)) {
		coordinator.Recovery.ApplyDisasterForClient(coordinator.Agent.GetView().ListNodeIDs(), areLostNodesOff, func() bool { return false },
			func(err error) { done(struct{}{}, err) })
	})
	return err
}

func TestRecoveryGivesUpNoSlowNodeWithoutAConfirmation(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		outdated, stopped, slow := f.Nodes[0], f.Nodes[1], f.Nodes[2]
		outdated.Kill()
		f.appendValue(f.Nodes, f.groupIDs[0], "acknowledged")
		stopped.Kill()
		slow.SetDelay(10 * time.Second)
		outdated.Start()

		require.ErrorIs(t, f.applyOnce(outdated, false), recovery.ErrNodesMayRun)

		slow.SetDelay(0)
		stopped.Start()
		f.WaitUntilHealthy()
		f.requireValues(f.groupIDs[0], "acknowledged")
	})
}

func TestRecoveryOfAForkGivesUpNoCopyWithoutAConfirmation(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		fork := f.newFork()
		fork.addForkedCopies("drill", f.Nodes...)
		fork.cutOff(fork.Nodes[2])
		runOnEach(fork.Nodes, (*coretest.Node).Start)
		fork.Simulator.RunFor(time.Second)

		require.ErrorIs(t, fork.applyOnce(fork.Nodes[0], false), recovery.ErrNodesMayRun)

		fork.Fabric.Heal()
		fork.startFork()
	})
}

// Discovery probes one address a second while many are silent, so the two copies need a long time to meet.
func TestRecoveryGivesUpNoNodeThatAnswersAtAJoinAddress(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		fork := f.newFork()
		fork.addForkedCopies("drill", f.Nodes[:2]...)
		addresses := []string{fork.Nodes[0].GetPeerAddress(), fork.Nodes[1].GetPeerAddress()}
		for index := range 200 {
			hostName := fmt.Sprint("silent-", index)
			fork.Fabric.Isolate(hostName)
			addresses = append(addresses, hostName+":9093")
		}
		for _, node := range fork.Nodes {
			node.Config.JoinAddresses = addresses
			node.Start()
		}
		fork.Simulator.RunFor(100 * time.Millisecond)

		err := fork.applyOnce(fork.Nodes[0], true)

		require.ErrorIs(t, err, recovery.ErrNodeRunning)
		require.ErrorContains(t, err, fork.Nodes[1].GetPeerAddress())
		require.False(t, fork.Nodes[0].Agent.GetView().IsNodeExcluded(fork.Nodes[1].Agent.GetNodeID()))
	})
}
