package metadata

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
)

// Limits of users.
const (
	MaxUserNameBytes = 128
	MaxUserCount     = 10_000
)

// Sentinels of refused user operations.
var (
	ErrInvalidUserName = errcode.New("invalid_user_name", "invalid user name")
	ErrUserExists      = errcode.New("user_exists", "user already exists with another role or password")
	ErrUserNotFound    = errcode.New("user_not_found", "user not found")
	ErrTooManyUsers    = errcode.New("too_many_users", "too many users")
)

// GetUser returns the user with the given name.
func (v *View) GetUser(name string) (account.User, bool) { return getRow(v.users, name) }

// CountUsers returns the number of users.
func (v *View) CountUsers() int { return v.users.tree.Len() }

// Users yields all users by ascending name.
func (v *View) Users() iter.Seq[account.User] { return iterateRows(v.users) }

// ValidateUserName returns an error that wraps ErrInvalidUserName, or nil.
func ValidateUserName(name string) error {
	if err := validateLabel(name, MaxUserNameBytes, ErrInvalidUserName); err != nil {
		return err
	}
	if strings.HasPrefix(name, internalPrefix) {
		return fmt.Errorf("%w %q: the prefix %q is reserved", ErrInvalidUserName, name, internalPrefix)
	}
	return nil
}

// subjectSeparators may also occur in the name of a user without a password, because the subjects of tokens have them.
// HTTP Basic could not carry the colon.
const subjectSeparators = "@:/|+"

// ValidateSubjectName is ValidateUserName for a user without a password.
func ValidateSubjectName(name string) error {
	err := ValidateUserName(strings.Map(func(c rune) rune {
		if strings.ContainsRune(subjectSeparators, c) {
			return '-'
		}
		return c
	}, name))
	if err != nil && strings.ContainsAny(name, subjectSeparators) {
		return fmt.Errorf("%w %.140q: expected at most %d ASCII letters, digits or characters of %q, without the prefix %q",
			ErrInvalidUserName, name, MaxUserNameBytes, "._-"+subjectSeparators, internalPrefix)
	}
	return err
}

// CreateUser adds a user. It succeeds if an equal one exists.
type CreateUser struct {
	Name      string            `cbor:"1,keyasint"`
	Role      account.Role      `cbor:"2,keyasint"`
	Verifiers account.Verifiers `cbor:"3,keyasint"`
}

func (o *CreateUser) apply(t *transaction) error {
	switch existing, exists := t.GetUser(o.Name); {
	case exists && existing.Role == o.Role && existing.Verifiers == o.Verifiers:
		return nil
	case exists:
		return fmt.Errorf("create user %q: %w", o.Name, ErrUserExists)
	case !slices.Contains(account.UserRoles, o.Role):
		return fmt.Errorf("%w: role %d is unknown", errcode.ErrInvalidArgument, o.Role)
	case o.Role == account.RoleMonitor && !t.Supports(version.MonitorRole):
		return fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, t.ClusterVersion.CheckSupport(version.MonitorRole))
	case o.Role == account.RoleRestricted && !t.Supports(version.RestrictedRole):
		return fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, t.ClusterVersion.CheckSupport(version.RestrictedRole))
	case t.users.tree.Len() >= MaxUserCount:
		return fmt.Errorf("%w: the limit is %d", ErrTooManyUsers, MaxUserCount)
	}
	if err := cmp.Or(o.validateName(t.View), t.checkUnchanged("table", "users", t.previous.UserDeletionVersion)); err != nil {
		return err
	}
	t.users.put(o.Name, &account.User{Name: o.Name, Role: o.Role, Verifiers: o.Verifiers, Version: t.Version})
	t.changedUsers = append(t.changedUsers, o.Name)
	return nil
}

func (o *CreateUser) validateName(view *View) error {
	if err := ValidateUserName(o.Name); err == nil || o.Verifiers != (account.Verifiers{}) {
		return err
	}
	if err := ValidateSubjectName(o.Name); err != nil || view.Supports(version.SubjectNames) {
		return err
	}
	return fmt.Errorf("%w %q: %w", ErrInvalidUserName, o.Name, view.ClusterVersion.CheckSupport(version.SubjectNames))
}

// DeleteUser removes the user that has Name and has had Version, with its ACLs and quotas. An absent user counts as deleted.
type DeleteUser struct {
	Name    string `cbor:"1,keyasint"`
	Version uint64 `cbor:"2,keyasint"`
}

func (o *DeleteUser) apply(t *transaction) error {
	if user, exists := t.GetUser(o.Name); exists && cmp.Or(user.CreationVersion, user.Version) <= o.Version && o.Version <= user.Version {
		t.UserDeletionVersion = t.Version
		t.users.delete(o.Name)
		t.writeACLs(t.acls.ApplyChanges(nil, t.acls.ListUserRules(o.Name)))
		t.writeQuotas(t.quotas.ApplyChanges(t.quotas.ListUserDeletions(o.Name)))
		t.changedUsers = append(t.changedUsers, o.Name)
	}
	return nil
}
