package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

func TestSubjectNameNeedsVersion4AndNoPassword(t *testing.T) {
	for _, clusterVersion := range []version.Number{version.V3, version.V4} {
		view, err := NewInitialView(identity.ClusterID{1}, Join{Name: "n1", Token: identity.Token{1}, Versions: version.Range{Min: 1, Max: clusterVersion}})
		require.NoError(t, err)
		for name, isValid := range map[string]bool{"plain": true, "a@b:c": clusterVersion == version.V4, "__a@b": false, "a@b c": false, "*": false} {
			_, _, err := view.ApplyCommand(view.NewCommand(Operation{CreateUser: &CreateUser{Name: name, Role: account.RoleRead}}))
			require.Equal(t, isValid, err == nil, "%q: %v", name, err)
		}
	}
}
