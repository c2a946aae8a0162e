// Package acl defines the access rules that the cluster metadata stores. Package access decides by them.
package acl

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

const (
	// Wildcard is the user, or the name that is no prefix, that matches all others.
	Wildcard = "*"
	// MaxNameBytes is the limit of the name of a consumer group.
	MaxNameBytes = 1024
)

// ErrInvalidRule marks a rule that could not have the effect that it states.
var ErrInvalidRule = errcode.New("invalid_acl", "invalid ACL")

// ResourceType is a class of objects that rules apply to. The values are stored, and are those of Kafka's protocol.
type ResourceType uint8

// The resource types.
const (
	Topic           ResourceType = 2
	Group           ResourceType = 3
	Cluster         ResourceType = 4
	TransactionalID ResourceType = 5
)

// Operation is what a request does to a resource. The values are stored, and are those of Kafka's protocol.
type Operation uint8

// The operations. All stands for each of the others.
const (
	All             Operation = 2
	Read            Operation = 3
	Write           Operation = 4
	Create          Operation = 5
	Delete          Operation = 6
	Alter           Operation = 7
	Describe        Operation = 8
	DescribeConfigs Operation = 10
	AlterConfigs    Operation = 11
	IdempotentWrite Operation = 12
)

var (
	resourceTypeNames = map[ResourceType]string{Topic: "topic", Group: "group", Cluster: "cluster", TransactionalID: "transactional-id"}
	operationNames    = map[Operation]string{
		All: "all", Read: "read", Write: "write", Create: "create", Delete: "delete", Alter: "alter", Describe: "describe",
		DescribeConfigs: "describe-configs", AlterConfigs: "alter-configs", IdempotentWrite: "idempotent-write",
	}
	// operationsByType has the operations that Kafka's tools accept for each type, except the one of its brokers.
	operationsByType = map[ResourceType][]Operation{
		Topic:           {All, Read, Write, Create, Delete, Alter, Describe, DescribeConfigs, AlterConfigs},
		Group:           {All, Read, Delete, Describe, DescribeConfigs, AlterConfigs},
		Cluster:         {All, Create, Alter, Describe, DescribeConfigs, AlterConfigs, IdempotentWrite},
		TransactionalID: {All, Write, Describe},
	}
)

func (t ResourceType) String() string { return cmp.Or(resourceTypeNames[t], fmt.Sprint(uint8(t))) }
func (o Operation) String() string    { return cmp.Or(operationNames[o], fmt.Sprint(uint8(o))) }

// ListOperations returns the operations that a rule for t can have.
func (t ResourceType) ListOperations() []Operation { return slices.Clone(operationsByType[t]) }

// ParseResourceType is the inverse of ResourceType.String. It also accepts Kafka's spellings, such as TransactionalId.
func ParseResourceType(text string) (ResourceType, error) {
	return parseName("resource type", resourceTypeNames, text)
}

// ParseOperation is the inverse of Operation.String. It also accepts Kafka's spellings, such as ALTER_CONFIGS.
func ParseOperation(text string) (Operation, error) {
	return parseName("operation", operationNames, text)
}

func parseName[Value ~uint8](kind string, names map[Value]string, text string) (Value, error) {
	removeSeparators := strings.NewReplacer("-", "", "_", "", " ", "").Replace
	var expected []string
	for _, value := range slices.Sorted(maps.Keys(names)) {
		if expected = append(expected, names[value]); strings.EqualFold(removeSeparators(text), removeSeparators(names[value])) {
			return value, nil
		}
	}
	return 0, fmt.Errorf("%w: %s %.40q: expected one of %s", ErrInvalidRule, kind, text, strings.Join(expected, ", "))
}

// Rule allows or denies a user one operation on the resources that it matches.
type Rule struct {
	User         string       `cbor:"1,keyasint"`
	ResourceType ResourceType `cbor:"2,keyasint"`
	// IsPrefix makes the rule match each resource whose name starts with Name.
	IsPrefix bool `cbor:"3,keyasint,omitempty"`
	// Name is empty exactly for the cluster.
	Name      string    `cbor:"4,keyasint,omitempty"`
	Operation Operation `cbor:"5,keyasint"`
	IsDenial  bool      `cbor:"6,keyasint,omitempty"`
}

// Validate returns an error that wraps ErrInvalidRule, or nil. It does not check the user.
func (r Rule) Validate() error {
	switch operations, isKnown := operationsByType[r.ResourceType]; {
	case !isKnown:
		return fmt.Errorf("%w: resource type %v: expected topic, group, cluster or transactional-id", ErrInvalidRule, r.ResourceType)
	case !slices.Contains(operations, r.Operation):
		return fmt.Errorf("%w: operation %v: expected one of %v for a %v", ErrInvalidRule, r.Operation, operations, r.ResourceType)
	case r.ResourceType == Cluster && (r.Name != "" || r.IsPrefix):
		return fmt.Errorf("%w: the cluster has neither a name nor a prefix", ErrInvalidRule)
	case r.ResourceType != Cluster && (r.Name == "" || len(r.Name) > MaxNameBytes || !utf8.ValidString(r.Name)):
		return fmt.Errorf("%w: the %v name %.40q: expected 1 to %d bytes of UTF-8", ErrInvalidRule, r.ResourceType, r.Name, MaxNameBytes)
	case r.IsPrefix && r.Name == Wildcard:
		return fmt.Errorf("%w: %q matches all names only if it is no prefix", ErrInvalidRule, Wildcard)
	}
	return nil
}

// Matches reports whether r concerns the resource of its type that has the given name.
func (r Rule) Matches(name string) bool {
	if r.IsPrefix {
		return strings.HasPrefix(name, r.Name)
	}
	return r.Name == name || r.Name == Wildcard
}

func (r Rule) String() string {
	verb, resource := "allow", r.ResourceType.String()
	if r.IsDenial {
		verb = "deny"
	}
	if r.IsPrefix {
		resource += " prefix"
	}
	if r.Name != "" {
		resource += fmt.Sprintf(" %q", r.Name)
	}
	return fmt.Sprintf("%s user %q %v on %s", verb, r.User, r.Operation, resource)
}

// Compare orders rules by their fields, in the order of their declaration.
func (r Rule) Compare(other Rule) int {
	if order := r.comparePattern(other); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(r.Operation, other.Operation), compareBools(r.IsDenial, other.IsDenial))
}

// comparePattern is Compare without the operation and the effect.
func (r Rule) comparePattern(other Rule) int {
	if order := r.compareClass(other); order != 0 {
		return order
	}
	return strings.Compare(r.Name, other.Name)
}

// compareClass is comparePattern without the name.
func (r Rule) compareClass(other Rule) int {
	return cmp.Or(strings.Compare(r.User, other.User), cmp.Compare(r.ResourceType, other.ResourceType), compareBools(r.IsPrefix, other.IsPrefix))
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}
