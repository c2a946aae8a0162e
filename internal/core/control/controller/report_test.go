package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestFinishedMovesAreClosedInBatchesAndTheLastAtOnce(t *testing.T) {
	const (
		groupBytes     = 20_000
		movesPerSecond = 50
		maxReportDelay = 250 * time.Millisecond
		commitTime     = 10 * time.Millisecond
	)
	runFixtures(t, layout{nodeCount: 3, partitionCount: 80, replicaCount: 3}, func(t *testing.T, f *fixture) {
		for _, groupID := range f.topic.Groups {
			require.NoError(t, f.WaitForLeader(groupID).Append(groupID, strings.Repeat("v", groupBytes)).Err)
		}
		f.Simulator.RunFor(time.Minute) // the logs are compacted, so every move needs a transfer
		added, observer := f.AddNode("added"), f.getController()
		added.Config.CatchUpBytesPerSecond = movesPerSecond * groupBytes
		added.Start()
		f.stepUntil(func() bool { return observer.Agent.GetView().CountMoves() > 0 })

		finishTimes, closingVersions := map[identity.GroupID]time.Time{}, map[uint64]bool{}
		var delays []time.Duration
		for isOpen := true; isOpen; f.Simulator.RunFor(time.Millisecond) {
			view := observer.Agent.GetView()
			isOpen = view.CountMoves() > 0
			for group := range view.Groups() {
				status, _ := added.Host.GetStatus(group.ID)
				switch finishTime, wasOpen := finishTimes[group.ID]; {
				case group.IsMoving() && status.Configuration.MoveOutcome != raft.MoveCompleted:
					finishTimes[group.ID] = f.Simulator.Now()
				case !group.IsMoving() && wasOpen:
					delays, closingVersions[view.Version] = append(delays, f.Simulator.Now().Sub(finishTime)), true
					delete(finishTimes, group.ID)
				}
			}
		}
		require.GreaterOrEqual(t, len(delays), 60)
		require.Less(t, len(closingVersions), len(delays)/3)
		require.Less(t, slices.Max(delays), maxReportDelay+commitTime)
		require.Less(t, delays[len(delays)-1], commitTime)
	})
}
