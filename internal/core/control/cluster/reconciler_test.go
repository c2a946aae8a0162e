package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// A founder that has lost its log can receive a later view in which the controller group
// has not reported yet. Its replica would apply the entries of that view a second time.
func TestControllerReplicaStartsOnlyFromTheFirstViewOfItsHistory(t *testing.T) {
	newJoin := func(name string) metadata.Join {
		return metadata.Join{Token: identity.Token{name[0]}, Name: name, Versions: version.Supported}
	}
	initial, err := metadata.NewInitialView(identity.ClusterID{1}, newJoin("founder"))
	require.NoError(t, err)
	founderID := initial.LastNodeID
	for _, first := range []*metadata.View{initial, initial.StartHistory(founderID, nil, identity.Token{1})} {
		assignment := listAssignments(first, founderID)[0]
		require.Len(t, assignment.InitialVoters, 1)
		require.Equal(t, first.Encode(), assignment.InitialState)

		later, _, err := first.ApplyCommand(first.NewCommand(metadata.Operation{Join: new(newJoin("added"))}))
		require.NoError(t, err)
		require.Empty(t, listAssignments(later, founderID)[0].InitialVoters)
	}
}
