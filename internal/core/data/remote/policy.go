package remote

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// Unlimited is the value of a local retention limit that makes no segment due.
const Unlimited = -1

// minDefaultRetentionMillis keeps tailing readers off the store.
const minDefaultRetentionMillis = 5000

// Policy holds the settings of a partition whose topic has remote storage.
type Policy struct {
	Partition objectstore.PartitionID
	TopicName string
	IsPaused  bool
	// A rolled segment is due for its upload LocalRetentionMillis after its last append,
	// or once the later local segments have LocalRetentionBytes.
	LocalRetentionMillis, LocalRetentionBytes int64
	// HasDefaultRetention means that the topic does not set LocalRetentionMillis.
	HasDefaultRetention bool
	// SegmentMillis, unless it is 0, is the age at which a segment of any size rolls.
	SegmentMillis int64
}

// limitDefaultRetention keeps the tail of a node short, whose replicas together append bytesPerSecond.
func (p *Policy) limitDefaultRetention(bytesPerSecond float64, limits *Limits) {
	if p.HasDefaultRetention {
		fillMillis := 1000 * float64(limits.MaxRolledBytes) / max(bytesPerSecond, 1)
		p.LocalRetentionMillis = min(p.LocalRetentionMillis, max(int64(fillMillis), minDefaultRetentionMillis))
	}
}

// FormatName returns the topic and the partition, for messages.
func (p *Policy) FormatName() string { return fmt.Sprintf("%s/%d", p.TopicName, p.Partition.Index) }

// listDueSegments yields the oldest local segments that exceed the local retention. now is the cluster time, or zero.
func (p *Policy) listDueSegments(machine *partition.Machine, now time.Time) iter.Seq[segment.Segment] {
	return func(yield func(segment.Segment) bool) {
		laterBytes, stableOffset := machine.SizeBytes(), machine.GetLastStableOffset()
		for local := range machine.ListSegments(machine.GetLocalStartOffset()) {
			laterBytes -= local.FileBytes
			exceedsBytes := p.LocalRetentionBytes != Unlimited && laterBytes >= p.LocalRetentionBytes
			exceedsTime := p.LocalRetentionMillis != Unlimited && hasAge(local.LastAppendMillis, p.LocalRetentionMillis, now)
			if !local.IsRolled || local.EndOffset > stableOffset || !exceedsBytes && !exceedsTime || !yield(local) {
				return
			}
		}
	}
}

// needsRoll reports whether the active segment should end, so that it can become due.
func (p *Policy) needsRoll(active segment.Segment, rollBytes int64, rollAge time.Duration, now time.Time) bool {
	exceedsBytes := p.LocalRetentionBytes != Unlimited && active.FileBytes >= p.LocalRetentionBytes
	exceedsTime := p.LocalRetentionMillis != Unlimited && hasAge(active.FirstAppendMillis, min(p.LocalRetentionMillis, rollAge.Milliseconds()), now)
	exceedsSegmentAge := p.SegmentMillis > 0 && hasAge(active.FirstAppendMillis, p.SegmentMillis, now)
	return !p.IsPaused && (exceedsSegmentAge || active.FileBytes >= rollBytes && (exceedsBytes || exceedsTime))
}

// hasAge is false for statemachine.UnknownMillis.
func hasAge(appendMillis, ageMillis int64, now time.Time) bool {
	return !now.IsZero() && appendMillis <= now.UnixMilli()-ageMillis
}

// chooseRollBytes returns the size from which active segments roll. That is limits.RollBytes, unless the active segments
// of the node exceed their bound. The largest ones then roll until the others fit, so that the fewest and largest objects
// result, and segments that grow alike do not roll together. It sorts activeSizes.
func chooseRollBytes(activeSizes []int64, limits *Limits) int64 {
	slices.Sort(activeSizes)
	remainingBytes := limits.getMaxActiveBytes(len(activeSizes))
	for _, sizeBytes := range activeSizes {
		if remainingBytes -= sizeBytes; remainingBytes < 0 {
			return min(max(sizeBytes, limits.RollBytes/maxRollBytesDivisor), limits.RollBytes)
		}
	}
	return limits.RollBytes
}
