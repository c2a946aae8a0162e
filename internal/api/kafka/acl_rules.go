package kafka

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/acl"
)

const (
	principalPrefix     = "User:"
	clusterResourceName = "kafka-cluster"
	anyHost             = "*"
)

// aclFilter selects rules. A nil or ANY field matches every rule.
type aclFilter = kmsg.DeleteACLsRequestFilter

// describeRule returns rule in the terms of Kafka's protocol.
func describeRule(rule acl.Rule) kmsg.DeleteACLsResponseResultMatchingACL {
	return kmsg.DeleteACLsResponseResultMatchingACL{
		ResourceType: kmsg.ACLResourceType(rule.ResourceType), ResourceName: cmp.Or(rule.Name, clusterResourceName),
		ResourcePatternType: getPatternType(rule), Principal: principalPrefix + rule.User, Host: anyHost,
		Operation: kmsg.ACLOperation(rule.Operation), PermissionType: getPermissionType(rule),
	}
}

func getPatternType(rule acl.Rule) kmsg.ACLResourcePatternType {
	if rule.IsPrefix {
		return kmsg.ACLResourcePatternTypePrefixed
	}
	return kmsg.ACLResourcePatternTypeLiteral
}

func getPermissionType(rule acl.Rule) kmsg.ACLPermissionType {
	if rule.IsDenial {
		return kmsg.ACLPermissionTypeDeny
	}
	return kmsg.ACLPermissionTypeAllow
}

// parseRule is the inverse of describeRule. View.ValidateACL checks the result.
func parseRule(creation *kmsg.CreateACLsRequestCreation) (rule acl.Rule, err error) {
	rule = acl.Rule{
		ResourceType: acl.ResourceType(creation.ResourceType), Name: creation.ResourceName, Operation: acl.Operation(creation.Operation),
		IsPrefix: creation.ResourcePatternType == kmsg.ACLResourcePatternTypePrefixed, IsDenial: creation.PermissionType == kmsg.ACLPermissionTypeDeny,
	}
	var isUser bool
	switch rule.User, isUser = strings.CutPrefix(creation.Principal, principalPrefix); {
	case !isUser:
		err = fmt.Errorf("principal %.200q: expected %sNAME", creation.Principal, principalPrefix)
	case creation.Host != anyHost:
		err = fmt.Errorf("host %.100q: expected %q, because churnlog has no ACLs for single hosts", creation.Host, anyHost)
	case creation.ResourcePatternType != getPatternType(rule):
		err = fmt.Errorf("pattern type %v: expected LITERAL or PREFIXED", creation.ResourcePatternType)
	case creation.PermissionType != getPermissionType(rule):
		err = fmt.Errorf("permission type %v: expected ALLOW or DENY", creation.PermissionType)
	case rule.ResourceType != acl.Cluster:
	case rule.Name != clusterResourceName:
		err = fmt.Errorf("cluster name %.100q: expected %q", rule.Name, clusterResourceName)
	default:
		rule.Name = ""
	}
	if err != nil {
		return rule, fmt.Errorf("%w: %w", acl.ErrInvalidRule, err)
	}
	return rule, nil
}

func validateFilter(filter *aclFilter) refusal {
	if filter.ResourceType <= 0 || filter.ResourcePatternType <= 0 || filter.Operation <= 0 || filter.PermissionType <= 0 {
		return newRefusal(kerr.InvalidRequest, "the resource type, pattern type, operation or permission type of the filter is unknown")
	}
	return refusal{}
}

func matchesFilter(filter *aclFilter, rule acl.Rule) bool {
	switch patternType := filter.ResourcePatternType; {
	case filter.ResourceType != kmsg.ACLResourceTypeAny && acl.ResourceType(filter.ResourceType) != rule.ResourceType,
		filter.Operation != kmsg.ACLOperationAny && acl.Operation(filter.Operation) != rule.Operation,
		filter.PermissionType != kmsg.ACLPermissionTypeAny && filter.PermissionType != getPermissionType(rule),
		filter.Principal != nil && *filter.Principal != principalPrefix+rule.User,
		filter.Host != nil && *filter.Host != anyHost,
		patternType != kmsg.ACLResourcePatternTypeAny && patternType != kmsg.ACLResourcePatternTypeMatch && patternType != getPatternType(rule):
		return false
	default:
		return filter.ResourceName == nil || *filter.ResourceName == cmp.Or(rule.Name, clusterResourceName) ||
			patternType == kmsg.ACLResourcePatternTypeMatch && rule.Name != "" && rule.Matches(*filter.ResourceName)
	}
}
