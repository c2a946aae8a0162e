package metadata

import (
	"cmp"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// The bounds and defaults of remote storage.
const (
	DefaultDeletionDelay = 24 * time.Hour
	MinDeletionDelay     = 10 * time.Second
	MaxDeletionDelay     = 30 * 24 * time.Hour
	// DefaultLocalRetentionMillis replaces a zero RemoteSettings.LocalRetentionMillis.
	DefaultLocalRetentionMillis = 60_000
	// MinLocalRetention is the lowest value of a local retention limit. A negative limit makes no segment due. As in
	// Kafka, -1 is unlimited, and -2 is the topic's retention, at which a segment is deleted anyway.
	MinLocalRetention = -2

	ownerTokenCount = 16
)

// RemoteStore is the cluster's object store. The metadata holds nothing per object.
type RemoteStore struct {
	RemoteStoreSettings
	// Version is the View.Version that last changed RemoteStoreSettings.
	Version uint64 `cbor:"5,keyasint"`
	// OwnerTokens are the last ones that garbage collection has committed, newest first. Any other token
	// in the store belongs to a copy of the cluster that has kept its ClusterID.
	OwnerTokens [ownerTokenCount]identity.Token `cbor:"6,keyasint"`
	// OwnerTokenUnixMillis is the cluster time of the newest token.
	OwnerTokenUnixMillis int64 `cbor:"7,keyasint"`
}

// RemoteStoreSettings is the part of a RemoteStore that an operator sets.
type RemoteStoreSettings struct {
	Location objectstore.Location `cbor:"1,keyasint"`
	// ID is objectstore.Store.ID.
	ID identity.Token `cbor:"2,keyasint"`
	// DeletionDelay is how long an object outlives its last record.
	DeletionDelay time.Duration `cbor:"3,keyasint"`
	// IsDefault gives new topics remote storage, unless they decline it or cannot have it.
	IsDefault bool `cbor:"4,keyasint"`
}

// IsSet reports whether the cluster has a store.
func (s *RemoteStoreSettings) IsSet() bool { return s.Location.URL != "" }

// RemoteSettings are the TopicSettings of remote storage. They need version.RemoteStorage.
type RemoteSettings struct {
	// IsEnabled is never reverted.
	IsEnabled      bool `cbor:"1,keyasint,omitempty"`
	IsUploadPaused bool `cbor:"2,keyasint,omitempty"`
	// A rolled segment is uploaded once it exceeds either limit. Zero selects
	// DefaultLocalRetentionMillis, and no limit on the bytes.
	LocalRetentionMillis int64 `cbor:"3,keyasint,omitempty"`
	LocalRetentionBytes  int64 `cbor:"4,keyasint,omitempty"`
}

// RemoteChange changes the RemoteSettings whose fields are not nil.
type RemoteChange struct {
	IsEnabled            *bool  `cbor:"1,keyasint,omitempty"`
	IsUploadPaused       *bool  `cbor:"2,keyasint,omitempty"`
	LocalRetentionMillis *int64 `cbor:"3,keyasint,omitempty"`
	LocalRetentionBytes  *int64 `cbor:"4,keyasint,omitempty"`
}

// MergeInto returns current with the changes of c.
func (c RemoteChange) MergeInto(current RemoteSettings) RemoteSettings {
	return RemoteSettings{
		IsEnabled:            dereferenceOr(c.IsEnabled, current.IsEnabled),
		IsUploadPaused:       dereferenceOr(c.IsUploadPaused, current.IsUploadPaused),
		LocalRetentionMillis: dereferenceOr(c.LocalRetentionMillis, current.LocalRetentionMillis),
		LocalRetentionBytes:  dereferenceOr(c.LocalRetentionBytes, current.LocalRetentionBytes),
	}
}

// GetLocalRetentionMillis applies the default.
func (s RemoteSettings) GetLocalRetentionMillis() int64 {
	return cmp.Or(s.LocalRetentionMillis, DefaultLocalRetentionMillis)
}

// GetLocalRetentionBytes applies the default.
func (s RemoteSettings) GetLocalRetentionBytes() int64 {
	return cmp.Or(s.LocalRetentionBytes, MinLocalRetention)
}

// CheckRemoteSupport must precede a request with change, which a controller leader of the previous release would acknowledge and drop.
func (v *View) CheckRemoteSupport(change RemoteChange) error {
	if change.MergeInto(RemoteSettings{}) == (RemoteSettings{}) || v.Supports(version.RemoteStorage) {
		return nil
	}
	return v.newRemoteSupportError()
}

func (v *View) newRemoteSupportError() error {
	return fmt.Errorf("%w: %w", ErrInvalidTopicSettings, v.ClusterVersion.CheckSupport(version.RemoteStorage))
}

// validateRemoteSettings checks the settings of a topic that has current, which is zero for a new one.
func (v *View) validateRemoteSettings(settings TopicSettings, current RemoteSettings) error {
	switch remote := settings.Remote; {
	case current.IsEnabled && !remote.IsEnabled:
		return fmt.Errorf("%w: remote storage cannot be disabled; pause its uploads with remote.log.copy.disable instead", ErrInvalidTopicSettings)
	case remote != RemoteSettings{} && !v.Supports(version.RemoteStorage):
		return v.newRemoteSupportError()
	case remote.IsEnabled && !v.Settings.RemoteStore.IsSet():
		return fmt.Errorf("%w: the cluster has no object store: run `churnlog remote-storage set` first", ErrInvalidTopicSettings)
	case min(remote.LocalRetentionMillis, remote.LocalRetentionBytes) < MinLocalRetention:
		return fmt.Errorf("%w: local retention of %d ms and %d bytes: expected at least %d",
			ErrInvalidTopicSettings, remote.LocalRetentionMillis, remote.LocalRetentionBytes, MinLocalRetention)
	default:
		return nil
	}
}

// ListRemoteTopics returns the topics with remote storage that are not being deleted, by name.
func (v *View) ListRemoteTopics() (topics []Topic) {
	for topic := range v.Topics() {
		if topic.Settings.Remote.IsEnabled && !topic.IsDeleting {
			topics = append(topics, topic)
		}
	}
	return topics
}

// SetRemoteStore sets or changes the cluster's store. The caller has checked that it has the ID.
type SetRemoteStore struct {
	RemoteStoreSettings
	// CheckedVersion is the version of the view whose nodes and topics the caller has checked against the store.
	CheckedVersion uint64 `cbor:"5,keyasint"`
}

// ValidateRemoteStore returns the error with which v would refuse settings, or nil.
func (v *View) ValidateRemoteStore(settings RemoteStoreSettings) error {
	if err := v.ClusterVersion.CheckSupport(version.RemoteStorage); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSetting, err)
	}
	if settings.DeletionDelay < MinDeletionDelay || settings.DeletionDelay > MaxDeletionDelay {
		return fmt.Errorf("%w: deletion delay of %v: expected %v to %v", ErrInvalidSetting, settings.DeletionDelay, MinDeletionDelay, MaxDeletionDelay)
	}
	current := v.Settings.RemoteStore
	for _, topic := range v.ListRemoteTopics() {
		switch {
		case settings.ID != current.ID:
			return fmt.Errorf("%w: topic %q keeps its segments in %s, so the new location needs a copy of all objects, store-id included",
				ErrInvalidSetting, topic.Name, current.Location.URL)
		case settings.Location != current.Location && !topic.Settings.Remote.IsUploadPaused:
			return fmt.Errorf("%w: topic %q uploads to %s: run `churnlog topic alter %s --pause-uploads`, and then copy the objects",
				ErrInvalidSetting, topic.Name, current.Location.URL, topic.Name)
		}
	}
	return settings.Location.Validate()
}

