package metadata_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

var readRule = acl.Rule{User: "team", ResourceType: acl.Topic, Name: "events", Operation: acl.Read}

// aclFixture checks after each command that the delta and the encoding reproduce the rules.
type aclFixture struct {
	t    *testing.T
	view *metadata.View
}

func newACLFixture(t *testing.T, clusterVersion version.Number) *aclFixture {
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "n1", Token: identity.Token{1}, Versions: version.Range{Min: 1, Max: clusterVersion}})
	require.NoError(t, err)
	f := &aclFixture{t: t, view: view}
	for name, role := range map[string]account.Role{"team": account.RoleRead, "root": account.RoleAdmin} {
		require.NoError(t, f.applyCommand(f.view.NewCommand(metadata.Operation{CreateUser: &metadata.CreateUser{Name: name, Role: role}})))
	}
	return f
}

func (f *aclFixture) applyCommand(command metadata.Command) error {
	next, delta, commandErr := f.view.ApplyCommand(command)
	if delta != nil {
		followed, err := f.view.ApplyDelta(delta)
		require.NoError(f.t, err)
		decoded, err := metadata.DecodeView(next.Encode())
		require.NoError(f.t, err)
		require.Equal(f.t, next.Encode(), followed.Encode())
		require.Equal(f.t, next.Encode(), decoded.Encode())
	}
	f.view = next
	return commandErr
}

func (f *aclFixture) planChange(added, deleted []acl.Rule) metadata.Command {
	return f.view.NewCommand(metadata.Operation{ChangeACLs: &metadata.ChangeACLs{Added: added, Deleted: deleted}})
}

func TestInvalidACLChangesNothing(t *testing.T) {
	f := newACLFixture(t, version.V4)
	for name, test := range map[string]struct {
		edit     func(*acl.Rule)
		expected error
	}{
		"unknown user":       {func(r *acl.Rule) { r.User = "absent" }, metadata.ErrUserNotFound},
		"denial of an admin": {func(r *acl.Rule) { r.User, r.IsDenial = "root", true }, acl.ErrInvalidRule},
		"glob":               {func(r *acl.Rule) { r.Name = "events*" }, acl.ErrInvalidRule},
		"wildcard prefix":    {func(r *acl.Rule) { r.Name, r.IsPrefix = "*", true }, acl.ErrInvalidRule},
		"empty prefix":       {func(r *acl.Rule) { r.Name, r.IsPrefix = "", true }, acl.ErrInvalidRule},
		"foreign operation":  {func(r *acl.Rule) { r.Operation = acl.IdempotentWrite }, acl.ErrInvalidRule},
		"unknown type":       {func(r *acl.Rule) { r.ResourceType = 6 }, acl.ErrInvalidRule},
		"named cluster":      {func(r *acl.Rule) { r.ResourceType, r.Operation = acl.Cluster, acl.All }, acl.ErrInvalidRule},
	} {
		invalid, previous := readRule, f.view
		test.edit(&invalid)
		require.ErrorIs(t, f.applyCommand(f.planChange([]acl.Rule{readRule, invalid}, nil)), test.expected, name)
		require.Same(t, previous, f.view, name)
	}
}

func TestACLsAndTheRestrictedRoleNeedVersion4(t *testing.T) {
	f := newACLFixture(t, version.V3)
	require.ErrorIs(t, f.applyCommand(f.planChange([]acl.Rule{readRule}, nil)), errcode.ErrInvalidArgument)
	creation := &metadata.CreateUser{Name: "new", Role: account.RoleRestricted}
	require.ErrorIs(t, f.applyCommand(f.view.NewCommand(metadata.Operation{CreateUser: creation})), errcode.ErrInvalidArgument)
}

func TestRepeatedACLChangeDoesNotUndoALaterOne(t *testing.T) {
	f := newACLFixture(t, version.V4)
	creation := f.planChange([]acl.Rule{readRule}, nil)
	require.NoError(t, f.applyCommand(creation))
	require.NoError(t, f.applyCommand(creation))
	deletion := f.planChange(nil, []acl.Rule{readRule})
	require.NoError(t, f.applyCommand(deletion))
	require.ErrorIs(t, f.applyCommand(creation), metadata.ErrStale)
	require.NoError(t, f.applyCommand(f.planChange([]acl.Rule{readRule}, nil)))
	require.ErrorIs(t, f.applyCommand(deletion), metadata.ErrStale)
	require.Equal(t, []acl.Rule{readRule}, f.view.GetACLs().ListRules())
}

func TestDeletedUserLeavesNoACLToItsSuccessor(t *testing.T) {
	f, common := newACLFixture(t, version.V4), readRule
	common.User = acl.Wildcard
	creation := f.planChange([]acl.Rule{readRule, common}, nil)
	require.NoError(t, f.applyCommand(creation))
	user, _ := f.view.GetUser("team")
	require.NoError(t, f.applyCommand(f.view.NewCommand(metadata.Operation{DeleteUser: &metadata.DeleteUser{Name: user.Name, Version: user.Version}})))
	require.NoError(t, f.applyCommand(f.view.NewCommand(metadata.Operation{CreateUser: &metadata.CreateUser{Name: user.Name, Role: account.RoleRestricted}})))
	require.ErrorIs(t, f.applyCommand(creation), metadata.ErrStale)
	require.Equal(t, []acl.Rule{common}, f.view.GetACLs().ListRules())
}

func TestACLCountIsLimited(t *testing.T) {
	f, rules := newACLFixture(t, version.V4), make([]acl.Rule, metadata.MaxACLChangeCount)
	for count := 0; count < metadata.MaxACLCount; count += len(rules) {
		for index := range rules {
			rules[index] = acl.Rule{User: "team", ResourceType: acl.Group, Name: fmt.Sprint(count + index), Operation: acl.Read}
		}
		require.NoError(t, f.applyCommand(f.planChange(rules, nil)))
	}
	require.ErrorIs(t, f.applyCommand(f.planChange([]acl.Rule{readRule}, nil)), metadata.ErrTooManyACLs)
	require.NoError(t, f.applyCommand(f.planChange([]acl.Rule{readRule}, rules[:1])))
}
