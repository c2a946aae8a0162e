package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

func TestOnlyAPlanThatOpensMovesLimitsItsPause(t *testing.T) {
	moving := placement.Plan{Operations: []metadata.Operation{{OpenMove: &metadata.OpenMove{}}}}
	require.Equal(t, minPlanPause, getPlanPause(moving, 0))
	require.Equal(t, 40*time.Millisecond, getPlanPause(moving, 10*time.Millisecond))
	require.Equal(t, maxMovingPlanPause, getPlanPause(moving, time.Second))
	require.Equal(t, 4*time.Second, getPlanPause(placement.Plan{}, time.Second))
}

func TestDividedCommandKeepsTheOperationsOfAGroupTogether(t *testing.T) {
	const groupCount = 1000
	var whole metadata.Command
	for groupID := range identity.GroupID(groupCount) {
		whole.Operations = append(whole.Operations, metadata.Operation{OpenMove: &metadata.OpenMove{GroupID: groupID + 1}})
	}
	for groupID := range identity.GroupID(groupCount) {
		whole.Operations = append(whole.Operations, metadata.Operation{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: groupID + 1}})
	}
	leaderCount := 0
	for _, part := range divideCommand(whole) {
		isMoved := map[identity.GroupID]bool{}
		for _, operation := range part.Operations {
			if operation.OpenMove != nil {
				isMoved[operation.OpenMove.GroupID] = true
			} else {
				require.True(t, isMoved[operation.SetPreferredLeader.GroupID])
				leaderCount++
			}
		}
		require.LessOrEqual(t, len(isMoved), 256)
	}
	require.Equal(t, groupCount, leaderCount)
}
