package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// cleanupFlags holds the flags of `topic create` and `topic alter` for compaction and the segment size.
type cleanupFlags struct {
	policy                          string
	deleteRetention, minLag, maxLag time.Duration
	minDirtyRatio                   float64
	segmentBytes                    int64
}

func (f *cleanupFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.policy, "cleanup-policy", "", "delete applies the retention limits, compact keeps the latest record of each key, and compact,delete does both; delete unless set")
	flags.Var(newDurationValue(&f.deleteRetention), "delete-retention-time", "how long compaction keeps a tombstone; 1d unless set")
	flags.Var(newDurationValue(&f.minLag), "min-compaction-lag", "age before which compaction removes no record")
	flags.Var(newDurationValue(&f.maxLag), "max-compaction-lag", "age of a record at which compaction starts at the latest; 0 is unlimited")
	flags.Float64Var(&f.minDirtyRatio, "min-dirty-ratio", 0, "fraction of uncompacted bytes at which compaction starts; 0.5 unless set")
	flags.Var(newSizeValue(&f.segmentBytes), "segment-bytes", "size at which a segment rolls, if below 64MiB")
}

func (f *cleanupFlags) getSettings(flags *pflag.FlagSet) (settings admin.CleanupSettings, err error) {
	getMillis := func(name string, duration time.Duration) *int64 {
		if duration%time.Millisecond != 0 {
			err = fmt.Errorf("--%s is %s and must be a multiple of 1ms", name, duration)
		}
		return getIfChanged(flags, name, new(duration.Milliseconds()))
	}
	settings = admin.CleanupSettings{
		CleanupPolicy:         getIfChanged(flags, "cleanup-policy", &f.policy),
		DeleteRetentionMillis: getMillis("delete-retention-time", f.deleteRetention),
		MinLagMillis:          getMillis("min-compaction-lag", f.minLag),
		MaxLagMillis:          getMillis("max-compaction-lag", f.maxLag),
		MinDirtyRatio:         getIfChanged(flags, "min-dirty-ratio", &f.minDirtyRatio),
		SegmentBytes:          getIfChanged(flags, "segment-bytes", &f.segmentBytes),
	}
	if _, policyErr := metadata.ParseCleanupPolicy(f.policy); policyErr != nil && settings.CleanupPolicy != nil {
		err = cmp.Or(err, fmt.Errorf("--cleanup-policy is %q: %w", f.policy, policyErr))
	}
	if isValid := 0 <= f.minDirtyRatio && f.minDirtyRatio <= 1; !isValid {
		err = cmp.Or(err, fmt.Errorf("--min-dirty-ratio is %v and must be from 0 to 1", f.minDirtyRatio))
	}
	return settings, err
}

// formatCompactedTopics returns a further table for those of topics that are compacted, or "".
func formatCompactedTopics(topics []admin.Topic) string {
	rows := [][]any{{"COMPACTED", "CLEANUP-POLICY", "DELETE-RETENTION-TIME", "MIN-COMPACTION-LAG", "MAX-COMPACTION-LAG", "MIN-DIRTY-RATIO", "SEGMENT-BYTES"}}
	formatMillis := func(millis int64) string {
		if millis > maxDurationMillis {
			return "unlimited"
		}
		return formatDuration(time.Duration(millis) * time.Millisecond)
	}
	for _, topic := range topics {
		if topic.MinDirtyRatio != nil {
			rows = append(rows, []any{
				topic.Name, *topic.CleanupPolicy, formatMillis(*topic.DeleteRetentionMillis), formatMillis(*topic.MinLagMillis),
				formatRetention(*topic.MaxLagMillis, formatMillis), *topic.MinDirtyRatio, formatSize(*topic.SegmentBytes),
			})
		}
	}
	if len(rows) == 1 {
		return ""
	}
	return "\n" + formatTable(rows)
}

// maxDurationMillis is the longest time.Duration, about 292 years. Kafka clients can set more.
const maxDurationMillis = int64(1<<63-1) / int64(time.Millisecond)
