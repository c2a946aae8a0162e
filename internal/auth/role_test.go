package auth_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/auth"
)

func TestRoleIncludesOnlyLowerRoles(t *testing.T) {
	for role, expected := range map[auth.Role][]string{
		auth.RoleNone:    nil,
		auth.Role(255):   nil,
		auth.RoleMonitor: {"monitor"},
		auth.RoleRead:    {"monitor", "read"},
		auth.RoleWrite:   {"monitor", "read", "write"},
		auth.RoleAdmin:   {"monitor", "read", "write", "admin"},
	} {
		for _, other := range auth.UserRoles {
			require.Equal(t, slices.Contains(expected, other.String()), role.Includes(other), "%s includes %s", role, other)
		}
	}
}
