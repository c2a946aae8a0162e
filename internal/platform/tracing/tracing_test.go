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

func TestUnreachedStageGetsTheRemainingTime(t *testing.T) {
	trace := Trace{startedAt: -time.Hour, stageStartedAt: -time.Hour}
	trace.EndStageAt(stage.Admission, epoch.Add(-time.Minute))
	trace.EndStageAt(stage.Apply, epoch.Add(-2*time.Minute))
	trace.EndStageAt(stage.WALSync, time.Time{})
	require.Equal(t, 59*time.Minute, trace.durations[stage.Admission])
	require.Zero(t, trace.durations[stage.Apply], "a stage cannot end before the previous one")
	require.GreaterOrEqual(t, trace.durations[stage.WALSync], time.Minute)
	require.Equal(t, trace.stageStartedAt-trace.startedAt, trace.durations.GetLatency())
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

	traffic, expectedBytes := collector.TakeTraffic(), &[stage.KindCount]uint64{stage.Produce: recorderCount * traceCount * 100}
	require.Equal(t, expectedBytes, traffic.Partitions[7])
	require.Equal(t, expectedBytes, traffic.Users["alice"])
	require.Zero(t, collector.TakeTraffic())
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
		for _, ended := range []stage.Stage{stage.Admission, stage.WALSync, stage.Replication} {
			trace.EndStageAt(ended, now)
		}
		trace.EndStage(stage.Apply)
		trace.EndStage(stage.Pipeline)
		trace.SetOutcome(stage.Produce, 1024, false)
		recorder.RecordBytes(stage.Produce, 7, 1024)
		traces[0] = trace
		recorder.RecordTraces("alice", traces)
	}
}
