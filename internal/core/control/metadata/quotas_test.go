package metadata_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func newUserQuota(userName string, bytesPerSecond int64) quota.Rule {
	return quota.Rule{Entity: quota.Entity{User: quota.SelectName(userName)}, BytesPerSecond: bytesPerSecond}
}

func (f *aclFixture) planQuotas(changes ...quota.Rule) metadata.Command {
	return f.view.NewCommand(metadata.Operation{ChangeQuotas: &metadata.ChangeQuotas{Changes: changes}})
}

func TestInvalidQuotaChangesNothing(t *testing.T) {
	f := newACLFixture(t, version.V4)
	previous := f.view
	require.ErrorIs(t, f.applyCommand(f.planQuotas(newUserQuota("team", 1), newUserQuota("absent", 1))), metadata.ErrUserNotFound)
	require.ErrorIs(t, f.applyCommand(f.planQuotas(newUserQuota("team", 1), quota.Rule{})), quota.ErrInvalidRule)
	require.Same(t, previous, f.view)

	f = newACLFixture(t, version.V3)
	require.ErrorIs(t, f.applyCommand(f.planQuotas(newUserQuota("team", 1))), errcode.ErrInvalidArgument)
}

func TestRepeatedQuotaChangeDoesNotUndoALaterOne(t *testing.T) {
	f := newACLFixture(t, version.V4)
	first := f.planQuotas(newUserQuota("team", 1))
	require.NoError(t, f.applyCommand(first))
	require.NoError(t, f.applyCommand(first))
	for _, rate := range []int64{2, 0} {
		require.NoError(t, f.applyCommand(f.planQuotas(newUserQuota("team", rate))))
		require.ErrorIs(t, f.applyCommand(first), metadata.ErrStale)
		require.Equal(t, rate, f.view.GetQuotas().FindRule("team", "", quota.Produce).BytesPerSecond)
	}
	require.Nil(t, f.view.GetQuotas())
}

func TestDeletedUserLeavesNoQuotaToItsSuccessor(t *testing.T) {
	f := newACLFixture(t, version.V4)
	creation := f.planQuotas(newUserQuota("team", 1), newUserQuota("root", 2))
	require.NoError(t, f.applyCommand(creation))
	user, _ := f.view.GetUser("team")
	require.NoError(t, f.applyCommand(f.view.NewCommand(metadata.Operation{DeleteUser: &metadata.DeleteUser{Name: user.Name, Version: user.Version}})))
	require.NoError(t, f.applyCommand(f.view.NewCommand(metadata.Operation{CreateUser: &metadata.CreateUser{Name: user.Name, Role: account.RoleRead}})))
	require.ErrorIs(t, f.applyCommand(creation), metadata.ErrStale)
	require.Equal(t, []quota.Rule{newUserQuota("root", 2)}, f.view.GetQuotas().ListRules())
}

func TestQuotaCountIsLimited(t *testing.T) {
	f, rules := newACLFixture(t, version.V4), make([]quota.Rule, metadata.MaxQuotaChangeCount)
	for count := 0; count < metadata.MaxQuotaCount; count += len(rules) {
		for index := range rules {
			rules[index] = quota.Rule{Entity: quota.Entity{ClientID: quota.SelectName(fmt.Sprint(count + index))}, BytesPerSecond: 1}
		}
		require.NoError(t, f.applyCommand(f.planQuotas(rules...)))
	}
	require.ErrorIs(t, f.applyCommand(f.planQuotas(newUserQuota("team", 1))), metadata.ErrTooManyQuotas)
	require.NoError(t, f.applyCommand(f.planQuotas(newUserQuota("team", 1), quota.Rule{Entity: rules[0].Entity})))
}
