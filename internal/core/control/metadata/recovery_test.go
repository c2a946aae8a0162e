package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestRecoverIsValidatedAndAppliesOnce(t *testing.T) {
	f := newFixture(t, 4)
	group := f.createPartition(2, 3, 4)
	newRecover := func(groupID identity.GroupID, nodeIDs ...identity.NodeID) Operation {
		restart := GroupRestart{GroupID: groupID, NodeIDs: nodeIDs, Log: raft.LogSummary{Last: raft.Position{Index: 9, Term: 2}}}
		return Operation{Recover: &Recover{LostNodeIDs: []identity.NodeID{3, 4}, Groups: []GroupRestart{restart}}}
	}
	f.requireRefused(Operation{Recover: &Recover{LostNodeIDs: f.ListNodeIDs()}}, errcode.ErrInvalidArgument)
	f.requireRefused(newRecover(identity.ControllerGroupID, 1), errcode.ErrInvalidArgument)
	f.requireRefused(newRecover(group.ID), errcode.ErrInvalidArgument)
	f.requireRefused(newRecover(group.ID+1, 2), ErrStale)
	for _, nodeIDs := range [][]identity.NodeID{{1}, {3}, {2, 2}} {
		f.requireRefused(newRecover(group.ID, nodeIDs...), ErrStale)
	}

	command := f.mustApply(newRecover(group.ID, 2))
	require.Equal(t, group.Voters[:1], f.mustGetGroup(group.ID).Voters)
	require.True(t, f.IsNodeExcluded(3) && !f.IsNodeRetired(3))
	requireConsistent(t, f.View)
	requireRoundTrip(t, f.View)
	f.requireUnchanged(command, ErrStale)
}

func TestRivalHistoriesDivergeAndShareNoID(t *testing.T) {
	f := newFixture(t, 3)
	base := f.View
	first, second := base.StartHistory(1, []identity.NodeID{2}, identity.Token{1}), base.StartHistory(2, []identity.NodeID{1}, identity.Token{2})
	f.createPartition(1, 2)

	requireConsistent(t, first)
	requireRoundTrip(t, first)
	require.False(t, first.GetPosition().DivergesFrom(base.GetPosition()))
	require.True(t, first.GetPosition().DivergesFrom(f.GetPosition()))
	require.True(t, first.GetPosition().DivergesFrom(second.GetPosition()))
	for earlier, later := range map[*View]*View{base: first, first: second} {
		require.GreaterOrEqual(t, later.LastNodeID, earlier.LastNodeID+nodeIDGap)
		require.GreaterOrEqual(t, later.LastGroupID, earlier.LastGroupID+counterGap)
		require.GreaterOrEqual(t, later.LastReplicaID, earlier.LastReplicaID+counterGap)
	}
}
