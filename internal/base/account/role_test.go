package account_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
)

func TestRoleIncludesOnlyLowerRoles(t *testing.T) {
	for role, expected := range map[account.Role][]string{
		account.RoleNone:       nil,
		account.Role(255):      nil,
		account.RoleRestricted: {"restricted"},
		account.RoleMonitor:    {"restricted", "monitor"},
		account.RoleRead:       {"restricted", "monitor", "read"},
		account.RoleWrite:      {"restricted", "monitor", "read", "write"},
		account.RoleAdmin:      {"restricted", "monitor", "read", "write", "admin"},
	} {
		for _, other := range account.UserRoles {
			require.Equal(t, slices.Contains(expected, other.String()), role.Includes(other), "%s includes %s", role, other)
		}
	}
}
