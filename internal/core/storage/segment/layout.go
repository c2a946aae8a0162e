package segment

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
)

// segmentInfo is an entry of the segment list. A segment has at least one batch.
type segmentInfo struct {
	fileKey
	end          boundary // of the last batch
	indexBytes   int64    // 0 until the segment is rolled
	maxTimestamp int64    // of the records, as producers set it

	// Replicated times, which producers cannot influence.
	firstAppendMillis, lastAppendMillis int64

	isRemote bool
	object   RemoteObject // zero unless isRemote
	summary  Summary      // zero unless isSummary
	aborts   abortSummary // zero until the segment is rolled
}

// newSegmentInfo describes a file that has only its header.
func newSegmentInfo(key fileKey, firstAppendMillis int64) segmentInfo {
	return segmentInfo{
		fileKey: key, end: boundary{offset: key.baseOffset, position: fileHeaderBytes},
		maxTimestamp: math.MinInt64, firstAppendMillis: firstAppendMillis,
	}
}

func (s *segmentInfo) isRolled() bool { return s.indexBytes > 0 }

func (s *segmentInfo) getFileBytes() int64 { return s.end.position + s.indexBytes }

func (s *segmentInfo) getBatchBytes() int64 { return max(s.end.position-fileHeaderBytes, 0) }

// addBatch extends s, and its index, with the batch that entry describes.
func (s *segmentInfo) addBatch(index *blockIndex, entry indexEntry) {
	if s.getBatchBytes() == 0 {
		*index = blockIndex{fileKey: s.fileKey, last: entry}
	} else {
		index.addBatch(entry)
	}
	s.end, s.maxTimestamp = entry.end, max(s.maxTimestamp, entry.maxTimestamp)
}

// layout is the segment list: the replicated state of a log. It does no I/O, and only its
// methods edit it. They never overwrite an element of a slice, so a copy is an immutable
// view that costs nothing per segment.
//
// Invariant: remote, rolled and active are contiguous, the first segment contains startOffset,
// and the last one ends at endOffset. Without segments, the two offsets are equal.
type layout struct {
	startOffset, endOffset int64

	remote []segmentInfo // in the object store; may include summaries
	rolled []segmentInfo // local
	// remoteFileBytes and rolledFileBytes are sums over those slices, and closedBatchBytes over both.
	remoteFileBytes, rolledFileBytes, closedBatchBytes int64
	// remoteSegmentCount includes the segments of summaries.
	remoteSegmentCount int64
	// abortingCount is the number of remote and rolled entries that have an abort marker.
	abortingCount int64

	active      segmentInfo // zero if the next append starts a segment
	activeIndex blockIndex

	lastRewriteID uint64
	rewrite       *rewrite // nil unless one is in progress; replaced, never modified

	// openOffset is that of Log.SetOpenOffset. The owner of the log stores it.
	openOffset    int64
	hasOpenOffset bool
}

func (l *layout) hasActive() bool { return l.active.end.position > 0 }

func (l *layout) countSegments() int {
	if l.hasActive() {
		return len(l.remote) + len(l.rolled) + 1
	}
	return len(l.remote) + len(l.rolled)
}

func (l *layout) getSegment(index int) segmentInfo {
	if index < len(l.remote) {
		return l.remote[index]
	}
	if index -= len(l.remote); index < len(l.rolled) {
		return l.rolled[index]
	}
	return l.active
}

// findSegment returns the index of the first segment that ends after offset, or the segment count.
func (l *layout) findSegment(offset int64) int {
	if offset >= l.endOffset {
		return l.countSegments()
	}
	return countEndingBy(l.remote, offset) + countEndingBy(l.rolled, offset)
}

// countEndingBy returns the number of segments that end at or before offset.
func countEndingBy(segments []segmentInfo, offset int64) int {
	return sort.Search(len(segments), func(index int) bool { return segments[index].end.offset > offset })
}

// getFirstRetainedOffset returns the base offset of the first current or future segment. Only
// this offset, and never getFirstLocalOffset, may justify a deletion of records.
func (l *layout) getFirstRetainedOffset() int64 { return l.getBaseOffset(0) }

// getFirstLocalOffset returns the base offset of the first current or future local segment.
func (l *layout) getFirstLocalOffset() int64 { return l.getBaseOffset(len(l.remote)) }

func (l *layout) getBaseOffset(index int) int64 {
	if index == l.countSegments() {
		return l.endOffset
	}
	return l.getSegment(index).baseOffset
}

// getLocalBytes returns the total size of listFiles.
func (l *layout) getLocalBytes() int64 {
	staged, _ := l.getStaged()
	return staged.getFileBytes() + l.rolledFileBytes + l.active.getFileBytes()
}

// listFiles yields the output of a rewrite, if it has a batch, and then the local segments, oldest first.
func (l *layout) listFiles() iter.Seq[segmentInfo] {
	return func(yield func(segmentInfo) bool) {
		if staged, hasBatch := l.getStaged(); hasBatch && !yield(staged) {
			return
		}
		for index := len(l.remote); index < l.countSegments(); index++ {
			if !yield(l.getSegment(index)) {
				return
			}
		}
	}
}

