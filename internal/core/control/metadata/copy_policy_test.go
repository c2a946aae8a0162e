package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestCopyPolicyFollowsTheReasonOfTheMove(t *testing.T) {
	for name, test := range map[string]struct {
		reason             MoveReason
		isRefill, isLegacy bool
		downIDs            []identity.NodeID
		expectedPriority   pacing.Priority
		expectedFraction   float64
	}{
		"drain":                {reason: ReasonEvacuate, expectedPriority: pacing.PriorityPlanned, expectedFraction: 0.5},
		"drain to empty node":  {reason: ReasonEvacuate, isRefill: true, expectedPriority: pacing.PriorityPlanned, expectedFraction: 1},
		"repair":               {reason: ReasonRepair, downIDs: []identity.NodeID{1}, expectedPriority: pacing.PriorityRepair, expectedFraction: 0.5},
		"two voters down":      {reason: ReasonRebalance, downIDs: []identity.NodeID{2, 3}, expectedPriority: pacing.PriorityAtRisk, expectedFraction: 1},
		"balance":              {reason: ReasonRebalance, expectedPriority: pacing.PriorityBalance, expectedFraction: balanceFraction},
		"refill":               {reason: ReasonRebalance, isRefill: true, expectedPriority: pacing.PriorityPlanned, expectedFraction: 1},
		"drain, in version 1":  {reason: ReasonEvacuate, isLegacy: true, expectedPriority: pacing.PriorityPlanned, expectedFraction: 0.5},
		"refill, in version 1": {reason: ReasonRebalance, isRefill: true, isLegacy: true, expectedPriority: pacing.PriorityPlanned, expectedFraction: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7)
			if !test.isLegacy {
				f.ClusterVersion = version.V3
			}
			voterIDs := []identity.NodeID{1, 2, 3, 4, 5}
			f.mustApply(f.newCreateTopic("events", voterIDs, voterIDs))
			for groupID, targetID := range map[identity.GroupID]identity.NodeID{2: 6, 3: 7} {
				f.mustApply(newReport(groupID, 0, raft.MoveOpen))
				f.mustApply(Operation{OpenMove: &OpenMove{GroupID: groupID, Remove: 1, Add: targetID, Reason: test.reason, IsRefill: test.isRefill}})
			}
			require.Equal(t, test.isRefill && !test.isLegacy, f.mustGetGroup(2).IsRefill)

			view, err := DecodeView(f.Encode())
			require.NoError(t, err)
			isLive := func(nodeID identity.NodeID) bool { return !slices.Contains(test.downIDs, nodeID) }
			expected := pacing.Policy{Priority: test.expectedPriority, ReservedFraction: test.expectedFraction}
			require.Equal(t, []pacing.Policy{expected}, view.ListCopyPolicies([]identity.GroupID{2}, 6, isLive))
			expected = pacing.Policy{Priority: min(pacing.PriorityRepair, test.expectedPriority), ReservedFraction: 1}
			require.Equal(t, []pacing.Policy{expected}, view.ListCopyPolicies([]identity.GroupID{2}, 5, isLive), "lagging voter")
		})
	}
}

func TestOnlyAFewCopiesWithRemoteStorageAreShortTails(t *testing.T) {
	f := newFixture(t, 4)
	f.ClusterVersion, f.Settings.RemoteStore.Location.URL = version.V4, "file:///store"
	creation := f.newCreateTopic("events", slices.Repeat([][]identity.NodeID{{1, 2, 3}}, maxShortTailCount+1)...)
	creation.CreateTopic.Settings.Remote.IsEnabled = true
	f.mustApply(creation)
	for index := range identity.GroupID(maxShortTailCount + 1) {
		f.mustApply(newReport(2+index, 0, raft.MoveOpen))
		f.mustApply(Operation{OpenMove: &OpenMove{GroupID: 2 + index, Remove: 1, Add: 4, Reason: ReasonEvacuate}})
		policies := f.ListCopyPolicies([]identity.GroupID{2}, 4, func(identity.NodeID) bool { return true })
		require.Equal(t, index < maxShortTailCount, policies[0].IsShortTail)
	}
}

func TestDrainsArePacedWhenManyNodesLeaveOrOneTargetRemains(t *testing.T) {
	const nodeCount = 3 * nodesPerUnpacedDrain
	for name, test := range map[string]struct {
		drainCount, targetCount identity.NodeID
		isDown                  bool
		expectedFraction        float64
	}{
		"one drain":                {drainCount: 1, targetCount: 4, expectedFraction: 1.0 / 4},
		"its last target":          {drainCount: 1, targetCount: 1, expectedFraction: 1.0 / 2},
		"a twentieth of the nodes": {drainCount: 3, targetCount: 4, expectedFraction: 1.0 / 4},
		"one more":                 {drainCount: 4, targetCount: 4, expectedFraction: 0.75 / 4},
		"a tenth":                  {drainCount: 6, targetCount: 4, expectedFraction: 0.6 / 4},
		"a node that is down":      {drainCount: 6, targetCount: 1, isDown: true, expectedFraction: 1},
	} {
		f := newFixture(t, nodeCount)
		f.ClusterVersion = version.V3
		f.mustApply(f.newCreateTopic("others", []identity.NodeID{2, 3, 4, 5, 6}))
		f.mustApply(f.newCreateTopic("events", slices.Repeat([][]identity.NodeID{{1, 11, 12, 13, 14}}, int(test.targetCount))...))
		f.mustApply(newSetState(nodeCount, NodeDraining)) // it is empty, and so does not count
		for index := range test.drainCount {
			f.mustApply(newSetState(1+index, NodeDraining))
		}
		for index := range test.targetCount {
			groupID := identity.GroupID(3 + index)
			f.mustApply(newReport(groupID, 0, raft.MoveOpen))
			f.mustApply(Operation{OpenMove: &OpenMove{GroupID: groupID, Remove: 1, Add: 20 + index, Reason: ReasonEvacuate}})
		}
		isLive := func(nodeID identity.NodeID) bool { return nodeID != 1 || !test.isDown }
		require.InEpsilon(t, test.expectedFraction, f.ListCopyPolicies([]identity.GroupID{3}, 20, isLive)[0].ReservedFraction, 1e-9, name)
	}
}
