package metadata

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/version"
)

// The defaults are Kafka's.
const (
	DefaultDeleteRetentionMillis = int64(24 * time.Hour / time.Millisecond)
	DefaultMinDirtyRatio         = 0.5
	// MinSegmentBytes is the lowest TopicSettings.SegmentBytes.
	MinSegmentBytes = 1 << 10
)

// CleanupPolicy selects retention, compaction or both. Its values are stored.
type CleanupPolicy uint8

// The last two differ only in their names, because clients compare the name that they have set.
const (
	CleanupDelete        CleanupPolicy = 0
	CleanupCompact       CleanupPolicy = 1
	CleanupCompactDelete CleanupPolicy = 2
	CleanupDeleteCompact CleanupPolicy = 3
)

var cleanupPolicyNames = []string{"delete", "compact", "compact,delete", "delete,compact"}

// ParseCleanupPolicy accepts a list with commas, in any letter case and with any spaces or repetitions.
func ParseCleanupPolicy(text string) (CleanupPolicy, error) {
	var elements []string
	for element := range strings.SplitSeq(strings.ToLower(text), ",") {
		if element = strings.TrimSpace(element); !slices.Contains(elements, element) {
			elements = append(elements, element)
		}
	}
	index := slices.Index(cleanupPolicyNames, strings.Join(elements, ","))
	if index < 0 {
		return 0, fmt.Errorf("expected one of %q", cleanupPolicyNames[:CleanupDeleteCompact])
	}
	return CleanupPolicy(index), nil
}

// String returns the value of Kafka's cleanup.policy.
func (p CleanupPolicy) String() string {
	if p > CleanupDeleteCompact {
		return fmt.Sprintf("policy %d", uint8(p))
	}
	return cleanupPolicyNames[p]
}

// Compacts reports whether superseded records are removed.
func (p CleanupPolicy) Compacts() bool { return p != CleanupDelete }

// Deletes reports whether the retention limits apply.
func (p CleanupPolicy) Deletes() bool { return p != CleanupCompact }

// Override is a setting whose default is not its zero value.
type Override[T comparable] struct {
	IsSet bool `cbor:"1,keyasint,omitempty"`
	Value T    `cbor:"2,keyasint,omitempty"`
}

// NewOverride returns an Override that has value.
func NewOverride[T comparable](value T) Override[T] { return Override[T]{IsSet: true, Value: value} }

func (o Override[T]) getOr(defaultValue T) T {
	if o.IsSet {
		return o.Value
	}
	return defaultValue
}

// CompactionSettings are the TopicSettings of compaction; see compaction.Policy. They need version.Compaction.
type CompactionSettings struct {
	Policy                CleanupPolicy   `cbor:"1,keyasint,omitempty"`
	DeleteRetentionMillis Override[int64] `cbor:"2,keyasint,omitzero"`
	MinLagMillis          int64           `cbor:"3,keyasint,omitempty"`
	// MaxLagMillis is unlimited if it is 0.
	MaxLagMillis  int64             `cbor:"4,keyasint,omitempty"`
	MinDirtyRatio Override[float64] `cbor:"5,keyasint,omitzero"`
}

// GetDeleteRetentionMillis applies the default.
func (s CompactionSettings) GetDeleteRetentionMillis() int64 {
	return s.DeleteRetentionMillis.getOr(DefaultDeleteRetentionMillis)
}

// GetMinDirtyRatio applies the default.
func (s CompactionSettings) GetMinDirtyRatio() float64 {
	return s.MinDirtyRatio.getOr(DefaultMinDirtyRatio)
}

// CompactionChange changes the CompactionSettings whose fields are not nil.
type CompactionChange struct {
	Policy                *CleanupPolicy     `cbor:"1,keyasint,omitzero"`
	DeleteRetentionMillis *Override[int64]   `cbor:"2,keyasint,omitzero"`
	MinLagMillis          *int64             `cbor:"3,keyasint,omitzero"`
	MaxLagMillis          *int64             `cbor:"4,keyasint,omitzero"`
	MinDirtyRatio         *Override[float64] `cbor:"5,keyasint,omitzero"`
}

// GetChange returns the change that results in s, whatever the current settings.
func (s CompactionSettings) GetChange() CompactionChange {
	return CompactionChange{&s.Policy, &s.DeleteRetentionMillis, &s.MinLagMillis, &s.MaxLagMillis, &s.MinDirtyRatio}
}

// MergeInto returns current with the changes of c.
func (c CompactionChange) MergeInto(current CompactionSettings) CompactionSettings {
	return CompactionSettings{
		Policy:                dereferenceOr(c.Policy, current.Policy),
		DeleteRetentionMillis: dereferenceOr(c.DeleteRetentionMillis, current.DeleteRetentionMillis),
		MinLagMillis:          dereferenceOr(c.MinLagMillis, current.MinLagMillis),
		MaxLagMillis:          dereferenceOr(c.MaxLagMillis, current.MaxLagMillis),
		MinDirtyRatio:         dereferenceOr(c.MinDirtyRatio, current.MinDirtyRatio),
	}
}

// GetRetention returns the retention limits that are in effect. Zero is unlimited.
func (s TopicSettings) GetRetention() (retentionTime time.Duration, retentionBytes int64) {
	if !s.Compaction.Policy.Deletes() {
		return 0, 0
	}
	return s.RetentionTime, s.RetentionBytes
}

// CheckCompactionSupport returns an error if settings need a later cluster version. A node must call it before it sends
// them to the controller leader, whose release may drop them.
func (v *View) CheckCompactionSupport(settings TopicSettings) (err error) {
	if settings.SegmentBytes != 0 {
		err = v.ClusterVersion.CheckSupport(version.SegmentBytes)
	}
	if settings.Compaction != (CompactionSettings{}) {
		err = v.ClusterVersion.CheckSupport(version.Compaction)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTopicSettings, err)
	}
	return nil
}

// validateCompaction also checks settings.SegmentBytes.
func (v *View) validateCompaction(settings TopicSettings) error {
	var err error
	switch s, ratio := settings.Compaction, settings.Compaction.GetMinDirtyRatio(); {
	case settings.SegmentBytes != 0 && settings.SegmentBytes < MinSegmentBytes:
		err = fmt.Errorf("segment size of %d bytes: expected at least %d", settings.SegmentBytes, MinSegmentBytes)
	case s.Policy > CleanupDeleteCompact:
		err = fmt.Errorf("cleanup %v is unknown", s.Policy)
	case s.Policy.Compacts() && settings.Remote.IsEnabled:
		err = fmt.Errorf("a topic cannot have both the cleanup policy %q and remote storage", s.Policy)
	case s.GetDeleteRetentionMillis() < 0 || s.MinLagMillis < 0:
		err = fmt.Errorf("the delete retention of %d ms or the minimum compaction lag of %d ms is negative", s.GetDeleteRetentionMillis(), s.MinLagMillis)
	case s.MaxLagMillis != 0 && s.MaxLagMillis < s.MinLagMillis:
		err = fmt.Errorf("the maximum compaction lag of %d ms is below the minimum of %d ms", s.MaxLagMillis, s.MinLagMillis)
	case !(0 <= ratio && ratio <= 1): // also NaN
		err = fmt.Errorf("minimum dirty ratio of %v: expected 0 to 1", ratio)
	default:
		return v.CheckCompactionSupport(settings)
	}
	return fmt.Errorf("%w: %w", ErrInvalidTopicSettings, err)
}
