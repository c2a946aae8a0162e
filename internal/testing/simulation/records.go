package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const maxReadBytes = 256 << 10

// recordModel is what a partition must serve. It is built from the batches that
// producers sent, without the code of the partition.
type recordModel struct {
	// batches has, for each offset, the stored form of the batch that contains it.
	batches     []recordbatch.Header
	startOffset int64
	// replacements has the segments that checkRewrite has accepted, oldest first.
	replacements []replacement
}

// replacement is a rewritten segment. It omits the batches that were trimmed before the rewrite committed.
type replacement struct {
	segment.Segment
	batches [][]byte
	// firstPosition is that of batches[0] in the file.
	firstPosition int64
}

func (m *recordModel) getLastRewriteID() uint64 {
	if len(m.replacements) == 0 {
		return 0
	}
	return m.replacements[len(m.replacements)-1].RewriteID
}

// getBatch returns the batch with offset after the rewrites up to lastRewriteID.
func (m *recordModel) getBatch(offset int64, lastRewriteID uint64) recordbatch.Header {
	for _, rewritten := range slices.Backward(m.replacements) {
		if rewritten.RewriteID <= lastRewriteID && rewritten.BaseOffset <= offset && offset < rewritten.EndOffset {
			return rewritten.batches[slices.IndexFunc(rewritten.batches, func(batch []byte) bool { return recordbatch.Header(batch).GetEndOffset() > offset })]
		}
	}
	return m.batches[offset]
}

// getEndedRewriteID returns the last rewrite that machine has installed or abandoned.
func getEndedRewriteID(machine *partition.Machine) uint64 {
	rewriteID, isInProgress := machine.GetLastRewriteID()
	if isInProgress {
		return rewriteID - 1
	}
	return rewriteID
}

func (m *recordModel) getEndOffset() int64 { return int64(len(m.batches)) }

func (m *recordModel) appendBatch(encoded []byte, term raft.Term) {
	stored := recordbatch.Header(bytes.Clone(encoded))
	stored.SetBaseOffset(m.getEndOffset())
	stored.SetLeaderEpoch(int32(term))
	for range stored.GetRecordCount() {
		m.batches = append(m.batches, stored)
	}
}

func findSegment(machine *partition.Machine, offset int64) (found segment.Segment) {
	for found = range machine.ListSegments(offset) {
		break
	}
	return found
}

// isSuperseded reports whether a committed command has replaced or uploaded the file of local.
func (h *history) isSuperseded(local segment.Segment) bool {
	committed := findSegment(h.reference.(*partition.Machine), local.EndOffset-1)
	return committed.BaseOffset < local.EndOffset && (committed.RewriteID > local.RewriteID || committed.IsRemote)
}

// compareRecords returns an error unless machine, which has the files of r, serves the model's batches in offsets.
// A damaged replica may refuse, but must not return other bytes.
func (s *simulation) compareRecords(r *replicaRecord, machine *partition.Machine, offsets partition.Offsets) error {
	model, rewriteID := &r.history.records, getEndedRewriteID(machine)
	for offset := offsets.Start; offset < offsets.End; {
		actual, err := machine.ReadStored(s.readBuffer[:0], offset, offsets.End, maxReadBytes, true)
		switch {
		case err != nil && offset < model.startOffset && r.process.machine.disk.mayLackExpiredSegments:
			offset = model.startOffset
			continue
		case errors.Is(err, codec.ErrCorruption) && r.process.machine.disk.mayLackSupersededSegments && r.history.isSuperseded(findSegment(machine, offset)):
			offset = findSegment(machine, offset).EndOffset
			continue
		case errors.Is(err, codec.ErrCorruption) && r.isDamaged():
			s.addCount(countDamagedRead)
			return nil
		case err != nil && offset < machine.GetLocalStartOffset() && (errcode.IsRetryable(err) || chunkcache.GetMiss(err) != nil):
			offset = machine.GetLocalStartOffset() // checkRemote covers the objects
			continue
		case err != nil:
			return err
		}
		s.readBuffer = actual
		for isFirst := true; isFirst || len(actual) > 0; isFirst = false {
			if offset >= model.getEndOffset() || !bytes.HasPrefix(actual, model.getBatch(offset, rewriteID)) {
				return fmt.Errorf("the batch at offset %d is not the committed one", offset)
			}
			actual, offset = actual[recordbatch.Header(actual).GetSizeBytes():], recordbatch.Header(actual).GetEndOffset()
		}
	}
	return nil
}
