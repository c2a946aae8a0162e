package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// timeline finds the highest offset before a time. A nil timeline is empty.
type timeline struct {
	points   []point
	isSorted bool
}

type point struct {
	time   time.Duration
	offset int64
}

func addPoint[Key comparable](timelines map[Key]*timeline, key Key, at time.Duration, offset int64) {
	if timelines[key] == nil {
		timelines[key] = &timeline{}
	}
	timelines[key].points, timelines[key].isSorted = append(timelines[key].points, point{at, offset}), false
}

// getMaxBefore returns -1 if no point precedes limit.
func (t *timeline) getMaxBefore(limit time.Duration) int64 {
	if t == nil {
		return -1
	}
	if !t.isSorted {
		slices.SortFunc(t.points, func(a, b point) int { return cmp.Compare(a.time, b.time) })
		for index := 1; index < len(t.points); index++ {
			t.points[index].offset = max(t.points[index].offset, t.points[index-1].offset)
		}
		t.isSorted = true
	}
	if count := sort.Search(len(t.points), func(index int) bool { return t.points[index].time >= limit }); count > 0 {
		return t.points[count-1].offset
	}
	return -1
}
