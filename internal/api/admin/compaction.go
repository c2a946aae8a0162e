package admin

import (
	"cmp"
	"context"
	"fmt"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
)

// CleanupSettings is a part of Topic and of TopicSettings. A Topic has the fields of compaction only if it is compacted.
type CleanupSettings struct {
	// CleanupPolicy is "delete", "compact" or "compact,delete", the last in either order.
	CleanupPolicy         *string `json:"cleanup_policy,omitempty"`
	DeleteRetentionMillis *int64  `json:"delete_retention_ms,omitempty"`
	MinLagMillis          *int64  `json:"min_compaction_lag_ms,omitempty"`
	// MaxLagMillis is unlimited if it is 0.
	MaxLagMillis  *int64   `json:"max_compaction_lag_ms,omitempty"`
	MinDirtyRatio *float64 `json:"min_dirty_ratio,omitempty"`
	// SegmentBytes has no effect from partition.MaxSegmentBytes on, or if it is 0.
	SegmentBytes *int64 `json:"segment_bytes,omitempty"`
}

// parseCleanupChange returns an alteration that has only the fields of settings. The controller validates their values.
func (s *topicService) parseCleanupChange(ctx context.Context, settings CleanupSettings) (alteration metadata.AlterTopic, err error) {
	if settings == (CleanupSettings{}) {
		return alteration, nil
	}
	alteration.Compaction = metadata.CompactionChange{
		DeleteRetentionMillis: convertOverride(settings.DeleteRetentionMillis), MinDirtyRatio: convertOverride(settings.MinDirtyRatio),
		MinLagMillis: settings.MinLagMillis, MaxLagMillis: settings.MaxLagMillis,
	}
	if alteration.SegmentBytes = settings.SegmentBytes; dereferenceOrZero(settings.SegmentBytes) >= partition.MaxSegmentBytes {
		alteration.SegmentBytes = new(int64)
	}
	if text := settings.CleanupPolicy; text != nil {
		policy, err := metadata.ParseCleanupPolicy(*text)
		if err != nil {
			return alteration, fmt.Errorf("%w: cleanup policy %.64q: %w", metadata.ErrInvalidTopicSettings, *text, err)
		}
		alteration.Compaction.Policy = &policy
	}
	view, err := s.syncView(ctx)
	if err != nil {
		return alteration, err
	}
	return alteration, view.CheckCompactionSupport(alteration.MergeSettings(metadata.TopicSettings{}))
}

func convertOverride[T comparable](value *T) *metadata.Override[T] {
	if value == nil {
		return nil
	}
	return new(metadata.NewOverride(*value))
}

func describeCleanupSettings(settings metadata.TopicSettings) CleanupSettings {
	compaction := settings.Compaction
	described := CleanupSettings{CleanupPolicy: new(compaction.Policy.String()), SegmentBytes: new(cmp.Or(settings.SegmentBytes, partition.MaxSegmentBytes))}
	if compaction.Policy.Compacts() {
		described.DeleteRetentionMillis, described.MinDirtyRatio = new(compaction.GetDeleteRetentionMillis()), new(compaction.GetMinDirtyRatio())
		described.MinLagMillis, described.MaxLagMillis = &compaction.MinLagMillis, &compaction.MaxLagMillis
	}
	return described
}
