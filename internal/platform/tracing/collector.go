package tracing

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/latency"
	"github.com/churnlog/churnlog/internal/base/stage"
)

// Collector merges the recorders of one node. The zero value has none. It is safe for concurrent use.
type Collector struct {
	sampler sampleTrigger

	mutex     sync.Mutex
	recorders []*Recorder
	// released has the totals that idle recorders have given up.
	released [stage.KindCount]releasedTotals
}

type releasedTotals struct {
	breakdown      stage.Breakdown
	stageLatencies [stage.Count]latency.Snapshot
}

// NewRecorder returns a Recorder that lasts as long as c. It takes 64 KB while it has requests.
func (c *Collector) NewRecorder() *Recorder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recorder := &Recorder{sampler: &c.sampler}
	c.recorders = append(c.recorders, recorder)
	return recorder
}

func (c *Collector) listRecorders() []*Recorder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.recorders
}

// GetBreakdown returns all requests of one kind.
func (c *Collector) GetBreakdown(kind stage.Kind) stage.Breakdown {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sum := stage.Breakdown{}
	sum.Add(c.released[kind].breakdown)
	for _, recorder := range c.recorders {
		sum.Add(recorder.getBreakdown(kind))
	}
	return sum
}

// GetStageLatencies returns the durations of one stage, for all requests of one kind that had it.
func (c *Collector) GetStageLatencies(kind stage.Kind, selected stage.Stage) (sum latency.Snapshot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sum = sum.Add(c.released[kind].stageLatencies[selected])
	for _, recorder := range c.recorders {
		sum = sum.Add(recorder.getStageLatencies(kind, selected))
	}
	sum.SumSeconds = math.Round(sum.SumSeconds*1e6) / 1e6 // a release reorders the terms, which must not lower a counter
	return sum
}

// releaseIdleRecorders frees the tables of those that have had no request during maxIdleCollectionCount calls.
func (c *Collector) releaseIdleRecorders() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, recorder := range c.recorders {
		idle := &Recorder{kinds: recorder.takeTotalsIfIdle()}
		if idle.kinds == nil {
			continue
		}
		for kind := range stage.KindCount {
			sum := &c.released[kind]
			if sum.breakdown == nil {
				sum.breakdown = stage.Breakdown{}
			}
			sum.breakdown.Add(idle.getBreakdown(kind))
			for selected := range stage.Count {
				sum.stageLatencies[selected] = sum.stageLatencies[selected].Add(idle.getStageLatencies(kind, selected))
			}
		}
	}
}

// takeSlowTraces returns the slowest traces since its last call.
func (c *Collector) takeSlowTraces(kind stage.Kind) (traces []slowTrace) {
	for _, recorder := range c.listRecorders() {
		traces = recorder.takeSlowTraces(kind, traces)
	}
	slices.SortFunc(traces, func(left, right slowTrace) int { return cmp.Compare(right.latency, left.latency) })
	return traces[:min(len(traces), maxSlowTraceCount)]
}

// TakeTraffic returns the traffic since its last call.
func (c *Collector) TakeTraffic() (sum stage.Traffic) {
	for _, recorder := range c.listRecorders() {
		sum.Add(recorder.takeTraffic())
	}
	return sum
}

// sampleTrigger lets finished requests ask for a sample of the activities, at most once per sampleInterval.
type sampleTrigger struct {
	request     atomic.Pointer[func()]
	requestedAt atomic.Int64 // relative to epoch
}

func (t *sampleTrigger) requestIfDue(now time.Duration) {
	if previous := t.requestedAt.Load(); now-time.Duration(previous) >= sampleInterval && t.requestedAt.CompareAndSwap(previous, int64(now)) {
		if request := t.request.Load(); request != nil {
			(*request)()
		}
	}
}
