package tracing

import (
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/latency"
	"github.com/churnlog/churnlog/internal/base/stage"
)

// maxSlowTraceCount bounds the traces of each kind that a Recorder keeps until the next collection.
const maxSlowTraceCount = 4

// maxIdleCollectionCount is the number of collections without a request after which a Recorder frees its tables.
const maxIdleCollectionCount = 10

// Recorder accumulates finished requests. It is safe for concurrent use, but each loop should
// have its own from Collector.NewRecorder, so that its mutex is not contended.
type Recorder struct {
	sampler *sampleTrigger

	mutex sync.Mutex
	// kinds is nil before the first request, and after takeTotalsIfIdle.
	kinds               *[stage.KindCount]kindTotals
	idleCollectionCount int
	// traffic covers the time since the last collection.
	traffic stage.Traffic
}

type kindTotals struct {
	// byLatency and stageCounts are indexed by latency.FindBucket.
	byLatency [latency.BucketCount]struct {
		requestCount uint64
		seconds      stage.Seconds
	}
	stageCounts [stage.Count][latency.BucketCount]uint64
	// slowest covers the time since the last collection. Invariant: its first element has the lowest latency.
	slowest [maxSlowTraceCount]slowTrace
}

type slowTrace struct {
	Trace
	latency time.Duration
	user    string
}

// RecordBytes adds the record batches that a request has appended to or fetched from one partition.
func (r *Recorder) RecordBytes(kind stage.Kind, groupID identity.GroupID, sizeBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.traffic.Partitions.AddBytes(groupID, kind, uint64(sizeBytes))
}

// RecordThrottle adds the time for which one connection must wait.
func (r *Recorder) RecordThrottle(throttle stage.Throttle, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.traffic.AddThrottle(throttle, duration)
}

// RecordTraces ends the stage.Respond of requests that user has sent, and records them.
func (r *Recorder) RecordTraces(user string, traces []Trace) {
	now := time.Since(epoch)
	r.sampler.requestIfDue(now)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.idleCollectionCount = 0; r.kinds == nil {
		r.kinds = new([stage.KindCount]kindTotals)
	}
	for index := range traces {
		trace := &traces[index]
		trace.endStage(stage.Respond, now)
		r.kinds[trace.kind].addTrace(trace, user)
		if trace.sizeBytes > 0 {
			r.traffic.Users.AddBytes(user, trace.kind, uint64(trace.sizeBytes))
		}
	}
}

func (k *kindTotals) addTrace(trace *Trace, user string) {
	requestLatency := trace.durations.GetLatency()
	sum := &k.byLatency[latency.FindBucket(requestLatency)]
	sum.requestCount++
	for index, duration := range &trace.durations {
		if duration > 0 {
			sum.seconds[index] += float64(duration) * 1e-9
			k.stageCounts[index][latency.FindBucket(duration)]++
		}
	}
	if requestLatency > k.slowest[0].latency {
		k.slowest[0] = slowTrace{Trace: *trace, latency: requestLatency, user: user}
		for index := 1; index < len(k.slowest) && k.slowest[index].latency < requestLatency; index++ {
			k.slowest[index-1], k.slowest[index] = k.slowest[index], k.slowest[index-1]
		}
	}
}

func (r *Recorder) getBreakdown(kind stage.Kind) stage.Breakdown {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	breakdown := stage.Breakdown{}
	if r.kinds == nil {
		return breakdown
	}
	for bucket := range r.kinds[kind].byLatency {
		if sum := &r.kinds[kind].byLatency[bucket]; sum.requestCount > 0 {
			breakdown[uint8(bucket)] = stage.Sum{RequestCount: sum.requestCount, Seconds: new(sum.seconds)}
		}
	}
	return breakdown
}

func (r *Recorder) getStageLatencies(kind stage.Kind, selected stage.Stage) latency.Snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.kinds == nil {
		return latency.Snapshot{}
	}
	totals, snapshot := &r.kinds[kind], latency.Snapshot{Histogram: latency.Histogram{}}
	for bucket, count := range &totals.stageCounts[selected] {
		snapshot.SumSeconds += totals.byLatency[bucket].seconds[selected]
		if count > 0 {
			snapshot.Histogram[uint8(bucket)] = count
		}
	}
	return snapshot
}

func (r *Recorder) takeSlowTraces(kind stage.Kind, destination []slowTrace) []slowTrace {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.kinds == nil {
		return destination
	}
	slowest := &r.kinds[kind].slowest
	for index := range slowest {
		if slowest[index].latency > 0 {
			destination = append(destination, slowest[index])
		}
	}
	clear(slowest[:])
	return destination
}

func (r *Recorder) takeTotalsIfIdle() (taken *[stage.KindCount]kindTotals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.idleCollectionCount++; r.idleCollectionCount >= maxIdleCollectionCount {
		taken, r.kinds = r.kinds, nil
	}
	return taken
}

func (r *Recorder) takeTraffic() (taken stage.Traffic) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken, r.traffic = r.traffic, stage.Traffic{}
	return taken
}
