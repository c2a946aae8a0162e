package tracing

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/stage"
)

const (
	collectionInterval = time.Second
	// sampleInterval is the resolution of activities on a node that answers requests at least that often.
	// Finished requests trigger the samples, so that they wake no idle loop.
	sampleInterval = 20 * time.Millisecond
	// A Monitor keeps the maxSlowRequestCount slowest requests of each kind within maxSlowRequestAge.
	// They include those of the last minSlowRequestAge, so that a client which polls that often misses none.
	maxSlowRequestCount = 128
	maxSlowRequestAge   = 30 * time.Minute
	minSlowRequestAge   = 10 * time.Second
)

// SlowRequest is one of the slowest requests of its second.
type SlowRequest struct {
	// Number increases with each request that a Monitor keeps.
	Number    uint64
	Kind      stage.Kind
	StartTime time.Time
	Durations stage.Durations
	// GroupID is that of Trace.SetPartition, or 0.
	GroupID   identity.GroupID
	User      string
	SizeBytes int
	HasError  bool
	// Activities ran on this node during the request. For a long poll they cover only the time at its end.
	Activities []stage.Activity

	collectedAt time.Duration
}

// Monitor keeps the slowest requests of a Collector, with the activities that ran beside them.
// Its methods and probes run on one loop.
type Monitor struct {
	collector  *Collector
	timer      sched.Timer
	activities activityLogs
	sampledAt  time.Duration
	slowest    [stage.KindCount][]SlowRequest // oldest first; allocated once, so that the heap does not grow with the uptime
	lastNumber uint64
}

// StartMonitor runs on loop. The caller must call Stop.
func StartMonitor(collector *Collector, loop sched.Queue, probes map[stage.Activity]Probe) *Monitor {
	m := &Monitor{collector: collector, activities: activityLogs{}, sampledAt: time.Since(epoch)}
	for kind := range stage.KindCount {
		m.slowest[kind] = make([]SlowRequest, 0, maxSlowRequestCount+maxSlowTraceCount)
	}
	for activity, probe := range probes {
		eventCount, _ := probe()
		m.activities[activity] = &activityLog{probe: probe, eventCount: eventCount}
	}
	sampleActivities := m.sampleActivities
	collector.sampler.request.Store(new(func() { loop.Post(sampleActivities) }))
	m.timer = sched.RepeatAligned(loop, collectionInterval, m.collectSlowRequests)
	return m
}

// Stop ends the calls of the probes, except for one that is already queued.
func (m *Monitor) Stop() {
	m.collector.sampler.request.Store(nil)
	m.timer.Stop()
}

func (m *Monitor) sampleActivities() {
	now := time.Since(epoch)
	for _, log := range m.activities {
		log.sampleProbe(period{m.sampledAt, now})
	}
	m.sampledAt = now
}

func (m *Monitor) collectSlowRequests() {
	var traces [stage.KindCount][]slowTrace
	for kind := range stage.KindCount {
		traces[kind] = m.collector.takeSlowTraces(kind)
	}
	m.collector.releaseIdleRecorders()
	m.sampleActivities() // now covers all traces
	for kind := range stage.KindCount {
		for index := range traces[kind] {
			m.slowest[kind] = append(m.slowest[kind], m.describeTrace(&traces[kind][index]))
		}
		m.slowest[kind] = evictRequests(m.slowest[kind], m.sampledAt)
	}
}

func (m *Monitor) describeTrace(trace *slowTrace) SlowRequest {
	m.lastNumber++
	return SlowRequest{
		Number: m.lastNumber, Kind: trace.kind, StartTime: epoch.Add(trace.startedAt), Durations: trace.durations,
		GroupID: trace.groupID, User: trace.user, SizeBytes: trace.sizeBytes, HasError: trace.hasError,
		Activities:  m.activities.listActivities(period{trace.stageStartedAt - trace.latency, trace.stageStartedAt}),
		collectedAt: m.sampledAt,
	}
}

func evictRequests(requests []SlowRequest, now time.Duration) []SlowRequest {
	for len(requests) > 0 && now-requests[0].collectedAt > maxSlowRequestAge {
		requests = slices.Delete(requests, 0, 1)
	}
	for len(requests) > maxSlowRequestCount {
		fastestIndex := 0
		for index := range requests {
			if request := &requests[index]; now-request.collectedAt > minSlowRequestAge && request.Durations.GetLatency() < requests[fastestIndex].Durations.GetLatency() {
				fastestIndex = index
			}
		}
		requests = slices.Delete(requests, fastestIndex, fastestIndex+1)
	}
	return requests
}

// ListSlowRequests returns the kept requests whose Number exceeds afterNumber, slowest first.
func (m *Monitor) ListSlowRequests(afterNumber uint64) []SlowRequest {
	requests := slices.DeleteFunc(slices.Concat(m.slowest[:]...), func(request SlowRequest) bool { return request.Number <= afterNumber })
	slices.SortFunc(requests, func(left, right SlowRequest) int {
		return cmp.Compare(right.Durations.GetLatency(), left.Durations.GetLatency())
	})
	return requests
}

// GetActivityTimes returns the total length of the samples in which each activity ran.
func (m *Monitor) GetActivityTimes() map[stage.Activity]time.Duration {
	times := make(map[stage.Activity]time.Duration, len(m.activities))
	for activity, log := range m.activities {
		times[activity] = log.totalTime
	}
	return times
}
