package tracing

import (
	"sync"

	"github.com/churnlog/churnlog/internal/base/latency"
	"github.com/churnlog/churnlog/internal/base/stage"
)

// Collector merges the recorders of one node. The zero value has none. It is safe for concurrent use.
type Collector struct {
	mutex     sync.Mutex
	recorders []*Recorder
}

// NewRecorder returns a Recorder that lasts as long as c. It takes 64 KB.
func (c *Collector) NewRecorder() *Recorder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recorder := &Recorder{}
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
