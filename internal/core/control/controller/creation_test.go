package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

func TestCreatedGroupElectsALeaderWithoutOneVoter(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	leader, groupID := f.getController(), f.GetView().LastGroupID+1
	getGroup := func() (metadata.Group, bool) { return leader.Agent.GetView().GetGroup(groupID) }
	leader.Agent.Submit(newCreation("new", 1, 3), func(*metadata.View, error) {})
	require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool { return f.FindLeader(groupID) != nil }))
	first := f.FindLeader(groupID)
	var crashed *coretest.Node
	for _, node := range f.Nodes {
		if node != first && node != leader {
			crashed = node
		}
	}
	crashed.Kill()
	f.Simulator.RunFor(200 * time.Millisecond)
	if group, _ := getGroup(); group.IsCreating {
		crashed.Start()
		require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool {
			group, exists := getGroup()
			return exists && !group.IsCreating
		}))
		crashed.Kill()
	}
	first.Kill()
	crashed.Start()
	f.Simulator.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "new-partition-needs-every-voter", "two of three voters have no leader", func(t require.TestingT) {
		require.NotNil(t, f.FindLeader(groupID), "two of three voters have no leader")
	})
}
