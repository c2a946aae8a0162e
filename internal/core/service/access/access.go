// Package access decides whether a user may perform an operation on a resource. The operations and
// resource types are those of Kafka's ACLs. The package performs no I/O.
//
// An admin may do everything. For other users a rule that denies wins, and then the role or a rule must allow.
package access

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
)

// These operations on the cluster are in no rule.
const (
	operationLogIn acl.Operation = 128 + iota
	operationMonitor
	operationDescribeRules
	operationAdminister
	operationDescribeQuotas
)

// Permission is an operation on a type of resource.
type Permission struct {
	Operation    acl.Operation
	ResourceType acl.ResourceType
}

// The permissions that requests need.
var (
	// LogIn is a permission of every user.
	LogIn = Permission{operationLogIn, acl.Cluster}
	// MonitorCluster is for documents that may name any resource. It needs Describe on the cluster, and on all topics, groups and transactional IDs.
	MonitorCluster = Permission{operationMonitor, acl.Cluster}
	// DescribeRules needs a rule that allows Describe on the cluster. No role below admin may see the names of users.
	DescribeRules = Permission{operationDescribeRules, acl.Cluster}
	// DescribeQuotas needs a rule that allows DescribeConfigs on the cluster, for the same reason.
	DescribeQuotas = Permission{operationDescribeQuotas, acl.Cluster}
	// AdministerCluster is a permission of admins only.
	AdministerCluster = Permission{operationAdminister, acl.Cluster}

	DescribeCluster     = Permission{acl.Describe, acl.Cluster}
	AlterCluster        = Permission{acl.Alter, acl.Cluster}
	AlterClusterConfigs = Permission{acl.AlterConfigs, acl.Cluster}
	// IdempotentWriteCluster also follows from Write on any topic.
	IdempotentWriteCluster = Permission{acl.IdempotentWrite, acl.Cluster}

	DescribeTopic        = Permission{acl.Describe, acl.Topic}
	DescribeTopicConfigs = Permission{acl.DescribeConfigs, acl.Topic}
	ReadTopic            = Permission{acl.Read, acl.Topic}
	WriteTopic           = Permission{acl.Write, acl.Topic}
	// CreateTopic also follows from Create on the cluster.
	CreateTopic       = Permission{acl.Create, acl.Topic}
	DeleteTopic       = Permission{acl.Delete, acl.Topic}
	AlterTopic        = Permission{acl.Alter, acl.Topic}
	AlterTopicConfigs = Permission{acl.AlterConfigs, acl.Topic}

	DescribeGroup = Permission{acl.Describe, acl.Group}
	ReadGroup     = Permission{acl.Read, acl.Group}
	DeleteGroup   = Permission{acl.Delete, acl.Group}

	DescribeTransactionalID = Permission{acl.Describe, acl.TransactionalID}
	WriteTransactionalID    = Permission{acl.Write, acl.TransactionalID}
)

// Subject is an authenticated user, and the rules of the cluster.
type Subject struct {
	Name  string
	Role  account.Role
	Rules *acl.Table
}

// Policy returns nil if subject has permission for the resource named resourceName, and otherwise the reason,
// which omits that name. It must not depend on whether the resource exists, and must be safe for concurrent use.
// An empty topic name stands for an unknown one, and is permitted if any topic is.
type Policy func(subject Subject, permission Permission, resourceName string) error

// GetMinRole returns the lowest role that has p for every resource. A permission that is not listed requires account.RoleAdmin.
func (p Permission) GetMinRole() account.Role {
	switch {
	case p == LogIn:
		return account.RoleRestricted
	case p.Operation == acl.Describe, p.Operation == acl.DescribeConfigs, p == MonitorCluster:
		return account.RoleMonitor
	case p == ReadTopic, p == ReadGroup:
		return account.RoleRead
	case p == WriteTopic, p == IdempotentWriteCluster, p == WriteTransactionalID:
		return account.RoleWrite
	default:
		return account.RoleAdmin
	}
}

