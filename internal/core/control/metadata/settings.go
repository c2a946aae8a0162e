package metadata

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
)

// The bounds of Settings.
const (
	// minTransferBytesPerSecond refuses a rate from which the unit was omitted.
	minTransferBytesPerSecond = 1000
	maxTransferConcurrency    = 64
	// maxDiskLimitPercent is below the usage at which a node stops writing records.
	maxDiskLimitPercent  = 97
	maxRefillDelayMillis = 24 * 60 * 60 * 1000
)

// ErrInvalidSetting marks a value outside the bounds of a cluster setting.
var ErrInvalidSetting = errcode.New("invalid_setting", "invalid setting")

// Settings apply to the whole cluster.
type Settings struct {
	// IsRebalancing allows the moves and leader changes that only improve the balance.
	IsRebalancing bool `cbor:"1,keyasint"`
	// TransferBytesPerSecond limits the copies that each node receives. Zero is unlimited.
	TransferBytesPerSecond int64 `cbor:"2,keyasint"`
	// TransferConcurrency is the number of replicas that each node copies at a time.
	TransferConcurrency int `cbor:"3,keyasint"`
	// DiskLimitPercent is the disk usage at which a node counts as full.
	DiskLimitPercent int `cbor:"4,keyasint"`
	// Version is the View.Version that last changed the settings, or 0.
	Version uint64 `cbor:"5,keyasint"`
	// RemoteStore has a version of its own.
	RemoteStore RemoteStore `cbor:"60,keyasint,omitzero"`
	// RefillDelayMillis is how long a node that has joined takes replicas only from leaving nodes. In a series of rebuilds, that saves a
	// third of the copies and half of the links. It is 0 by default, because the node catches up that much later; see journal/one-copy-per-rebuild.md.
	RefillDelayMillis int64 `cbor:"100,keyasint,omitempty"`
	// AutoCreation is the choice of View.AutoCreatesTopics.
	AutoCreation  Override[bool] `cbor:"120,keyasint,omitzero"`
	TopicDefaults TopicDefaults  `cbor:"121,keyasint,omitzero"`
	// DeletedNames has the hash and the deletion time of each topic that CheckAutoCreation may refuse, in hexadecimal.
	// Its changes leave Version unchanged.
	DeletedNames string `cbor:"122,keyasint,omitempty"`
	// DeletedNameFilter has the names for which DeletedNames had no room, as a nameFilter in hexadecimal.
	DeletedNameFilter string `cbor:"129,keyasint,omitempty"`
}

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() Settings {
	return Settings{IsRebalancing: true, TransferConcurrency: 4, DiskLimitPercent: 95}
}

// ChangeSettings changes the settings whose fields are not nil.
type ChangeSettings struct {
	IsRebalancing          *bool  `cbor:"1,keyasint,omitempty"`
	TransferBytesPerSecond *int64 `cbor:"2,keyasint,omitempty"`
	TransferConcurrency    *int   `cbor:"3,keyasint,omitempty"`
	DiskLimitPercent       *int   `cbor:"4,keyasint,omitempty"`
	// RefillDelayMillis needs version.RefillDelay.
	RefillDelayMillis *int64 `cbor:"100,keyasint,omitzero"`
	// The remaining fields need version.TopicDefaults.
	AutoCreation  *Override[bool] `cbor:"120,keyasint,omitzero"`
	TopicDefaults *AlterTopic     `cbor:"121,keyasint,omitzero"`
}

// Validate returns an error that wraps ErrInvalidSetting, or nil.
func (o *ChangeSettings) Validate() error {
	switch s := o.mergeInto(DefaultSettings()); {
	case s.TransferBytesPerSecond != 0 && s.TransferBytesPerSecond < minTransferBytesPerSecond:
		return fmt.Errorf("%w: transfer rate of %d bytes per second: expected at least %d, or 0 for unlimited",
			ErrInvalidSetting, s.TransferBytesPerSecond, minTransferBytesPerSecond)
	case s.TransferConcurrency < 1 || s.TransferConcurrency > maxTransferConcurrency:
		return fmt.Errorf("%w: transfer concurrency %d: expected 1 to %d", ErrInvalidSetting, s.TransferConcurrency, maxTransferConcurrency)
	case s.DiskLimitPercent < 1 || s.DiskLimitPercent > maxDiskLimitPercent:
		return fmt.Errorf("%w: disk limit of %d%%: expected 1%% to %d%%", ErrInvalidSetting, s.DiskLimitPercent, maxDiskLimitPercent)
	case s.RefillDelayMillis < 0 || s.RefillDelayMillis > maxRefillDelayMillis:
		return fmt.Errorf("%w: refill delay of %d ms: expected 0 to %d, which is one day", ErrInvalidSetting, s.RefillDelayMillis, maxRefillDelayMillis)
	}
	return nil
}

func (o *ChangeSettings) mergeInto(settings Settings) Settings {
	settings.IsRebalancing = dereferenceOr(o.IsRebalancing, settings.IsRebalancing)
	settings.TransferBytesPerSecond = dereferenceOr(o.TransferBytesPerSecond, settings.TransferBytesPerSecond)
	settings.TransferConcurrency = dereferenceOr(o.TransferConcurrency, settings.TransferConcurrency)
	settings.DiskLimitPercent = dereferenceOr(o.DiskLimitPercent, settings.DiskLimitPercent)
	settings.RefillDelayMillis = dereferenceOr(o.RefillDelayMillis, settings.RefillDelayMillis)
	settings.AutoCreation = dereferenceOr(o.AutoCreation, settings.AutoCreation)
	settings.TopicDefaults = settings.TopicDefaults.ApplyChanges(o.TopicDefaults)
	return settings
}

// ValidateSettingsChange is ChangeSettings.Validate with the checks that depend on v. A node must
// call it before it sends the defaults of topics to the controller leader, whose release may drop them.
func (v *View) ValidateSettingsChange(change *ChangeSettings) error {
	if err := v.ClusterVersion.CheckSupport(version.RefillDelay); err != nil && change.RefillDelayMillis != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSetting, err)
	}
	if change.AutoCreation == nil && change.TopicDefaults == nil {
		return change.Validate()
	}
	if err := v.ClusterVersion.CheckSupport(version.TopicDefaults); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSetting, err)
	}
	return cmp.Or(change.Validate(), v.validateTopicDefaults(change.mergeInto(v.Settings).TopicDefaults))
}

func (o *ChangeSettings) apply(t *transaction) error {
	settings := o.mergeInto(t.Settings)
	if err := t.ValidateSettingsChange(o); err != nil || settings == t.Settings {
		return err
	}
	if err := t.checkUnchanged("table", "settings", t.previous.Settings.Version); err != nil {
		return err
	}
	settings.Version = t.Version
	t.Settings = settings
	return nil
}
