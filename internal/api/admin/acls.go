package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const aclsPath = "/v1/acls"

// ErrACLNotFound marks a deletion of a rule that does not exist. Only a Client returns it.
var ErrACLNotFound = errors.New("ACL not found")

// ACL is an acl.Rule.
type ACL struct {
	// User is a name, or "*" for all.
	User         string `json:"user"`
	ResourceType string `json:"resource_type"`
	// Name is empty for the cluster. Unless it is a prefix, "*" matches all.
	Name      string `json:"name"`
	IsPrefix  bool   `json:"is_prefix"`
	Operation string `json:"operation"`
	// Effect is "allow" or "deny".
	Effect string `json:"effect"`
}

// ACLList is the result of GET /v1/acls.
type ACLList struct {
	ACLs []ACL `json:"acls"`
}

// ChangeACLsRequest is the body of PATCH /v1/acls. It takes effect as a whole, and the deletions last.
type ChangeACLsRequest struct {
	Create []ACL `json:"create,omitempty"`
	Delete []ACL `json:"delete,omitempty"`
}

// DescribeACLs returns the documents of rules.
func DescribeACLs(rules []acl.Rule) ACLList {
	list := ACLList{ACLs: make([]ACL, len(rules))}
	for index, rule := range rules {
		list.ACLs[index] = ACL{
			User: rule.User, ResourceType: rule.ResourceType.String(), Name: rule.Name, IsPrefix: rule.IsPrefix, Operation: rule.Operation.String(), Effect: "allow",
		}
		if rule.IsDenial {
			list.ACLs[index].Effect = "deny"
		}
	}
	return list
}

func parseACLs(documents []ACL) (rules []acl.Rule, err error) {
	for _, document := range documents {
		rule := acl.Rule{User: document.User, Name: document.Name, IsPrefix: document.IsPrefix, IsDenial: strings.EqualFold(document.Effect, "deny")}
		if !rule.IsDenial && !strings.EqualFold(document.Effect, "allow") {
			return nil, fmt.Errorf("%w: effect %.40q: expected allow or deny", acl.ErrInvalidRule, document.Effect)
		}
		if rule.ResourceType, err = acl.ParseResourceType(document.ResourceType); err != nil {
			return nil, err
		}
		if rule.Operation, err = acl.ParseOperation(document.Operation); err != nil {
			return nil, err
		}
		if err := rule.Validate(); err != nil {
			return nil, err
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func (s *accessService) listACLs(request *http.Request) (ACLList, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return ACLList{}, err
	}
	return DescribeACLs(view.GetACLs().ListRules()), nil
}

func (s *accessService) changeACLs(request *http.Request) (struct{}, error) {
	if s.Authenticator == nil {
		return struct{}{}, errNotSecured
	}
	body, err := decodeBody[ChangeACLsRequest](request)
	if err != nil {
		return struct{}{}, err
	}
	change := &metadata.ChangeACLs{}
	if change.Added, err = parseACLs(body.Create); err != nil {
		return struct{}{}, err
	}
	if change.Deleted, err = parseACLs(body.Delete); err != nil {
		return struct{}{}, err
	}
	view, err := s.syncView(request.Context())
	if err != nil {
		return struct{}{}, err
	}
	if err := view.ClusterVersion.CheckSupport(version.ACLs); err != nil { // the controller may run an earlier release
		return struct{}{}, fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, err)
	}
	_, err = s.submitChange(request, controller.Request{ChangeACLs: change}, "added", fmt.Sprint(change.Added), "deleted", fmt.Sprint(change.Deleted))
	return struct{}{}, err
}

// ListACLs returns the rules by user, resource and operation.
func (c *Client) ListACLs(ctx context.Context) (ACLList, error) {
	var list ACLList
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: aclsPath}, &list)
	return list, err
}

// CreateACLs returns once rules allow their operations through any node. It succeeds for a rule that exists.
func (c *Client) CreateACLs(ctx context.Context, rules []acl.Rule) error {
	return c.changeACLs(ctx, ChangeACLsRequest{Create: DescribeACLs(rules).ACLs})
}

// DeleteACLs deletes nothing unless all of rules exist, so that a mistyped revocation cannot seem to succeed.
func (c *Client) DeleteACLs(ctx context.Context, rules []acl.Rule) error {
	if err := c.changeACLs(ctx, ChangeACLsRequest{}); err != nil { // unlike a lookup, a change revokes an abandoned creation
		return err
	}
	existing, err := c.ListACLs(ctx)
	if err != nil {
		return err
	}
	deleted := DescribeACLs(rules).ACLs
	if index := slices.IndexFunc(deleted, func(document ACL) bool { return !slices.Contains(existing.ACLs, document) }); index >= 0 {
		return fmt.Errorf("%w, so none was deleted: %v", ErrACLNotFound, rules[index])
	}
	return c.changeACLs(ctx, ChangeACLsRequest{Delete: deleted})
}

func (c *Client) changeACLs(ctx context.Context, request ChangeACLsRequest) error {
	return c.Call(ctx, newReversibleRequest(http.MethodPatch, aclsPath, request), &struct{}{})
}
