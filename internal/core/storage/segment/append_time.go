package segment

import (
	"iter"
	"slices"
)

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
	rolled, segment := l.layout.rolled, &l.layout.active
	if index := l.layout.findSegment(raised.BaseOffset); index < len(rolled) {
		rolled = slices.Clone(rolled) // snapshots and readers share the original
		segment = &rolled[index]
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.layout.rolled, segment.lastAppendMillis = rolled, raised.LastAppendMillis
}

// CanRaiseAppendTime reports whether RaiseAppendTime would have an effect.
func (l *Log) CanRaiseAppendTime(raised AppendTime) bool {
	for stored := range l.ListAppendTimes(raised.BaseOffset) {
		return stored.BaseOffset == raised.BaseOffset && stored.LastAppendMillis < raised.LastAppendMillis
	}
	return false
}