// CheckPermission is the Policy of a cluster.
func CheckPermission(subject Subject, permission Permission, resourceName string) error {
	if subject.Role == account.RoleAdmin || subject.hasPermission(permission, resourceName) {
		return nil
	}
	minRole, required := permission.GetMinRole(), fmt.Sprintf("%v on the %v", permission.Operation, permission.ResourceType)
	switch permission {
	case AdministerCluster:
		return fmt.Errorf("requires the role %s, and user %q has the role %s", minRole, subject.Name, subject.Role)
	case MonitorCluster:
		required = "describe on the cluster and on all topics, groups and transactional IDs"
	case DescribeRules:
		required = "describe on the cluster"
	case DescribeQuotas:
		required = "describe-configs on the cluster"
	}
	if subject.Role.Includes(minRole) {
		return fmt.Errorf("requires %s, which an ACL denies user %q", required, subject.Name)
	}
	return fmt.Errorf("requires the role %s, and user %q has the role %s and no ACL in effect for %s", minRole, subject.Name, subject.Role, required)
}

func (s Subject) hasPermission(permission Permission, name string) bool {
	isAllowed := s.Role.Includes(permission.GetMinRole())
	switch permission {
	case LogIn, AdministerCluster:
		return isAllowed
	case MonitorCluster:
		return s.hasPermission(DescribeCluster, "") && s.hasPermissionForAll(DescribeTopic) && s.hasPermissionForAll(DescribeGroup) &&
			s.hasPermissionForAll(DescribeTransactionalID)
	case DescribeRules:
		return s.applyRules(DescribeCluster, "", false, nil)
	case DescribeQuotas:
		return s.applyRules(Permission{acl.DescribeConfigs, acl.Cluster}, "", false, nil)
	case IdempotentWriteCluster:
		return s.applyRules(permission, "", isAllowed, nil) || s.hasPermission(WriteTopic, "")
	case CreateTopic:
		isAllowed = s.hasPermission(Permission{acl.Create, acl.Cluster}, "")
	}
	if permission.ResourceType == acl.Topic && name == "" {
		return s.hasPermissionForAny(permission, isAllowed)
	}
	return s.applyRules(permission, name, isAllowed, nil)
}

// applyRules returns isAllowed, unless a matching rule for which isIgnored, if set, does not hold overrides it.
func (s Subject) applyRules(permission Permission, name string, isAllowed bool, isIgnored func(acl.Rule) bool) bool {
	for rule := range s.Rules.FindMatches(s.Name, permission.ResourceType, name) {
		if appliesTo(rule, permission) && (isIgnored == nil || !isIgnored(rule)) {
			if rule.IsDenial {
				return false
			}
			isAllowed = true
		}
	}
	return isAllowed
}

// appliesTo includes the operations that an allowing rule implies.
func appliesTo(rule acl.Rule, permission Permission) bool {
	switch {
	case rule.ResourceType != permission.ResourceType:
		return false
	case rule.Operation == permission.Operation || rule.Operation == acl.All:
		return true
	case rule.IsDenial:
		return false
	case permission.Operation == acl.Describe:
		return slices.Contains([]acl.Operation{acl.Read, acl.Write, acl.Delete, acl.Alter}, rule.Operation)
	default:
		return permission.Operation == acl.DescribeConfigs && rule.Operation == acl.AlterConfigs
	}
}

func (s Subject) hasRule(condition func(acl.Rule) bool) bool {
	return slices.ContainsFunc(s.Rules.ListUserRules(s.Name), condition) || slices.ContainsFunc(s.Rules.ListUserRules(acl.Wildcard), condition)
}

// No rule has the empty name, so only those for all names match it in the next two functions.

func (s Subject) hasPermissionForAll(permission Permission) bool {
	return s.applyRules(permission, "", s.Role.Includes(permission.GetMinRole()), nil) &&
		!s.hasRule(func(rule acl.Rule) bool { return rule.IsDenial && appliesTo(rule, permission) })
}

func (s Subject) hasPermissionForAny(permission Permission, isAllowed bool) bool {
	isSingleName := func(rule acl.Rule) bool { return !rule.IsPrefix && rule.Name != acl.Wildcard }
	return s.applyRules(permission, "", isAllowed, nil) || s.hasRule(func(rule acl.Rule) bool {
		if rule.IsDenial || !appliesTo(rule, permission) {
			return false
		}
		// The denial of a single name leaves the others of a prefix.
		return s.applyRules(permission, rule.Name, false, func(other acl.Rule) bool { return rule.IsPrefix && isSingleName(other) })
	})
}
