package tracing

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/stage"
)

// maxActivityAge exceeds the longest timeout of a request.
const maxActivityAge = time.Minute

// Probe observes one activity. The activity ran between two calls if eventCount differs, or if either
// call returned isRunning.
type Probe func() (eventCount uint64, isRunning bool)

// activityLog has the recent periods in which one activity ran. Its times are relative to epoch.
type activityLog struct {
	probe      Probe
	eventCount uint64
	wasRunning bool
	periods    deque.Deque[period] // disjoint, oldest first
	totalTime  time.Duration
}

type period struct{ start, end time.Duration }

// sampleProbe covers the time since the previous call, which is sampled.
func (l *activityLog) sampleProbe(sampled period) {
	eventCount, isRunning := l.probe()
	if eventCount != l.eventCount || isRunning || l.wasRunning {
		l.totalTime += sampled.end - sampled.start
		if l.periods.Len() > 0 && l.periods.Back().end == sampled.start {
			sampled.start = l.periods.PopBack().start
		}
		l.periods.PushBack(sampled)
	}
	l.eventCount, l.wasRunning = eventCount, isRunning
	for l.periods.Len() > 0 && l.periods.Front().end < sampled.end-maxActivityAge {
		l.periods.PopFront()
	}
}

func (l *activityLog) overlapsPeriod(other period) bool {
	index := l.periods.RIndex(func(ran period) bool { return ran.start < other.end })
	return index >= 0 && l.periods.At(index).end > other.start
}

type activityLogs map[stage.Activity]*activityLog

func (logs activityLogs) listActivities(during period) []stage.Activity {
	activities := []stage.Activity{} // kept for 30 minutes, so it has no capacity for all of logs
	for activity, log := range logs {
		if log.overlapsPeriod(during) {
			activities = append(activities, activity)
		}
	}
	slices.Sort(activities)
	return activities
}
