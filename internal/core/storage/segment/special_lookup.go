package segment

import "math"

// The negative timestamps that FindOffsetByTime accepts. They are those of Kafka's ListOffsets.
const (
	// HighestTimestamp selects the first retained record with the highest timestamp.
	HighestTimestamp = -3
	// FirstLocalOffset and LastRemoteOffset select an offset, without a timestamp.
	FirstLocalOffset = -4
	LastRemoteOffset = -5
)

// findSpecialOffset is FindOffsetByTime for the three values above.
func (l *Log) findSpecialOffset(selector int64) (offset, foundMillis int64, err error) {
	view := l.copyLayout()
	switch localOffset := max(view.getFirstLocalOffset(), view.startOffset); {
	case selector == FirstLocalOffset:
		return localOffset, -1, nil
	case selector == LastRemoteOffset && localOffset > view.startOffset:
		return localOffset - 1, -1, nil
	case selector == LastRemoteOffset:
		return -1, -1, nil
	}
	maxMillis := int64(math.MinInt64)
	for index := range view.countSegments() {
		maxMillis = max(maxMillis, view.getSegment(index).maxTimestamp)
	}
	// The first search succeeds, unless a trim has removed the record that has maxMillis.
	offset, foundMillis = -1, -1
	for triedMillis := maxMillis; foundMillis < maxMillis; triedMillis = maxMillis - (maxMillis-foundMillis-1)/2 {
		nextOffset, nextMillis, err := l.FindOffsetByTime(triedMillis)
		switch {
		case err != nil:
			return -1, -1, err
		case nextOffset < 0:
			maxMillis = triedMillis - 1
		default:
			offset, foundMillis = nextOffset, nextMillis
		}
	}
	return offset, foundMillis, nil
}
