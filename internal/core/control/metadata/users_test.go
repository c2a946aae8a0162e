package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
)

func newCreateUser(name string, role account.Role, verifierByte byte) Operation {
	creation := &CreateUser{Name: name, Role: role}
	creation.Verifiers.SHA256[0], creation.Verifiers.SHA512[0] = verifierByte, verifierByte
	return Operation{CreateUser: creation}
}

func TestCreateUserRefusesConflictsAndInvalidFields(t *testing.T) {
	f := newFixture(t, 1)
	f.requireUnchanged(f.mustApply(newCreateUser("alice", account.RoleRead, 1)), nil)
	f.requireRefused(newCreateUser("alice", account.RoleAdmin, 1), ErrUserExists)
	f.requireRefused(newCreateUser("alice", account.RoleRead, 2), ErrUserExists)
	f.requireRefused(newCreateUser("__secret", account.RoleRead, 1), ErrInvalidUserName)
	f.requireRefused(newCreateUser("a:b", account.RoleRead, 1), ErrInvalidUserName)
	f.requireRefused(newCreateUser("bob", account.RoleNone, 1), errcode.ErrInvalidArgument)
	f.requireRefused(newCreateUser("bob", account.RoleMonitor+1, 1), errcode.ErrInvalidArgument)
}

func TestMonitorRoleNeedsClusterVersion2(t *testing.T) {
	f, creation := newFixture(t, 1), newCreateUser("prometheus", account.RoleMonitor, 1)
	f.ClusterVersion = version.V1
	f.requireRefused(creation, errcode.ErrInvalidArgument)
	f.mustApply(Operation{ActivateVersion: &ActivateVersion{Version: version.V2, LastNodeID: f.LastNodeID}})
	f.mustApply(creation)
}

func TestDuplicateUserCommandsDoNotAffectLaterState(t *testing.T) {
	f := newFixture(t, 1)
	creation := f.mustApply(newCreateUser("alice", account.RoleRead, 1))
	deletion := f.mustApply(Operation{DeleteUser: &DeleteUser{Name: "alice", Version: f.Version}})
	f.requireUnchanged(creation, ErrStale)
	f.mustApply(newCreateUser("alice", account.RoleRead, 1))
	f.requireUnchanged(deletion, nil)
}

func TestUsersTravelInDeltasAndEncodedViews(t *testing.T) {
	f := newFixture(t, 1)
	for index, operation := range []Operation{newCreateUser("alice", account.RoleWrite, 1), {DeleteUser: &DeleteUser{Name: "alice", Version: f.Version + 1}}} {
		previous := f.View
		f.mustApply(operation)
		expected := slices.Collect(f.Users())
		require.Len(t, expected, 1-index)
		followed, err := previous.ApplyDelta(f.lastDelta)
		require.NoError(t, err)
		decoded, err := DecodeView(followed.Encode())
		require.NoError(t, err)
		require.Equal(t, expected, slices.Collect(decoded.Users()))
	}
}
