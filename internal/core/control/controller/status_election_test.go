package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

func TestStatusAdvisesNoRecoveryDuringAnOrdinaryElection(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 10, replicaCount: 3}, func(t *testing.T, f *fixture) {
		leaderlessCount := 0
		for _, node := range f.Nodes {
			node.Kill()
			for range 100 {
				f.ListRunningNodes()[0].Agent.GetClusterStatus(func(status controller.Status, _ error) {
					leaderlessCount += status.LeaderlessGroupCount
					require.NotContains(t, strings.Join(status.Blockers, "\n"), "churnlog recover")
				})
				f.Simulator.RunFor(5 * time.Millisecond)
			}
			node.Start()
			f.WaitForLeader(identity.ControllerGroupID)
			f.WaitUntilBalanced()
		}
		require.Positive(t, leaderlessCount, "no status was collected during an election")
	})
}
