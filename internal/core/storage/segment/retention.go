package segment

import "github.com/churnlog/churnlog/internal/core/statemachine"

// HasUnknownAppendTime reports whether the last batch was appended at statemachine.UnknownMillis.
func (l *Log) HasUnknownAppendTime() bool {
	segmentCount := l.layout.countSegments()
	return segmentCount > 0 && l.layout.getSegment(segmentCount-1).lastAppendMillis == statemachine.UnknownMillis
}

// SetUnknownAppendTimes replaces statemachine.UnknownMillis with nowMillis, which is replicated time.
func (l *Log) SetUnknownAppendTimes(nowMillis int64) {
	if !l.HasUnknownAppendTime() {
		return
	}
	l.editTimes(0, l.layout.countSegments(), func(segment *segmentInfo) {
		segment.firstAppendMillis = min(segment.firstAppendMillis, nowMillis)
		segment.lastAppendMillis = min(segment.lastAppendMillis, nowMillis)
	})
}

// HasActiveAppendBefore reports whether the active segment holds a batch that was
// appended before limitMillis.
func (l *Log) HasActiveAppendBefore(limitMillis int64) bool {
	return l.layout.hasActive() && l.layout.active.firstAppendMillis < limitMillis
}

// FindOffsetByAge returns the start offset that results from dropping the segments
// whose batches were all appended before limitMillis.
func (l *Log) FindOffsetByAge(limitMillis int64) int64 {
	for index := range l.layout.countSegments() {
		if segment := l.layout.getSegment(index); segment.lastAppendMillis >= limitMillis {
			return max(segment.baseOffset, l.layout.startOffset)
		}
	}
	return l.layout.endOffset
}

// FindOffsetBySize returns a start offset that retains at least minBytes of batches,
// or the current one if the log is smaller.
//
// It prefers the start of a segment. If that retains more than slackBytes too much,
// it returns the start of a block. The index that this needs is loaded on ReadQueue,
// and the result stays the start of the segment until it has arrived.
func (l *Log) FindOffsetBySize(minBytes, slackBytes int64) int64 {
	excessBytes := l.layout.closedBatchBytes + l.layout.active.getBatchBytes() - minBytes
	for segmentIndex := range l.layout.countSegments() {
		segment := l.layout.getSegment(segmentIndex)
		if excessBytes >= segment.getBatchBytes() {
			excessBytes -= segment.getBatchBytes()
			continue
		}
		offset := segment.baseOffset
		if excessBytes <= slackBytes || segment.isSummary() {
			l.retentionIndex.Store(nil)
		} else if index := l.requestIndex(segment); index != nil {
			offset = index.getStart(index.findByPosition(fileHeaderBytes + excessBytes)).offset
		}
		return max(offset, l.layout.startOffset)
	}
	return l.layout.endOffset
}

// requestIndex returns the index of segment if it is in memory. Otherwise it starts
// to load the index and returns nil.
func (l *Log) requestIndex(segment segmentInfo) *blockIndex {
	if !segment.isRolled() {
		return &l.layout.activeIndex
	}
	if index := l.retentionIndex.Load(); index != nil && index.fileKey == segment.fileKey {
		return index
	}
	if l.isRetentionIndexLoading.CompareAndSwap(false, true) {
		reader := l.newReader(fromMemoryOrFile, &l.layout, segment)
		l.files.store.config.ReadQueue.Post(func() {
			defer l.isRetentionIndexLoading.Store(false)
			// After an error the segment is retained until it can be dropped whole.
			if index, err := reader.readIndex(); l.classifyError(segment, err, ErrOffsetOutOfRange) == nil {
				l.retentionIndex.Store(&index)
			}
		})
	}
	return nil
}
