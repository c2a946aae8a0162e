package tracing

import (
	"cmp"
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
}

// NewRecorder returns a Recorder that lasts as long as c. It takes 64 KB.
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
	sum := stage.Breakdown{}
	for _, recorder := range c.listRecorders() {
		sum.Add(recorder.getBreakdown(kind))
	}
	return sum
}

// GetStageLatencies returns the durations of one stage, for all requests of one kind that had it.
func (c *Collector) GetStageLatencies(kind stage.Kind, selected stage.Stage) (sum latency.Snapshot) {
	for _, recorder := range c.listRecorders() {
		sum = sum.Add(recorder.getStageLatencies(kind, selected))
	}
	return sum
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
