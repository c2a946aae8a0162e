package compaction

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// The work of a pass survives a change of leader in two ways. The replicated state has the filtered segments and the
// chunks of the current one. And the node keeps its first phase in memory, for the case that it leads again.

// maxFullAttemptCount is the number of passes that may begin at one offset before each further one maps half as many offsets.
// It lets each of five replicas begin a first phase, to which it can return.
const maxFullAttemptCount = 5

// computeDigest may differ between releases, which only restarts the rewrite of one segment.
func (p Policy) computeDigest() uint64 { return xxhash.Sum64(fmt.Append(nil, p)) }

// resumePass skips the segments that report covers. The plan may then claim no more than those have been filtered for.
func (p *plan) resumePass(report partition.PassResult) {
	p.resumed, p.expiredOffset = report, min(p.expiredOffset, report.ExpiredOffset)
	p.targetOffset = min(p.targetOffset, max(report.CleanedOffset, p.dirtyOffset))
	p.resumeIndex = p.findSegmentIndex(report.ResumeOffset)
}

// limitAttempt shortens the first phase if leaderships are shorter than that.
func (p *plan) limitAttempt() {
	if p.resumed.AttemptCount >= maxFullAttemptCount {
		p.targetOffset -= (p.targetOffset - p.getFirstMappedOffset()) / 2
	}
}

// findSegmentIndex returns the first segment that ends after offset, or their count.
func (p *plan) findSegmentIndex(offset int64) (index int) {
	for index < len(p.segments) && p.segments[index].EndOffset <= offset {
		index++
	}
	return index
}

// canContinueRewrite reports whether staged is the rewrite that follows the resumed report, and has removed only what p may remove too.
func (p *plan) canContinueRewrite(staged segment.RewriteProgress) bool {
	return p.resumed.IsUnfinished && p.resumed.ResumeOffset == staged.BaseOffset && p.resumed.PolicyDigest == p.policyDigest &&
		p.resumed.PlannedMillis <= p.plannedAt.UnixMilli() && p.startOffset <= staged.NextOffset && p.hasSources(staged)
}

func (p *plan) hasSources(staged segment.RewriteProgress) bool {
	return p.resumeIndex < len(p.segments) && staged.EndOffset <= p.segments[len(p.segments)-1].EndOffset
}

// mergePlan returns what remains of p after the passes that later knows, or nil if the first phase of p does not serve for that.
// It does while the unfiltered segments are unchanged, because only their records supersede those that remain to be filtered.
func (p *plan) mergePlan(later *plan) *plan {
	merged := *p
	merged.resumeIndex = p.findSegmentIndex(later.resumed.ResumeOffset)
	unfiltered, laterUnfiltered := p.segments[merged.resumeIndex:], later.segments[later.resumeIndex:]
	if p.policyDigest != later.policyDigest || p.startOffset != later.startOffset || p.dirtyOffset != later.dirtyOffset ||
		later.resumed.ResumeOffset < p.resumed.ResumeOffset || later.plannedAt.Before(p.plannedAt) ||
		len(unfiltered) > len(laterUnfiltered) || !slices.Equal(unfiltered, laterUnfiltered[:len(unfiltered)]) ||
		later.staged != nil && !merged.hasSources(*later.staged) {
		return nil
	}
	merged.plannedAt, merged.lastRewriteID, merged.resumed, merged.staged = later.plannedAt, later.lastRewriteID, later.resumed, later.staged
	merged.targetOffset, merged.expiredOffset = min(p.targetOffset, later.targetOffset), min(p.expiredOffset, later.expiredOffset)
	return &merged
}

// adoptPlan continues an interrupted pass under later, and reports false if a new pass is needed instead.
func (p *pass) adoptPlan(later *plan) bool {
	merged := p.plan.mergePlan(later)
	if merged == nil {
		return false
	}
	p.plan, p.result.ExpiredOffset, p.result.LastRewriteID = merged, merged.expiredOffset, merged.lastRewriteID
	if p.result.HasTombstones = p.result.HasTombstones || merged.resumed.HasTombstones; p.isFiltering {
		p.beginFiltering()
	}
	return true
}

// continueRewrite appends to the chunks of an earlier pass.
func (p *pass) continueRewrite(staged segment.RewriteProgress) {
	p.groupEnd = p.plan.findSegmentIndex(staged.EndOffset)
	p.scanner.seekOffset(staged.NextOffset)
	if p.marks.words != nil { // marks need the number of each record
		p.scanner.seekPosition(p.marks.findPosition(p.scanner.segmentIndex, staged.NextOffset))
	}
	p.runStep = func() (*output, error) {
		if p.scanner.offset < staged.NextOffset {
			return nil, p.scanner.skipBatches(staged.NextOffset)
		}
		p.builder.continueRewrite(p.result.LastRewriteID, staged.NextOffset, staged.EndOffset)
		p.runStep = p.buildChunk
		return nil, nil
	}
}
