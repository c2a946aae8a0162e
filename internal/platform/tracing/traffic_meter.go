package tracing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/stage"
)

const (
	// MaxSeriesCount bounds the names in each table of TrafficTotals.
	MaxSeriesCount = 200
	// OtherName is no name of a topic or user. It has the amounts of those that have no row.
	OtherName = "(other)"
	// A name loses its row after maxSeriesIdleTime, or to one that is replacementFactor times as busy within about activityTime.
	maxSeriesIdleTime = 10 * time.Minute
	activityTime      = time.Minute
	replacementFactor = 2
)

// TrafficTotals has counters for the busiest names. A name that regains its row starts at 0.
type TrafficTotals struct {
	// These are indexed by stage.Kind.
	TopicBytes, UserBytes map[string][2]uint64
	// ThrottledMicros is by user, and indexed by stage.Cause.
	ThrottledMicros map[string][2]uint64
}

// TrafficMeter is the only caller of a Collector's TakeTraffic. It is safe for concurrent use.
type TrafficMeter struct {
	Collector *Collector
	// FindTopicName returns false for a partition that no longer exists.
	FindTopicName func(identity.GroupID) (string, bool)

	mutex                    sync.Mutex
	untaken                  stage.Traffic
	topics, users, throttles seriesTable
}

// TakeTraffic returns the traffic since its last call.
func (m *TrafficMeter) TakeTraffic() (taken stage.Traffic) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.collectTraffic(time.Now())
	taken, m.untaken = m.untaken, stage.Traffic{}
	return taken
}

// GetTotals includes all recorded traffic.
func (m *TrafficMeter) GetTotals() TrafficTotals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.collectTraffic(time.Now())
	return TrafficTotals{m.topics.getTotals(), m.users.getTotals(), m.throttles.getTotals()}
}

func (m *TrafficMeter) collectTraffic(now time.Time) {
	traffic := m.Collector.TakeTraffic()
	m.untaken.Add(traffic)
	topics, users, throttles := amounts{}, amounts{}, amounts{}
	for kind := range stage.KindCount {
		for groupID, sizeBytes := range traffic.Partitions[kind] {
			if name, exists := m.FindTopicName(groupID); exists {
				topics.add(name, int(kind), sizeBytes)
			}
		}
		for name, sizeBytes := range traffic.Users[kind] {
			users.add(name, int(kind), sizeBytes)
		}
	}
	for throttle, duration := range traffic.Throttles {
		throttles.add(throttle.User, int(throttle.Cause), uint64(duration.Microseconds()))
	}
	m.topics.addAmounts(topics, now)
	m.users.addAmounts(users, now)
	m.throttles.addAmounts(throttles, now)
}

type amounts map[string][2]uint64

func (a amounts) add(name string, index int, amount uint64) {
	row := a[name]
	row[index] += amount
	a[name] = row
}

func (a amounts) getSum(name string) float64 { return float64(a[name][0] + a[name][1]) }

// seriesTable has the totals of at most MaxSeriesCount names and of OtherName. The zero value is empty.
type seriesTable struct {
	totals   amounts
	activity map[string]seriesActivity
	addedAt  time.Time
}

type seriesActivity struct {
	perSecond float64
	activeAt  time.Time
}

func (t *seriesTable) getTotals() map[string][2]uint64 { return maps.Clone(t.totals) }

func (t *seriesTable) dropName(name string) {
	delete(t.activity, name)
	delete(t.totals, name)
}

func (t *seriesTable) addAmounts(added amounts, now time.Time) {
	if t.totals == nil {
		t.totals, t.activity, t.addedAt = amounts{}, map[string]seriesActivity{}, now.Add(-time.Second)
	}
	seconds := max(now.Sub(t.addedAt).Seconds(), 1) // a burst between two close calls must replace no row
	weight := 1 - math.Exp(-seconds/activityTime.Seconds())
	t.addedAt = now
	for name, activity := range t.activity {
		if activity.perSecond += weight * (added.getSum(name)/seconds - activity.perSecond); added.getSum(name) > 0 {
			activity.activeAt = now
		}
		if t.activity[name] = activity; now.Sub(activity.activeAt) > maxSeriesIdleTime {
			t.dropName(name)
		}
	}
	idlest := slices.SortedFunc(maps.Keys(t.activity), func(a, b string) int { return cmp.Compare(t.activity[a].perSecond, t.activity[b].perSecond) })
	for _, name := range slices.SortedFunc(maps.Keys(added), func(a, b string) int { return cmp.Compare(added.getSum(b), added.getSum(a)) }) {
		row, perSecond := name, added.getSum(name)/seconds
		switch _, hasRow := t.activity[name]; {
		case hasRow:
		case len(t.activity) < MaxSeriesCount:
			t.activity[name] = seriesActivity{perSecond, now}
		case len(idlest) > 0 && perSecond > replacementFactor*t.activity[idlest[0]].perSecond:
			t.dropName(idlest[0])
			idlest, t.activity[name] = idlest[1:], seriesActivity{perSecond, now}
		default:
			row = OtherName
		}
		for index, amount := range added[name] {
			t.totals.add(row, index, amount)
		}
	}
}
