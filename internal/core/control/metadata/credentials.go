package metadata

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
)

// ErrPrivilegedUser refuses ChangeCredentials.IsLimitedToRestricted.
var ErrPrivilegedUser = errcode.New("privileged_user", "only an admin may change the password of a user that is not restricted")

// ChangeCredentials sets or deletes the SCRAM credentials of a user, which keeps its role and ACLs. A new one is restricted.
// Like a deletion, it revokes the earlier logins.
type ChangeCredentials struct {
	Name        string               `cbor:"1,keyasint"`
	Credentials []account.Credential `cbor:"2,keyasint"`
	// IsLimitedToRestricted keeps the requester from gaining the role of the user.
	IsLimitedToRestricted bool `cbor:"3,keyasint,omitempty"`
}

// GetReversalVersion returns the last version that may have reversed o, or 0 if view has its effect.
func (o *ChangeCredentials) GetReversalVersion(view *View) uint64 {
	user, _ := view.GetUser(o.Name)
	if o.Validate(view) != nil || user.ApplyCredentials(o.Credentials) == user {
		return 0
	}
	return max(user.Version, view.UserDeletionVersion)
}

// Validate returns the error with which view refuses o, whatever its users.
func (o *ChangeCredentials) Validate(view *View) error {
	if err := view.ClusterVersion.CheckSupport(version.ClientCredentials); err != nil {
		return fmt.Errorf("%w: %w", account.ErrInvalidCredential, err)
	}
	err := ValidateUserName(o.Name)
	for _, credential := range o.Credentials {
		err = cmp.Or(err, credential.Validate())
	}
	return err
}

func (o *ChangeCredentials) apply(t *transaction) error {
	if err := o.Validate(t.View); err != nil {
		return err
	}
	previous, exists := t.GetUser(o.Name)
	user := previous.ApplyCredentials(o.Credentials)
	switch {
	case exists && o.IsLimitedToRestricted && user.Role != account.RoleRestricted:
		return fmt.Errorf("user %q: %w", o.Name, ErrPrivilegedUser)
	case user == previous:
		return nil
	case !exists && t.CountUsers() >= MaxUserCount:
		return fmt.Errorf("%w: the limit is %d", ErrTooManyUsers, MaxUserCount)
	}
	if err := t.checkUnchanged("user", o.Name, max(previous.Version, t.previous.UserDeletionVersion)); err != nil {
		return err
	}
	if exists {
		user.CreationVersion, t.UserDeletionVersion = cmp.Or(user.CreationVersion, user.Version), t.Version
	}
	user.Name, user.Role, user.Version = o.Name, cmp.Or(user.Role, account.RoleRestricted), t.Version
	t.users.put(o.Name, &user)
	t.changedUsers = append(t.changedUsers, o.Name)
	return nil
}
