// Package auth defines who may do what on a secured cluster.
package auth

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
