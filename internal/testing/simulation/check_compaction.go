package simulation

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/testing/compacted"
)

// checkCompaction is the promise that compaction removes only superseded records and expired tombstones,
// that it changes no other, and that it removes all of those in the end.
const checkCompaction = "compaction"

var (
	countRewrite        = newCounter("checked.committed_rewrite")
	countChunkedRewrite = newCounter("path.rewrite_in_several_chunks")
	countCompactedTable = newCounter("checked.compacted_table")
)

// keyedPartition is what the checks know of one partition.
type keyedPartition struct {
	model compacted.Model
	// clock is the highest time in a command. Nodes can be wrong about the time, but all ages refer to this one.
	clock time.Time
	// endOffset is that of the log when its topic was last compacted, or math.MaxInt64 while it is.
	endOffset int64
	wasStaged bool
}

func (w *compactionWorkload) getPartition(groupID identity.GroupID) *keyedPartition {
	if w.partitions[groupID] == nil {
		w.partitions[groupID] = new(keyedPartition)
	}
	return w.partitions[groupID]
}

// observeView ends the permission with the commit of another policy, whichever view a leader has.
func (w *compactionWorkload) observeView(*metadata.View, *metadata.Delta) {
	for topic := range w.simulation.view.Topics() {
		for _, groupID := range topic.Groups {
			if p := w.getPartition(groupID); topic.Settings.Compaction.Policy.Compacts() {
				p.endOffset = math.MaxInt64
			} else {
				p.endOffset = min(p.endOffset, p.model.GetEndOffset())
			}
		}
	}
}

func decodeBatches(h *history, batches []byte) []recordbatchtest.Record {
	records, err := recordbatchtest.DecodeWithMarkers(batches)
	if err != nil {
		reportViolation(checkCompaction, "group %d: %v", h.groupID, err)
	}
	return records
}

func (w *compactionWorkload) observeCommand(h *history, entry raft.Entry, wasSealed bool) {
	machine, isPartition := h.reference.(*partition.Machine)
	if !isPartition || wasSealed {
		return
	}
	p := w.getPartition(h.groupID)
	if commandTime := time.UnixMilli(int64(binary.LittleEndian.Uint64(entry.Data[1:]))); commandTime.After(p.clock) {
		p.clock = commandTime
	}
	for p.model.GetEndOffset() < h.records.getEndOffset() {
		if batch := h.records.batches[p.model.GetEndOffset()]; batch.IsTransactional() {
			p.model.AddTransactionalRecords(decodeBatches(h, batch), p.clock)
		} else {
			p.model.AddRecords(decodeBatches(h, batch), p.clock)
		}
	}
	for _, b := range w.simulation.transactions.getLog(h).decided {
		if b.outcome == committed {
			p.model.CommitRecords(b.offset, h.records.batches[b.offset].GetEndOffset())
		}
	}
	p.model.StartOffset = h.records.startOffset
	for listed := range machine.ListSegments(0) {
		if listed.RewriteID > h.records.getLastRewriteID() {
			w.checkRewrite(h, machine, listed)
		}
	}
	_, p.wasStaged = machine.GetLastRewriteID()
}

// checkRewrite adds a segment that has just replaced others to the record model, if the rules permit it.
func (w *compactionWorkload) checkRewrite(h *history, machine *partition.Machine, installed segment.Segment) {
	p := w.getPartition(h.groupID)
	if w.simulation.addCount(countRewrite); p.wasStaged {
		w.simulation.addCount(countChunkedRewrite)
	}
	content, err := machine.ReadStored(nil, max(installed.BaseOffset, h.records.startOffset), installed.EndOffset, math.MaxInt, true)
	if err == nil {
		err = p.model.CheckRewrite(installed.BaseOffset, installed.EndOffset, decodeBatches(h, content), compacted.Rules{
			Now: p.clock, EndOffset: min(p.endOffset, w.simulation.transactions.getLog(h).stableOffset),
			MinLag:          time.Duration(w.settings.MinLagMillis) * time.Millisecond,
			DeleteRetention: time.Duration(w.settings.GetDeleteRetentionMillis()) * time.Millisecond,
		})
	}
	if err != nil {
		reportViolation(checkCompaction, "segment %+v of group %d: %v", installed, h.groupID, err)
	}
	batches, _ := recordbatch.Split(content) // decodeBatches has accepted them
	h.records.replacements = append(h.records.replacements, replacement{
		Segment: installed, batches: batches, firstPosition: segmentHeaderBytes + installed.BatchBytes - int64(len(content)),
	})
}

func (w *compactionWorkload) findUnfinishedWork() error {
	for topic := range w.simulation.view.Topics() {
		for _, groupID := range topic.Groups {
			if err := w.getPartition(groupID).model.FindRemovable(); err != nil && topic.Settings.Compaction.Policy.Compacts() {
				return fmt.Errorf("group %d: %w", groupID, err)
			}
		}
	}
	return nil
}

// checkFinalState replays each partition as a consumer would. readWorkload compares the replicas with it.
func (w *compactionWorkload) checkFinalState() {
	for group := range w.simulation.view.Groups() {
		h := w.simulation.histories[group.ID]
		if reader := partition.GetReader(h.reference); reader != nil {
			content, err := reader.Read(nil, h.records.startOffset, math.MaxInt64, math.MaxInt, true)
			if err == nil {
				err = w.getPartition(group.ID).model.CheckTable(decodeBatches(h, content))
			}
			if w.simulation.addCount(countCompactedTable); err != nil {
				reportViolation(checkCompaction, "group %d: %v", group.ID, err)
			}
		}
	}
}
