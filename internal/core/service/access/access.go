// Package access decides whether a user may perform an operation on a resource. The operations and
// resource types are those of Kafka's ACLs. The package performs no I/O.
package access

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/account"
)

// ResourceType is a class of objects that permissions apply to.
type ResourceType uint8

// The resource types. A cluster has no name.
const (
	Cluster ResourceType = iota + 1
	Topic
	Group
)

// Operation is what a request does to a resource.
type Operation uint8

// The operations.
const (
	Describe Operation = iota + 1
	DescribeConfigs
	Read
	Write
	IdempotentWrite
	Create
	Delete
	Alter
	AlterConfigs
)

// Permission is an operation on a type of resource.
type Permission struct {
	Operation    Operation
	ResourceType ResourceType
}

// The permissions that requests need.
var (
	DescribeCluster        = Permission{Describe, Cluster}
	IdempotentWriteCluster = Permission{IdempotentWrite, Cluster}

	DescribeTopic        = Permission{Describe, Topic}
	DescribeTopicConfigs = Permission{DescribeConfigs, Topic}
	ReadTopic            = Permission{Read, Topic}
	WriteTopic           = Permission{Write, Topic}
	CreateTopic          = Permission{Create, Topic}
	DeleteTopic          = Permission{Delete, Topic}
	AlterTopic           = Permission{Alter, Topic}
	AlterTopicConfigs    = Permission{AlterConfigs, Topic}

	DescribeGroup = Permission{Describe, Group}
	ReadGroup     = Permission{Read, Group}
	DeleteGroup   = Permission{Delete, Group}
)

// Subject is an authenticated user.
type Subject struct {
	Name string
	Role account.Role
}

// Policy returns nil if subject has permission for the resource named resourceName, and otherwise
// the reason. It must not depend on whether the resource exists, and must be safe for concurrent use.
// An empty topic name stands for an unknown topic ID, and is permitted if any topic is.
type Policy func(subject Subject, permission Permission, resourceName string) error

// GetMinRole returns the lowest role that has p for every resource. A permission that is not listed requires account.RoleAdmin.
func (p Permission) GetMinRole() account.Role {
	switch {
	case p.Operation == Describe, p.Operation == DescribeConfigs:
		return account.RoleMonitor
	case p == ReadTopic, p == ReadGroup:
		return account.RoleRead
	case p == WriteTopic, p == IdempotentWriteCluster:
		return account.RoleWrite
	default:
		return account.RoleAdmin
	}
}

// CheckRole is the Policy under which the role of subject alone decides.
func CheckRole(subject Subject, permission Permission, _ string) error {
	if minRole := permission.GetMinRole(); !subject.Role.Includes(minRole) {
		return fmt.Errorf("requires the role %s, and user %q has the role %s", minRole, subject.Name, subject.Role)
	}
	return nil
}