// findEntry returns the segment, or the output of a rewrite, that has key.
func (l *layout) findEntry(key fileKey) (segment segmentInfo, isListed bool) {
	if staged, hasBatch := l.getStaged(); hasBatch && staged.fileKey == key {
		return staged, true
	}
	index := l.findSegment(key.baseOffset)
	segment = l.getSegment(index)
	return segment, index < l.countSegments() && segment.fileKey == key
}

// findFile returns the element of listFiles that has key.
func (l *layout) findFile(key fileKey) (segment segmentInfo, isListed bool) {
	segment, isListed = l.findEntry(key)
	return segment, isListed && !segment.isRemote
}

// isObsolete reports whether neither l nor a later layout lists the file. Any other
// unlisted file may belong to a catch-up, or to commands that a restart applies again.
func (l *layout) isObsolete(key fileKey) bool {
	if _, isListed := l.findFile(key); isListed || l.rewrite != nil && l.rewrite.output.fileKey == key {
		return false
	}
	return key.baseOffset < l.getFirstLocalOffset() || key.baseOffset < l.endOffset && key.rewriteID <= l.lastRewriteID
}

// getOpenIndex returns the index of a listed segment that is not rolled.
func (l *layout) getOpenIndex(key fileKey) blockIndex {
	if key.rewriteID > 0 {
		return l.rewrite.index
	}
	return l.activeIndex
}

// appendBatch adds a batch to the active segment, and starts one if there is none.
func (l *layout) appendBatch(entry indexEntry, nowMillis int64) {
	if !l.hasActive() {
		l.active = newSegmentInfo(fileKey{baseOffset: l.endOffset}, nowMillis)
	}
	l.active.addBatch(&l.activeIndex, entry)
	l.active.lastAppendMillis, l.endOffset = nowMillis, entry.end.offset
}

// rollActive ends the active segment, whose encoded index has indexBytes.
func (l *layout) rollActive(indexBytes int64) {
	segment := l.active
	segment.indexBytes, segment.aborts = indexBytes, summarizeAborts(l.activeIndex.aborted)
	l.addClosed(segment)
	l.clearActive()
}

func (l *layout) clearActive() { l.active, l.activeIndex = segmentInfo{}, blockIndex{} }

// addClosed appends a rolled segment to the slice for its location.
func (l *layout) addClosed(segment segmentInfo) {
	if segment.isRemote {
		l.remote = append(l.remote, segment)
	} else {
		l.rolled = append(l.rolled, segment)
	}
	l.addToSums(1, segment)
}

// addToSums adds the sizes of segments, multiplied by sign.
func (l *layout) addToSums(sign int64, segments ...segmentInfo) {
	for _, segment := range segments {
		if segment.isRemote {
			l.remoteFileBytes += sign * segment.getFileBytes()
			l.remoteSegmentCount += sign * segment.countSegments()
		} else {
			l.rolledFileBytes += sign * segment.getFileBytes()
		}
		if l.closedBatchBytes += sign * segment.getBatchBytes(); segment.aborts.hasAborts {
			l.abortingCount += sign
		}
	}
}

// dropPrefix returns segments without its first count elements.
func (l *layout) dropPrefix(segments []segmentInfo, count int) []segmentInfo {
	l.addToSums(-1, segments[:count]...)
	if count == len(segments) {
		return nil // frees the array
	}
	return segments[count:]
}

func (l *layout) trimBefore(offset int64) {
	l.startOffset = min(max(l.startOffset, offset), l.endOffset)
	l.remote = l.dropPrefix(l.remote, countEndingBy(l.remote, l.startOffset))
	l.rolled = l.dropPrefix(l.rolled, countEndingBy(l.rolled, l.startOffset))
	if l.startOffset == l.endOffset {
		l.clearActive()
	}
	l.dropRewriteWithoutSource()
}

// markRemote changes the location of the oldest local segment, which must be rolled and match upload.
func (l *layout) markRemote(upload Upload) error {
	if len(l.rolled) == 0 {
		return fmt.Errorf("no local segment is rolled, expected one at offset %d: %w", upload.BaseOffset, ErrStaleEdit)
	}
	segment := l.rolled[0]
	if actual := (Upload{segment.baseOffset, segment.end.offset, segment.rewriteID, segment.getFileBytes(), upload.Object}); actual != upload {
		return fmt.Errorf("expected %+v as the oldest local segment, actual %+v: %w", upload, actual, ErrStaleEdit)
	}
	l.rolled = l.dropPrefix(l.rolled, 1)
	segment.isRemote, segment.object = true, upload.Object
	l.addClosed(segment)
	l.dropRewriteWithoutSource()
	return nil
}

// editTimes calls edit, which may change only the append times, for the segments from firstIndex to endIndex.
func (l *layout) editTimes(firstIndex, endIndex int, edit func(*segmentInfo)) {
	for _, segments := range []*[]segmentInfo{&l.remote, &l.rolled} {
		count := len(*segments)
		if firstIndex < count && endIndex > 0 {
			*segments = slices.Clone(*segments) // snapshots and readers share the original
			for index := max(firstIndex, 0); index < min(endIndex, count); index++ {
				edit(&(*segments)[index])
			}
		}
		firstIndex, endIndex = firstIndex-count, endIndex-count
	}
	if endIndex > 0 {
		edit(&l.active)
	}
}
