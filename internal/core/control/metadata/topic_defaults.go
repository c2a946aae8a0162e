package metadata

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/version"
)

const (
	// AutoCreationPause is how long after the deletion of a topic no client creates one of its name by using it.
	AutoCreationPause = time.Minute

	maxDeletedNameCount = 128
	// deletedNameBytes is the size of an element of Settings.DeletedNames.
	deletedNameBytes = 16
	// The names that exceed maxDeletedNameCount move to a Bloom filter. With 1,000 names, it matches 0.5% of the others.
	nameFilterBytes     = 2048
	nameFilterHashCount = 3
)

// TopicDefaults is what a creation copies into its topic, unless it chooses another value. Zero fields select the built-in defaults.
type TopicDefaults struct {
	PartitionCount int           `cbor:"1,keyasint,omitempty"`
	Settings       TopicSettings `cbor:"2,keyasint,omitzero"`
}

// ApplyChanges returns d with the properties that changes has. It ignores its ID.
func (d TopicDefaults) ApplyChanges(changes *AlterTopic) TopicDefaults {
	if changes == nil {
		return d
	}
	return TopicDefaults{PartitionCount: dereferenceOr(changes.PartitionCount, d.PartitionCount), Settings: changes.MergeSettings(d.Settings)}
}

// GetPartitionCount applies the built-in default.
func (d TopicDefaults) GetPartitionCount() int { return max(d.PartitionCount, 1) }

// validateTopicDefaults accepts a replica count up to the current default, like validateSettings.
func (v *View) validateTopicDefaults(defaults TopicDefaults) error {
	var err error
	switch {
	case defaults.Settings.Remote != RemoteSettings{}:
		return fmt.Errorf("%w: the settings of remote storage have no cluster defaults; see `churnlog remote-storage set`", ErrInvalidSetting)
	case defaults.PartitionCount < 0 || defaults.PartitionCount > MaxPartitionCount:
		return fmt.Errorf("%w: default partition count %d: expected 1 to %d", ErrInvalidSetting, defaults.PartitionCount, MaxPartitionCount)
	default:
		err = v.validateSettings(v.ApplyDefaults(defaults.Settings), v.Settings.TopicDefaults.Settings.ReplicaCount)
	}
	if err != nil {
		return fmt.Errorf("%w: defaults of topics: %s", ErrInvalidSetting, err.Error())
	}
	return nil
}

// AutoCreatesTopics reports whether clients create a topic by using its name. By default they do, unless an earlier release created the cluster.
func (v *View) AutoCreatesTopics() bool {
	return v.Settings.AutoCreation.getOr(v.InitialClusterVersion.Supports(version.TopicDefaults))
}

// CheckAutoCreation returns an error that wraps ErrTopicNotFound unless a client may create a topic by using name, at the cluster time now.
func (v *View) CheckAutoCreation(name string, now time.Time) error {
	if !v.AutoCreatesTopics() {
		return fmt.Errorf("%w: %q, and automatic creation is off", ErrTopicNotFound, name)
	}
	hash, filter := xxhash.Sum64String(name), decodeNameFilter(v.Settings.DeletedNameFilter, now.UnixMilli())
	isDeleted := filter.mayContain(hash)
	for names := decodeNames(v.Settings.DeletedNames); len(names) >= deletedNameBytes; names = names[deletedNameBytes:] {
		isDeleted = isDeleted || binary.BigEndian.Uint64(names) == hash && isRecentDeletion(names[8:], now.UnixMilli())
	}
	if isDeleted {
		return fmt.Errorf("%w: %q may have been deleted within the last %v", ErrTopicNotFound, name, AutoCreationPause)
	}
	return nil
}

// nameFilter is nil, or the time of the last addition (8 bytes) and then nameFilterBytes of bits.
type nameFilter []byte

// decodeNameFilter returns nil for an expired filter.
func decodeNameFilter(text string, nowMillis int64) nameFilter {
	if filter := decodeNames(text); len(filter) == 8+nameFilterBytes && isRecentDeletion(filter, nowMillis) {
		return filter
	}
	return nil
}

// locateBit returns the byte and the mask of one of the bits of hash.
func (f nameFilter) locateBit(hash uint64, index int) (*byte, byte) {
	position := hash >> (16 * index) % (8 * nameFilterBytes)
	return &f[8+position/8], 1 << (position % 8)
}

func (f nameFilter) mayContain(hash uint64) bool {
	for index := 0; index < nameFilterHashCount && f != nil; index++ {
		if bits, mask := f.locateBit(hash, index); *bits&mask == 0 {
			return false
		}
	}
	return f != nil
}

// addNames takes the elements of Settings.DeletedNames, and returns the resulting filter.
func (f nameFilter) addNames(names []byte, nowMillis int64) nameFilter {
	if f == nil {
		f = make(nameFilter, 8+nameFilterBytes)
	}
	binary.BigEndian.PutUint64(f, uint64(nowMillis))
	for ; len(names) > 0; names = names[deletedNameBytes:] {
		for index := range nameFilterHashCount {
			bits, mask := f.locateBit(binary.BigEndian.Uint64(names), index)
			*bits |= mask
		}
	}
	return f
}

func decodeNames(text string) []byte {
	names, _ := hex.DecodeString(text) // recordDeletedName has encoded it
	return names
}

// isRecentDeletion also bounds the effect of a time that was ahead.
func isRecentDeletion(encodedMillis []byte, nowMillis int64) bool {
	ageMillis := nowMillis - int64(binary.BigEndian.Uint64(encodedMillis))
	return max(ageMillis, -ageMillis) < AutoCreationPause.Milliseconds()
}

// recordDeletedName also drops the names that are no longer recent.
func (t *transaction) recordDeletedName(name string, nowMillis int64) {
	if nowMillis == 0 || !t.AutoCreatesTopics() {
		return
	}
	var kept []byte
	for names := decodeNames(t.Settings.DeletedNames); len(names) >= deletedNameBytes; names = names[deletedNameBytes:] {
		if isRecentDeletion(names[8:], nowMillis) {
			kept = append(kept, names[:deletedNameBytes]...)
		}
	}
	hash, filter := xxhash.Sum64String(name), decodeNameFilter(t.Settings.DeletedNameFilter, nowMillis)
	if len(kept) == maxDeletedNameCount*deletedNameBytes {
		kept, filter = nil, filter.addNames(kept, nowMillis)
	}
	t.Settings.DeletedNameFilter = hex.EncodeToString(filter)
	t.Settings.DeletedNames = hex.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(kept, hash), uint64(nowMillis)))
}
