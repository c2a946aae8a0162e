package controller_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicasOfAWipedNodeAreCopiedOnce(t *testing.T) {
	runFixtures(t, layout{nodeCount: 5, partitionCount: 10, replicaCount: 3}, func(t *testing.T, f *fixture) {
		wiped := f.Nodes[(slices.Index(f.Nodes, f.getController())+1)%len(f.Nodes)]
		before := f.GetView()
		replicaCount := before.CountReplicas(wiped.Agent.GetNodeID())
		wiped.Kill()
		wiped.Wipe()
		wiped.Start()
		wiped.WaitUntilReady()
		f.requireConvergence()
		require.EqualValues(t, replicaCount, f.GetView().LastReplicaID-before.LastReplicaID)
	})
}
