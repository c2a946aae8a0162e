package version

// The features of version 4 that restrict access.
var (
	ACLs           = Feature{"an ACL", V4}
	RestrictedRole = Feature{"the role restricted", V4}
)
