package compaction

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// Policy holds the settings of a topic that compaction follows. The zero value disables it.
// Ages count from the append, in cluster time.
type Policy struct {
	IsEnabled bool
	// DeleteRetentionMillis is how long a tombstone stays after the pass that first covered it.
	DeleteRetentionMillis int64
	// MinLagMillis is the age before which no record is removed, or supersedes another.
	MinLagMillis int64
	// MaxLagMillis, unless it is 0, is the age of a dirty record at which a pass is due.
	MaxLagMillis int64
	// MinDirtyRatio is the fraction of dirty bytes at which a pass is due.
	MinDirtyRatio float64
	// Segments is the policy of the partition itself, which limits the merging of segments.
	Segments partition.Policy
}

// plan is the input of a pass. A record is dirty if no pass has covered it.
type plan struct {
	// plannedAt is the cluster time by which ages were judged.
	plannedAt time.Time
	// segments is the prefix of the list that is rolled, below the last stable offset and has reached Policy.MinLagMillis.
	segments    []segment.Segment
	startOffset int64
	// dirtyOffset is the first dirty offset, and at least startOffset.
	dirtyOffset int64
	// lastOffset is that of the last stable record.
	lastOffset int64
	// expiredOffset is the offset before which all tombstones have expired.
	expiredOffset int64
	lastRewriteID uint64
	// targetOffset is the end of the records that should supersede others.
	targetOffset int64
	// resumed is the report of an earlier pass that this one continues, or zero. resumeIndex is the first segment that it has not filtered.
	resumed     partition.PassResult
	resumeIndex int
	// staged is the rewrite of those segments that the earlier pass has begun, or nil.
	staged       *segment.RewriteProgress
	policyDigest uint64

	maxMergedBytes  int64
	maxMergedMillis int64 // 0 is unlimited
	// appendRate is the mean rate of the dirty bytes, per second.
	appendRate float64
}

// planPass returns nil unless a pass is due, and can continue any rewrite that is in progress.
func planPass(machine *partition.Machine, policy Policy, now time.Time) *plan {
	if !policy.IsEnabled || now.IsZero() || machine.IsSealed() {
		return nil
	}
	state, offsets, nowMillis := machine.GetCleaningState(), machine.GetOffsets(), now.UnixMilli()
	startOffset := offsets.Start
	planned := plan{plannedAt: now, startOffset: startOffset, lastOffset: offsets.GetStable() - 1, dirtyOffset: max(state.CleanedOffset, startOffset)}
	var cleanBytes, dirtyBytes, dirtyAgeMillis int64
	var cleanableCount int
	endOffset, isDue := startOffset, false
	for next := range machine.ListSegments(startOffset) {
		if !next.IsRolled || next.IsRemote || next.EndOffset > offsets.GetStable() || policy.MinLagMillis > 0 && nowMillis-next.LastAppendMillis < policy.MinLagMillis {
			break
		}
		if cleanableCount, endOffset = cleanableCount+1, next.EndOffset; next.EndOffset <= planned.dirtyOffset {
			cleanBytes += next.BatchBytes
			continue
		}
		dirtyBytes, dirtyAgeMillis = dirtyBytes+next.BatchBytes, max(dirtyAgeMillis, nowMillis-next.FirstAppendMillis)
		isDue = isDue || next.RewriteID > 0 // an earlier pass has ended before it could cover this segment
	}
	for _, covered := range state.Tombstones {
		if covered.EndOffset <= endOffset && nowMillis-covered.CleanedMillis >= policy.DeleteRetentionMillis {
			// As in Kafka, the last record of the log stays. Clients wait for it to detect the end.
			planned.expiredOffset = min(covered.EndOffset, planned.lastOffset)
		}
	}
	isDue = isDue || state.Unfinished.IsUnfinished && cleanableCount > 0 || planned.expiredOffset > max(startOffset, state.ExpiredOffset) || dirtyBytes > 0 &&
		(float64(dirtyBytes) >= policy.MinDirtyRatio*float64(cleanBytes+dirtyBytes) || policy.MaxLagMillis > 0 && dirtyAgeMillis >= policy.MaxLagMillis)
	if !isDue {
		return nil
	}
	for next := range machine.ListSegments(startOffset) {
		if planned.segments = append(planned.segments, next); len(planned.segments) == cleanableCount {
			break
		}
	}
	if planned.targetOffset = endOffset; state.Unfinished.IsUnfinished {
		planned.resumePass(state.Unfinished)
	}
	planned.policyDigest, planned.staged = policy.computeDigest(), machine.GetRewriteProgress()
	if planned.staged != nil && !planned.canContinueRewrite(*planned.staged) {
		return nil
	}
	planned.lastRewriteID, _ = machine.GetLastRewriteID()
	planned.maxMergedBytes = machine.ChooseSegmentBytes(policy.Segments)
	if retention := policy.Segments.RetentionTime; retention > 0 {
		planned.maxMergedMillis = max(retention.Milliseconds()/partition.SegmentsPerRetentionTime, 1)
	}
	planned.appendRate = float64(dirtyBytes) * 1000 / float64(max(dirtyAgeMillis, 1000))
	return &planned
}

// getFirstMappedOffset returns the start of the records that may supersede one that remains to be filtered.
func (p *plan) getFirstMappedOffset() int64 {
	return min(max(p.dirtyOffset, p.resumed.ResumeOffset), p.targetOffset)
}

// findGroupEnd returns the end of the run of segments from first on that one segment should replace.
// Only those before endOffset join it. isMergeDue is false if the first holds most of the bytes, which
// a merge alone must not copy: each byte is thus merged a logarithmic number of times.
func (p *plan) findGroupEnd(first int, endOffset int64) (end int, isMergeDue bool) {
	oldest := p.segments[first]
	sizeBytes := oldest.BatchBytes
	for end = first + 1; end < len(p.segments); end++ {
		next := p.segments[end]
		if next.BaseOffset >= endOffset || sizeBytes+next.BatchBytes > p.maxMergedBytes ||
			p.maxMergedMillis > 0 && next.LastAppendMillis-oldest.FirstAppendMillis > p.maxMergedMillis {
			break
		}
		sizeBytes += next.BatchBytes
	}
	return end, 2*oldest.BatchBytes <= sizeBytes
}
