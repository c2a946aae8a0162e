package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

func TestRestoreUsesOnlyTheViewThatWasPreparedForItsState(t *testing.T) {
	var states [2][]byte
	for index := range states {
		view, err := NewInitialView(identity.ClusterID{byte(index + 1)}, Join{Name: "host-1", Versions: version.Range{Min: version.V3, Max: version.V3}})
		require.NoError(t, err)
		states[index] = view.Encode()
	}
	machine := NewMachine(func(*View, *Delta) {})
	machine.PrepareRestore(states[0])
	expected := machine.prepared.Load().view
	require.NoError(t, machine.Restore(states[0]))
	require.Same(t, expected, machine.GetView())

	machine.PrepareRestore(states[0])
	require.NoError(t, machine.Restore(states[1]))
	require.Equal(t, identity.ClusterID{2}, machine.GetView().ClusterID)
	require.Nil(t, machine.prepared.Load())
}
