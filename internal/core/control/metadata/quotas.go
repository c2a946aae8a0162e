package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/base/version"
)

// Limits of quotas. Each direction of an entity counts as one.
const (
	MaxQuotaCount       = 20_000
	MaxQuotaChangeCount = 1000
)

// ErrTooManyQuotas refuses a change that would exceed MaxQuotaCount.
var ErrTooManyQuotas = errcode.New("too_many_quotas", "too many quotas")

// GetQuotas returns nil without a rule. Consecutive views with the same rules return the same pointer.
func (v *View) GetQuotas() *quota.Table { return v.quotas }

// ValidateQuota returns the error with which ChangeQuotas would refuse change, or nil.
func (v *View) ValidateQuota(change quota.Rule) error {
	if err := v.ClusterVersion.CheckSupport(version.Quotas); err != nil {
		return fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, err)
	}
	if err := change.Validate(); err != nil {
		return err
	}
	if user := change.Entity.User; user.Match == quota.MatchExact && change.BytesPerSecond > 0 {
		if _, exists := v.GetUser(user.Name); !exists {
			return fmt.Errorf("user %q: %w", user.Name, ErrUserNotFound)
		}
	}
	return nil
}

// ChangeQuotas applies at most MaxQuotaChangeCount changes, all or none. The deletion of an absent rule is no error.
type ChangeQuotas struct {
	Changes []quota.Rule `cbor:"1,keyasint,omitempty"`
}

// GetReversalVersion returns the last version of view that may have reversed an effect of o that view lacks, or 0.
func (o *ChangeQuotas) GetReversalVersion(view *View) uint64 {
	isMissing := func(change quota.Rule) bool {
		return view.quotas.GetRate(change.Entity, change.Direction) != change.BytesPerSecond
	}
	if slices.ContainsFunc(o.Changes, isMissing) {
		return max(view.QuotaVersion, view.UserDeletionVersion)
	}
	return 0
}

func (o *ChangeQuotas) apply(t *transaction) error {
	if len(o.Changes) > MaxQuotaChangeCount {
		return fmt.Errorf("%w: the change has %d quotas: the limit is %d", errcode.ErrInvalidArgument, len(o.Changes), MaxQuotaChangeCount)
	}
	for _, change := range o.Changes {
		if err := t.ValidateQuota(change); err != nil {
			return err
		}
	}
	next := t.quotas.ApplyChanges(o.Changes)
	var limitErr error
	if len(next.ListRules()) > MaxQuotaCount {
		limitErr = fmt.Errorf("%w: the limit is %d", ErrTooManyQuotas, MaxQuotaCount)
	}
	if err := cmp.Or(limitErr, t.checkUnchanged("table", "quotas", o.GetReversalVersion(t.previous))); err != nil {
		return err
	}
	t.writeQuotas(next)
	return nil
}

func (t *transaction) writeQuotas(next *quota.Table) {
	if len(next.ListChanges(t.quotas)) > 0 {
		t.quotas, t.QuotaVersion = next, t.Version
	}
}