func (o *SetRemoteStore) apply(t *transaction) error {
	store := &t.Settings.RemoteStore
	if err := t.ValidateRemoteStore(o.RemoteStoreSettings); err != nil || o.RemoteStoreSettings == store.RemoteStoreSettings {
		return err
	}
	changeVersion := store.Version
	if o.Location != store.Location {
		for _, topic := range t.ListRemoteTopics() { // it may have uploaded since the check
			changeVersion = max(changeVersion, topic.Version)
		}
	}
	if changeVersion > o.CheckedVersion {
		return fmt.Errorf("remote storage changed in version %d, after the check of version %d: %w", changeVersion, o.CheckedVersion, ErrStale)
	}
	store.RemoteStoreSettings, store.Version = o.RemoteStoreSettings, t.Version
	return nil
}

// AdvanceOwnerToken commits the token that the next garbage collection writes to the store.
type AdvanceOwnerToken struct {
	// Previous is the newest token, which the caller has written. It is zero before the first.
	Previous   identity.Token `cbor:"1,keyasint"`
	Next       identity.Token `cbor:"2,keyasint"`
	UnixMillis int64          `cbor:"3,keyasint"`
}

func (o *AdvanceOwnerToken) apply(t *transaction) error {
	switch store := &t.Settings.RemoteStore; {
	case !store.IsSet() || o.Next == identity.Token{}:
		return fmt.Errorf("%w: an owner token needs an object store, and must not be zero", errcode.ErrInvalidArgument)
	case store.OwnerTokens[0] == o.Next:
		return nil
	case store.OwnerTokens[0] != o.Previous:
		return fmt.Errorf("expected the owner token %x, actual %x: %w", o.Previous, store.OwnerTokens[0], ErrStale)
	default:
		copy(store.OwnerTokens[1:], store.OwnerTokens[:])
		store.OwnerTokens[0], store.OwnerTokenUnixMillis = o.Next, o.UnixMillis
		return nil
	}
}
