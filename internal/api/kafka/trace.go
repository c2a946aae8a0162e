package kafka

import (
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/platform/tracing"
)

// maxSpareTraceCount bounds the capacity of responseTraces.unsent that an idle connection keeps.
const maxSpareTraceCount = 8

// responseTraces holds the traces of a connection's answered calls until their responses are written.
type responseTraces struct {
	recorder *tracing.Recorder
	user     string
	unsent   []tracing.Trace
}

func (r *responseTraces) recordUnsent() {
	if len(r.unsent) == 0 {
		return
	}
	r.recorder.RecordTraces(r.user, r.unsent)
	if r.unsent = r.unsent[:0]; cap(r.unsent) > maxSpareTraceCount {
		r.unsent = nil
	}
}

// finishTrace records the trace of an answered call now or, if its response is buffered, at the next flush.
func (r *responseTraces) finishTrace(trace *tracing.Trace, userName string, isBuffered bool) {
	r.user, r.unsent = userName, append(r.unsent, *trace)
	if !isBuffered {
		r.recordUnsent()
	}
}

// traceProposals follows the outcome of all proposals. It leaves reading them to traceOutcome, when they are in the cache.
func (p *produce) traceProposals() {
	if p.isLocal {
		p.call.trace.EndStage(stage.Apply)
	} else {
		p.call.trace.EndStage(stage.Forward)
	}
}

// traceOutcome follows completeResult for all batches. The stages are those of the first proposal that failed or
// went to another node, or else of the last to commit.
func (p *produce) traceOutcome(appendedBytes int, hasError bool) {
	trace := &p.call.trace
	trace.SetOutcome(stage.Produce, appendedBytes, hasError)
	for index := range p.batches {
		if batch := &p.batches[index]; batch.result.ErrorCode == 0 {
			p.connection.traces.recorder.RecordBytes(stage.Produce, batch.proposal.GroupID, batch.sizeBytes)
		}
	}
	if len(p.proposals) == 0 {
		return
	}
	last := p.proposals[0]
	for _, proposal := range p.proposals[1:] {
		if latest, other := last.Times.CommittedAt, proposal.Times.CommittedAt; !latest.IsZero() && (other.IsZero() || other.After(latest)) {
			last = proposal
		}
	}
	trace.SetPartition(last.GroupID)
	trace.DivideApply(last.Times.AdmittedAt, last.Times.DurableAt, last.Times.CommittedAt)
}

// traceOutcome attributes the request to the first partition with an error, or else to that with the most bytes.
func (f *fetch) traceOutcome() {
	trace, hasError, maxBytes := &f.call.trace, false, -1
	for index := range f.partitions {
		t, sizeBytes := &f.targets[index], len(f.partitions[index].batches)
		if !hasError && (t.errorCode != 0 || sizeBytes > maxBytes) {
			trace.SetPartition(t.groupID)
			hasError, maxBytes = t.errorCode != 0, sizeBytes
		}
		if sizeBytes > 0 {
			f.connection.traces.recorder.RecordBytes(stage.Fetch, t.groupID, sizeBytes)
		}
	}
	trace.SetOutcome(stage.Fetch, f.recordBytes, hasError)
}
