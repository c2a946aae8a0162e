package account

import (
	"fmt"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// Role is a set of permissions. The values are stored, and have no order: compare roles with Includes.
type Role uint8

const (
	// RoleNone is the role of a connection that has not authenticated.
	RoleNone Role = 0
	// RoleRestricted may do only what ACLs allow. It needs cluster version 4.
	RoleRestricted Role = 5
	// RoleMonitor may read metrics, cluster state and offsets. It needs cluster version 2.
	RoleMonitor Role = 4
	// RoleRead may also read records and take part in consumer groups.
	RoleRead Role = 1
	// RoleWrite may also append records.
	RoleWrite Role = 2
	// RoleAdmin may also change topics, consumer groups, nodes and users.
	RoleAdmin Role = 3
)

// UserRoles lists the roles that a user can have. Each includes those before it.
var UserRoles = []Role{RoleRestricted, RoleMonitor, RoleRead, RoleWrite, RoleAdmin}

var roleNames = map[Role]string{
	RoleNone: "none", RoleRestricted: "restricted", RoleMonitor: "monitor", RoleRead: "read", RoleWrite: "write", RoleAdmin: "admin",
}

func (r Role) String() string { return roleNames[r] }

// Includes reports whether r has every permission of other.
func (r Role) Includes(other Role) bool {
	return slices.Index(UserRoles, r) >= slices.Index(UserRoles, other)
}

// ParseRole accepts the name of a user's role in any letter case.
func ParseRole(text string) (Role, error) {
	for _, role := range UserRoles {
		if strings.EqualFold(text, role.String()) {
			return role, nil
		}
	}
	return RoleNone, fmt.Errorf("%w: role %.40q: expected restricted, monitor, read, write or admin", errcode.ErrInvalidArgument, text)
}
