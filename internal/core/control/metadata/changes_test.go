package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestChangedGroupsAreKnownOnlySinceAViewWithEqualRows(t *testing.T) {
	f := newFixture(t, 4)
	group := f.createPartition(1, 2)
	base := f.View
	apply := func(view *View, operation Operation) *View {
		next, _, err := view.ApplyCommand(view.NewCommand(operation))
		require.NoError(t, err)
		return next
	}
	moved, divergent := apply(base, newMove(group.ID, 1, 3)), apply(base, newMove(group.ID, 1, 4))
	latest := apply(moved, f.newCreateTopic("other", []identity.NodeID{1}))
	other, _ := latest.GetGroup(latest.LastGroupID)
	decoded, err := DecodeView(moved.Encode())
	require.NoError(t, err)

	for earlier, expected := range map[*View][]identity.GroupID{base: {group.ID, other.ID}, moved: {other.ID}, decoded: {other.ID}, latest: nil} {
		actual, isKnown := latest.ListChangedGroups(earlier)
		require.True(t, isKnown)
		require.Equal(t, expected, actual)
	}
	_, isKnown := latest.ListChangedGroups(divergent)
	require.False(t, isKnown)
	_, isKnown = decoded.ListChangedGroups(base)
	require.False(t, isKnown)
}
