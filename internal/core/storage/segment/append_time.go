package segment

import "iter"

// AppendTime is the replicated time from which a segment ages.
type AppendTime struct {
	BaseOffset       int64
	LastAppendMillis int64
}

// ListAppendTimes yields one value for each segment that ends after offset, oldest first.
func (l *Log) ListAppendTimes(offset int64) iter.Seq[AppendTime] {
	return func(yield func(AppendTime) bool) {
		for index := l.layout.findSegment(offset); index < l.layout.countSegments(); index++ {
			if segment := l.layout.getSegment(index); !yield(AppendTime{segment.baseOffset, segment.lastAppendMillis}) {
				return
			}
		}
	}
}

// RaiseAppendTime sets the time of a segment, unless it has a later one or does not exist.
func (l *Log) RaiseAppendTime(raised AppendTime) {
	if !l.CanRaiseAppendTime(raised) {
		return
	}
	index := l.layout.findSegment(raised.BaseOffset)
	l.editTimes(index, index+1, func(segment *segmentInfo) { segment.lastAppendMillis = raised.LastAppendMillis })
}

// editTimes calls layout.editTimes, whose copying does not block readers.
func (l *Log) editTimes(firstIndex, endIndex int, edit func(*segmentInfo)) {
	edited := l.layout
	edited.editTimes(firstIndex, endIndex, edit)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout = edited
}

// CanRaiseAppendTime reports whether RaiseAppendTime would have an effect.
func (l *Log) CanRaiseAppendTime(raised AppendTime) bool {
	for stored := range l.ListAppendTimes(raised.BaseOffset) {
		return stored.BaseOffset == raised.BaseOffset && stored.LastAppendMillis < raised.LastAppendMillis
	}
	return false
}
