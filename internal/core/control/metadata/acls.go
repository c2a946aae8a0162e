package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
)

// Limits of ACLs.
const (
	MaxACLCount       = 20_000
	MaxACLChangeCount = 1000
)

// ErrTooManyACLs refuses a change that would exceed MaxACLCount.
var ErrTooManyACLs = errcode.New("too_many_acls", "too many ACLs")

// GetACLs returns the access rules. Consecutive views with the same rules return the same pointer.
func (v *View) GetACLs() *acl.Table { return v.acls }

// GetAccessVersion returns the last version that may have taken a permission from a user.
func (v *View) GetAccessVersion() uint64 {
	return max(v.UserDeletionVersion, v.ACLCreationVersion, v.ACLDeletionVersion)
}

// ValidateACL returns the error with which ChangeACLs would refuse to add rule, or nil.
func (v *View) ValidateACL(rule acl.Rule) error {
	if err := v.ClusterVersion.CheckSupport(version.ACLs); err != nil {
		return fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, err)
	}
	if err := rule.Validate(); err != nil {
		return err
	}
	// The suffix makes a prefix such as "." a name.
	if rule.ResourceType == acl.Topic && rule.Name != acl.Wildcard && !IsLegalTopicName(rule.Name) && (!rule.IsPrefix || !IsLegalTopicName(rule.Name+"a")) {
		return fmt.Errorf("%w: no topic can match %.300q: expected a topic name, a prefix of one, or %q alone", acl.ErrInvalidRule, rule.Name, acl.Wildcard)
	}
	switch user, exists := v.GetUser(rule.User); {
	case !exists && rule.User != acl.Wildcard:
		return fmt.Errorf("user %.200q: %w", rule.User, ErrUserNotFound)
	case rule.IsDenial && user.Role == account.RoleAdmin:
		return fmt.Errorf("%w: user %q has the role admin, which no ACL can deny anything", acl.ErrInvalidRule, rule.User)
	}
	return nil
}

// ChangeACLs adds and then deletes at most MaxACLChangeCount rules, all or none. A rule that already exists, or does not, is no error.
type ChangeACLs struct {
	Added   []acl.Rule `cbor:"1,keyasint,omitempty"`
	Deleted []acl.Rule `cbor:"2,keyasint,omitempty"`
}

// GetReversalVersion returns the last version of view that may have reversed an effect of o that view lacks, or 0.
func (o *ChangeACLs) GetReversalVersion(view *View) (changeVersion uint64) {
	if slices.ContainsFunc(o.Added, func(rule acl.Rule) bool { return !view.acls.Contains(rule) }) {
		changeVersion = max(view.ACLDeletionVersion, view.UserDeletionVersion)
	}
	if slices.ContainsFunc(o.Deleted, view.acls.Contains) {
		changeVersion = max(changeVersion, view.ACLCreationVersion)
	}
	return changeVersion
}

func (o *ChangeACLs) apply(t *transaction) error {
	if count := len(o.Added) + len(o.Deleted); count > MaxACLChangeCount {
		return fmt.Errorf("%w: the change has %d ACLs: the limit is %d", errcode.ErrInvalidArgument, count, MaxACLChangeCount)
	}
	for _, rule := range o.Added {
		if err := t.ValidateACL(rule); err != nil {
			return err
		}
	}
	next := t.acls.ApplyChanges(o.Added, o.Deleted)
	var limitErr error
	if len(next.ListRules()) > MaxACLCount {
		limitErr = fmt.Errorf("%w: the limit is %d", ErrTooManyACLs, MaxACLCount)
	}
	if err := cmp.Or(limitErr, t.checkUnchanged("table", "ACLs", o.GetReversalVersion(t.previous))); err != nil {
		return err
	}
	t.writeACLs(next)
	return nil
}

func (t *transaction) writeACLs(next *acl.Table) {
	added, deleted := next.ListChanges(t.acls)
	if len(added) > 0 {
		t.acls, t.ACLCreationVersion = next, t.Version
	}
	if len(deleted) > 0 {
		t.acls, t.ACLDeletionVersion = next, t.Version
	}
}
