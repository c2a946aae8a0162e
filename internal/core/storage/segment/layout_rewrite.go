package segment

import (
	"fmt"
	"slices"
)

// rewrite builds the replacement of adjacent rolled local segments, its sources.
type rewrite struct {
	// output starts at the base offset of the first source. It gets its append times when it is installed.
	output segmentInfo
	index  blockIndex // zero until output has a batch
	// endOffset is that of the last source.
	endOffset int64
}

// getStaged returns the output of the current rewrite if that has a batch, and otherwise zero.
func (l *layout) getStaged() (staged segmentInfo, hasBatch bool) {
	if l.rewrite == nil || l.rewrite.output.getBatchBytes() == 0 {
		return segmentInfo{}, false
	}
	return l.rewrite.output, true
}

// findSources returns the range of l.rolled that spans exactly the offsets from baseOffset to endOffset.
func (l *layout) findSources(baseOffset, endOffset int64) (firstIndex, endIndex int, isFound bool) {
	firstIndex, endIndex = countEndingBy(l.rolled, baseOffset), countEndingBy(l.rolled, endOffset)
	return firstIndex, endIndex, firstIndex < endIndex && l.rolled[firstIndex].baseOffset == baseOffset && l.rolled[endIndex-1].end.offset == endOffset
}

// beginRewrite replaces the current rewrite, if there is one.
func (l *layout) beginRewrite(rewriteID uint64, baseOffset, endOffset int64) error {
	if expected := l.lastRewriteID + 1; rewriteID != expected {
		return fmt.Errorf("expected rewrite %d, actual %d: %w", expected, rewriteID, ErrStaleEdit)
	}
	if _, _, isFound := l.findSources(baseOffset, endOffset); !isFound {
		return fmt.Errorf("no rolled local segments span the offsets from %d to %d: %w", baseOffset, endOffset, ErrStaleEdit)
	}
	l.lastRewriteID = rewriteID
	l.rewrite = &rewrite{output: newSegmentInfo(fileKey{baseOffset, rewriteID}, 0), endOffset: endOffset}
	return nil
}

// checkRewrite returns an error unless rewriteID is in progress.
func (l *layout) checkRewrite(rewriteID uint64) error {
	if l.rewrite == nil || l.rewrite.output.rewriteID != rewriteID {
		return fmt.Errorf("rewrite %d is not in progress: %w", rewriteID, ErrStaleEdit)
	}
	return nil
}

// extendRewrite adds batches to the output of the current rewrite.
func (l *layout) extendRewrite(entries []indexEntry, aborted ...AbortedRange) {
	extended := *l.rewrite
	for _, entry := range entries {
		extended.output.addBatch(&extended.index, entry)
	}
	extended.index.aborted = append(extended.index.aborted, aborted...)
	l.rewrite = &extended
}

// installRewrite replaces the sources with the output, which must span them. Its encoded index has indexBytes.
func (l *layout) installRewrite(indexBytes int64) {
	output := l.rewrite.output
	firstIndex, endIndex, _ := l.findSources(output.baseOffset, output.end.offset)
	sources := l.rolled[firstIndex:endIndex]
	output.indexBytes, output.firstAppendMillis, output.lastAppendMillis = indexBytes, sources[0].firstAppendMillis, sources[0].lastAppendMillis
	output.aborts = summarizeAborts(l.rewrite.index.aborted)
	for _, source := range sources {
		output.lastAppendMillis = max(output.lastAppendMillis, source.lastAppendMillis)
	}
	l.addToSums(-1, sources...)
	l.addToSums(1, output)
	l.rolled, l.rewrite = slices.Concat(l.rolled[:firstIndex], []segmentInfo{output}, l.rolled[endIndex:]), nil
}

// dropRewriteWithoutSource follows each removal of local segments.
func (l *layout) dropRewriteWithoutSource() {
	if l.rewrite != nil && l.rewrite.output.baseOffset < l.getFirstLocalOffset() {
		l.rewrite = nil
	}
}
