package simulation

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// checkOrder is the promise that all replicas apply the same entries in the same order, and
// that a linearizable read reflects every write that was acknowledged before it began.
const checkOrder = "order"

func (s *simulation) checkAppliedEntry(r *replicaRecord, entry raft.Entry) {
	h := r.history
	switch {
	case entry.Index != r.appliedIndex+1:
		reportViolation(checkOrder, "replica %v of group %d applies index %d after %d", r.member, h.groupID, entry.Index, r.appliedIndex)
	case entry.Index > h.getLastIndex():
		s.recordCommit(r, entry)
	case !isSameEntry(&entry, &h.getCommit(entry.Index).Entry):
		reportViolation(checkOrder, "replica %v of group %d applies another entry at index %d: expected term %d, actual %d",
			r.member, h.groupID, entry.Index, h.getCommit(entry.Index).Term, entry.Term)
	}
	r.appliedIndex = entry.Index
}

// checkNewLeader requires one leader per term, which has all that earlier terms committed.
func (s *simulation) checkNewLeader(r *replicaRecord) {
	s.addCount(countElection)
	h, term := r.history, r.group.GetTerm()
	if h.leaders[term] != nil {
		reportViolation(checkOrder, "replica %v is the second leader of group %d in term %d", r.member, h.groupID, term)
	}
	h.leaders[term] = r.group
	for _, committed := range slices.Backward(h.commits) {
		if committed.leaderTerm < term {
			if !hasEntry(new(r.group.CaptureState()), &committed.Entry) {
				reportViolation(checkOrder, "leader %v of group %d in term %d lacks committed entry %d", r.member, h.groupID, term, committed.Index)
			}
			return
		}
	}
}

func (r *replicaRecord) checkMachineState(index raft.Index, state []byte) {
	if h := r.history; index > h.getLastIndex() || !bytes.Equal(state, h.getCommit(index).snapshot.State()) {
		reportViolation(checkOrder, "replica %v of group %d has a machine state that differs from the committed one at index %d", r.member, h.groupID, index)
	}
}

func (r *replicaRecord) checkCheckpoint(checkpoint *raft.Checkpoint, state []byte) {
	r.checkMachineState(checkpoint.Position.Index, state)
	expected := r.history.getCommit(checkpoint.Position.Index)
	if checkpoint.Position.Term != expected.Term || !checkpoint.Configuration.Equal(expected.configuration) {
		reportViolation(checkOrder, "replica %v of group %d: expected a checkpoint with term %d and %+v, actual %+v",
			r.member, r.history.groupID, expected.Term, expected.configuration, *checkpoint)
	}
}

// checkCommittedCommand advances the record model, and compares the reference with it.
func (s *simulation) checkCommittedCommand(h *history, entry raft.Entry, wasSealed bool) {
	if a := s.attempts[xxhash.Sum64(entry.Data)]; a != nil {
		if a.index != 0 || a.isRefused {
			reportViolation(checkOrder, "entry %d of group %d is an append that was refused or already committed", entry.Index, h.groupID)
		}
		a.index = entry.Index
		switch b := a.batch; {
		case wasSealed:
		case b.isStored:
			s.addCount(countDuplicateBatch)
		case b.previous == nil || b.previous.isStored:
			b.isStored, b.offset = true, h.records.getEndOffset()
			h.records.appendBatch(b.encoded, entry.Term)
		}
	}
	s.operator.checkCommittedTrim(h, entry, wasSealed)
	offsets := h.reference.(*partition.Machine).GetOffsets()
	if offsets.End != h.records.getEndOffset() {
		reportViolation(checkOrder, "group %d at index %d: expected end offset %d, actual %d", h.groupID, entry.Index, h.records.getEndOffset(), offsets.End)
	}
	if offsets.Start != h.records.startOffset {
		s.addCount(countRetention)
		h.records.startOffset = offsets.Start
		if err := h.deletions.CheckStartOffset(offsets.Start); err != nil {
			reportViolation(checkDurability, "group %d of topic %v at index %d: %v", h.groupID, h.topicID, entry.Index, err)
		}
	}
	s.checkStableOffset(h)
}

// checkAppendOutcome compares what a producer is told with what happened.
func (s *simulation) checkAppendOutcome(a *attempt) {
	h, proposal := s.histories[a.proposal.GroupID], &a.proposal
	switch {
	case errors.Is(proposal.Err, errcode.ErrUnknownOutcome):
		s.addCount(countUnknownOutcome)
	case proposal.Err != nil:
		s.addCount(countRefusal)
		checkRefusal(proposal.Err)
		if a.isRefused = true; a.index != 0 {
			reportViolation(checkOrder, "the append at index %d of group %d was reported as refused: %v", a.index, h.groupID, proposal.Err)
		}
	case errors.Is(proposal.Result.Err, partition.ErrSealed) && h.reference.IsSealed():
	case a.index == 0 || !a.batch.isStored || proposal.Result.Err != nil || proposal.Result.Value != uint64(a.batch.offset):
		reportViolation(checkOrder, "append at index %d of group %d: expected offset %d (stored: %t), actual %+v",
			a.index, h.groupID, a.batch.offset, a.batch.isStored, proposal.Result)
	default:
		s.addCount(countAcknowledgement)
		s.checkEntryIsDurable(h, a.index)
	}
}

// checkRead requires that read reflects minIndex, the end of the history when it began.
// That includes commits that no client had been told about.
func (s *simulation) checkRead(read *replica.Read, minIndex raft.Index) {
	if read.Err != nil {
		checkRefusal(read.Err)
		return
	}
	s.addCount(countRead)
	if read.AppliedIndex < minIndex {
		reportViolation(checkOrder, "stale read of group %d from leader %+v: expected index %d or higher, actual %d",
			read.GroupID, read.Leader, minIndex, read.AppliedIndex)
	}
}

// checkServedRecords reads the records in offsets from a replica of a running node.
func (s *simulation) checkServedRecords(status *replica.Status, offsets partition.Offsets) {
	r := s.findServingRecord(status)
	if err := s.compareRecords(r, status.Machine.(*partition.Machine), offsets); err != nil {
		reportViolation(checkOrder, "read offsets %+v from replica %v of group %d: %v", offsets, r.member, status.GroupID, err)
	}
}

// checkViewRead requires that a synchronized view has minVersion, the committed version when the call began.
func (s *simulation) checkViewRead(view *metadata.View, err error, minVersion uint64) {
	if err != nil {
		checkRefusal(err)
		return
	}
	s.addCount(countViewRead)
	if view.Version < minVersion {
		reportViolation(checkOrder, "stale view: expected version %d or higher, actual %d", minVersion, view.Version)
	}
}
