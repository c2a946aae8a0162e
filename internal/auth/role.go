// Package auth secures a cluster from one secret, and defines who may do what on it.
//
// The secret derives a certificate authority and the password of a built-in admin. Each
// node issues its own certificate (Keyring), and checks clients against the secret and
// the replicated users (Authenticator). Clients connect with Credentials.
//
// No error or log line holds a secret, a password or a verifier. docs/security.md
// describes the design.
package auth

import (
	"fmt"
	"strings"

	"github.com/churnlog/churnlog/internal/errcode"
)

// Role is a set of permissions. Each role includes those with lower values. The
// values are stored.
type Role uint8

const (
	// RoleNone is the role of a connection that has not authenticated.
	RoleNone Role = 0
	// RoleRead may read records and cluster state, and take part in consumer groups.
	RoleRead Role = 1
	// RoleWrite may also append records.
	RoleWrite Role = 2
	// RoleAdmin may also change topics, consumer groups, nodes and users.
	RoleAdmin Role = 3
)

var roleNames = map[Role]string{RoleNone: "none", RoleRead: "read", RoleWrite: "write", RoleAdmin: "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole accepts the name of a user's role in any letter case.
func ParseRole(text string) (Role, error) {
	for role := RoleRead; role <= RoleAdmin; role++ {
		if strings.EqualFold(text, role.String()) {
			return role, nil
		}
	}
	return RoleNone, fmt.Errorf("%w: role %.40q: expected read, write or admin", errcode.ErrInvalidArgument, text)
}
