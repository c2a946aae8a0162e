package tracing

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/stage"
)

// newFinishedTrace returns a trace that spent duration in stage.Replication until endedAt.
func newFinishedTrace(endedAt, duration time.Duration) Trace {
	trace := Trace{startedAt: endedAt - duration, stageStartedAt: endedAt - duration}
	trace.endStage(stage.Replication, endedAt)
	trace.SetOutcome(stage.Produce, 100, false)
	return trace
}

func TestDivideApplyKeepsTheLatency(t *testing.T) {
	var never time.Time
	for _, test := range []struct {
		admittedAt, durableAt, committedAt time.Time
		expected                           stage.Durations
	}{
		{epoch.Add(13), epoch.Add(20), epoch.Add(100), stage.Durations{stage.Admission: 2, stage.WALSync: 7, stage.Replication: 80, stage.Apply: 11}},
		{epoch.Add(5), epoch.Add(20), epoch.Add(500), stage.Durations{stage.WALSync: 9, stage.Replication: 91}},
		{epoch.Add(13), never, never, stage.Durations{stage.Admission: 2, stage.Replication: 98}},
		{never, never, never, stage.Durations{stage.Admission: 100}},
	} {
		trace := Trace{startedAt: 10, durations: stage.Durations{stage.Receive: 1, stage.Apply: 100}}
		trace.DivideApply(test.admittedAt, test.durableAt, test.committedAt)
		test.expected[stage.Receive] = 1
		require.Equal(t, test.expected, trace.durations)
	}
}

func TestOnlyARequestThatLeftTheNodeCountsAsForwarded(t *testing.T) {
	remote := Trace{durations: stage.Durations{stage.Forward: 100}}
	local := remote
	remote.DivideApply(time.Time{}, time.Time{}, time.Time{})
	require.Equal(t, stage.Durations{stage.Forward: 100}, remote.durations)
	local.DivideApply(epoch.Add(10), epoch.Add(70), epoch.Add(70))
	require.Equal(t, stage.Durations{stage.Admission: 10, stage.WALSync: 60, stage.Apply: 30}, local.durations)
}

func TestCollectorMergesConcurrentRecorders(t *testing.T) {
	const recorderCount, traceCount = 4, 100
	var collector Collector
	var recording sync.WaitGroup
	for recorderIndex := range recorderCount {
		recorder := collector.NewRecorder()
		recording.Go(func() {
			for index := range traceCount {
				seconds := (index*37)%traceCount*recorderCount + recorderIndex + 1
				recorder.RecordTraces("alice", []Trace{newFinishedTrace(time.Hour, time.Duration(seconds)*time.Second)})
				recorder.RecordBytes(stage.Produce, 7, 100)
			}
		})
	}
	recording.Wait()

	require.EqualValues(t, recorderCount*traceCount, collector.GetBreakdown(stage.Produce).GetHistogram().CountAll())
	require.InDelta(t, 400*401/2, collector.GetStageLatencies(stage.Produce, stage.Replication).SumSeconds, 1e-3)
	require.Empty(t, collector.GetStageLatencies(stage.Produce, stage.Forward).Histogram)
	var latencies []time.Duration
	for _, trace := range collector.takeSlowTraces(stage.Produce) {
		latencies = append(latencies, trace.latency/time.Second)
	}
	require.Equal(t, []time.Duration{400, 399, 398, 397}, latencies)
	require.Empty(t, collector.takeSlowTraces(stage.Produce))

	traffic := collector.TakeTraffic()
	require.EqualValues(t, recorderCount*traceCount*100, traffic.Partitions[stage.Produce][7])
	require.EqualValues(t, recorderCount*traceCount*100, traffic.Users[stage.Produce]["alice"])
	require.Zero(t, collector.TakeTraffic())

	expected := collector.GetStageLatencies(stage.Produce, stage.Replication)
	for range maxIdleCollectionCount {
		collector.releaseIdleRecorders()
	}
	require.Nil(t, collector.recorders[0].kinds)
	require.Equal(t, expected, collector.GetStageLatencies(stage.Produce, stage.Replication))
	collector.recorders[0].RecordTraces("alice", []Trace{newFinishedTrace(time.Hour, time.Second)})
	require.EqualValues(t, recorderCount*traceCount+1, collector.GetBreakdown(stage.Produce).GetHistogram().CountAll())
}

func TestActivityOverlapsOnlyTheSamplesInWhichItRan(t *testing.T) {
	var eventCount uint64
	var isRunning bool
	log := &activityLog{probe: func() (uint64, bool) { return eventCount, isRunning }}
	for second := range time.Duration(10) {
		if isRunning = second == 5; second == 2 {
			eventCount++
		}
		log.sampleProbe(period{second * time.Second, (second + 1) * time.Second})
	}
	var overlappingSeconds []time.Duration
	for second := range time.Duration(10) {
		if log.overlapsPeriod(period{second*time.Second + 1, second*time.Second + 2}) {
			overlappingSeconds = append(overlappingSeconds, second)
		}
	}
	require.Equal(t, []time.Duration{2, 5, 6}, overlappingSeconds)
	require.Equal(t, 3*time.Second, log.totalTime)

	log.sampleProbe(period{10 * time.Second, time.Hour})
	require.Zero(t, log.periods.Len())
}

func TestEvictionKeepsTheSlowestAndTheLatestRequests(t *testing.T) {
	var requests []SlowRequest
	addSecond := func(now, duration time.Duration) {
		for range maxSlowTraceCount {
			requests = append(requests, SlowRequest{Durations: stage.Durations{stage.Apply: duration}, collectedAt: now})
		}
		requests = evictRequests(requests, now)
	}
	addSecond(0, time.Hour)
	for now := time.Second; now <= maxSlowRequestAge; now += time.Second {
		addSecond(now, maxSlowRequestAge-now) // ever faster
	}
	require.Len(t, requests, maxSlowRequestCount)
	require.Equal(t, time.Hour, requests[0].Durations.GetLatency())
	require.Equal(t, maxSlowRequestAge-minSlowRequestAge, requests[len(requests)-11*maxSlowTraceCount].collectedAt)

	require.Empty(t, evictRequests(requests, 3*maxSlowRequestAge))
}

// BenchmarkTraceProduce is all that tracing adds to a Produce request with one partition.
func BenchmarkTraceProduce(b *testing.B) {
	recorder, traces, now := new(Collector).NewRecorder(), make([]Trace, 1), time.Now()
	for b.Loop() {
		var trace Trace
		trace.Start()
		trace.EndStage(stage.Receive)
		trace.EndStage(stage.Apply)
		trace.EndStage(stage.Pipeline)
		trace.DivideApply(now, now, now)
		trace.SetOutcome(stage.Produce, 1024, false)
		recorder.RecordBytes(stage.Produce, 7, 1024)
		traces[0] = trace
		recorder.RecordTraces("alice", traces)
	}
}
