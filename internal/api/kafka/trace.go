package kafka

import (
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/data/replica"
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

// traceProposals ends the stages up to the outcome of all proposals. They are those of the last one.
func (p *produce) traceProposals(proposals []*replica.Proposal) {
	trace, last := &p.call.trace, proposals[0]
	for _, proposal := range proposals[1:] {
		if last.Err == nil && (proposal.Err != nil || proposal.Times.CommittedAt.After(last.Times.CommittedAt)) {
			last = proposal
		}
	}
	trace.SetPartition(last.GroupID)
	if !p.isLocal {
		trace.EndStage(stage.Forward)
		return
	}
	trace.EndStageAt(stage.Admission, last.Times.AdmittedAt)
	trace.EndStageAt(stage.WALSync, last.Times.DurableAt)
	trace.EndStageAt(stage.Replication, last.Times.CommittedAt)
	trace.EndStage(stage.Apply)
}

// traceOutcome follows completeResult for all batches.
func (p *produce) traceOutcome(appendedBytes int, hasError bool) {
	p.call.trace.SetOutcome(stage.Produce, appendedBytes, hasError)
	for index := range p.batches {
		if batch := &p.batches[index]; batch.result.ErrorCode == 0 {
			p.connection.traces.recorder.RecordBytes(stage.Produce, batch.proposal.GroupID, batch.sizeBytes)
		}
	}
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
