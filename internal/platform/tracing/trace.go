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

// DivideApply takes a stage.Apply that directly followed stage.Receive, and moves its time before the commit
// to the stages of a proposal. The stage that a failed proposal did not finish gets the remaining time: that is
// stage.Admission if admittedAt is zero, and stage.Replication if committedAt is.
// A stage.Forward counts as stage.Apply if the router had the proposal committed on this node.
func (t *Trace) DivideApply(admittedAt, durableAt, committedAt time.Time) {
	if !committedAt.IsZero() {
		t.durations[stage.Apply], t.durations[stage.Forward] = t.durations[stage.Apply]+t.durations[stage.Forward], 0
	}
	startedAt := t.startedAt + t.durations[stage.Receive]
	moveTime := func(destination stage.Stage, endedAt time.Time) {
		duration := t.durations[stage.Apply]
		if !endedAt.IsZero() {
			duration = min(max(endedAt.Sub(epoch)-startedAt, 0), duration)
		}
		t.durations[destination], t.durations[stage.Apply], startedAt = duration, t.durations[stage.Apply]-duration, startedAt+duration
	}
	moveTime(stage.Admission, admittedAt)
	if !durableAt.IsZero() {
		moveTime(stage.WALSync, durableAt)
	}
	moveTime(stage.Replication, committedAt)
}

func (t *Trace) endStage(ended stage.Stage, endedAt time.Duration) {
	if endedAt > t.stageStartedAt {
		t.durations[ended] += endedAt - t.stageStartedAt
		t.stageStartedAt = endedAt
	}
}

// MeasureLatency returns the time until now without the intentional stages. The current stage must be none of those.
func (t *Trace) MeasureLatency(now time.Time) time.Duration {
	return t.durations.GetLatency() + now.Sub(epoch) - t.stageStartedAt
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
