package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core/service/access"
)

func TestEachRoleHasOnlyItsPermissions(t *testing.T) {
	for permission, minRole := range map[access.Permission]account.Role{
		access.DescribeTopicConfigs:   account.RoleMonitor,
		access.DescribeGroup:          account.RoleMonitor,
		access.ReadTopic:              account.RoleRead,
		access.ReadGroup:              account.RoleRead,
		access.WriteTopic:             account.RoleWrite,
		access.IdempotentWriteCluster: account.RoleWrite,
		access.DeleteGroup:            account.RoleAdmin,
		{}:                            account.RoleAdmin,
	} {
		for _, role := range append([]account.Role{account.RoleNone}, account.UserRoles...) {
			err := access.CheckPermission(access.Subject{Name: "billing", Role: role}, permission, "events")
			require.Equal(t, role.Includes(minRole), err == nil, "role %s, permission %v", role, permission)
		}
	}
}
