// Package tracing measures the stages of every Produce and Fetch request, and keeps the slowest.
package tracing

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/stage"
)

// epoch is the origin of the times in a Trace. time.Since reads one clock, and time.Now two.
var epoch = time.Now()

// Trace measures one request. It is not safe for concurrent use.
type Trace struct {
	kind       stage.Kind
	isSelected bool
	hasError   bool
	groupID    identity.GroupID
	sizeBytes  int
	// The times are relative to epoch.
	startedAt, stageStartedAt time.Duration
	durations                 stage.Durations
}

// Start begins the first stage.
func (t *Trace) Start() {
	t.startedAt = time.Since(epoch)
	t.stageStartedAt = t.startedAt
}

// EndStage adds the time since the end of the previous stage to ended, which may repeat.
func (t *Trace) EndStage(ended stage.Stage) { t.endStage(ended, time.Since(epoch)) }

// EndStageAt is EndStage for a time in the past. If endedAt is zero, the stage ends now, and so
// gets the time of the stages that the request has not reached.
func (t *Trace) EndStageAt(ended stage.Stage, endedAt time.Time) {
	if endedAt.IsZero() {
		t.EndStage(ended)
	} else {
		t.endStage(ended, endedAt.Sub(epoch))
	}
}

func (t *Trace) endStage(ended stage.Stage, endedAt time.Duration) {
	if endedAt > t.stageStartedAt {
		t.durations[ended] += endedAt - t.stageStartedAt
		t.stageStartedAt = endedAt
	}
}

// SetPartition names the partition that contributed most to the latency.
func (t *Trace) SetPartition(groupID identity.GroupID) { t.groupID = groupID }

// SetOutcome selects the request for recording. sizeBytes is the size of its record batches,
// and hasError means that a partition was answered with an error.
func (t *Trace) SetOutcome(kind stage.Kind, sizeBytes int, hasError bool) {
	t.isSelected, t.kind, t.sizeBytes, t.hasError = true, kind, sizeBytes, hasError
}

// IsSelected reports whether SetOutcome was called.
func (t *Trace) IsSelected() bool { return t.isSelected }
