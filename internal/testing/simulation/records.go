package simulation

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const maxReadBytes = 256 << 10

// recordModel is what a partition must serve. It is built from the batches that
// producers sent, without the code of the partition.
type recordModel struct {
	// batches has, for each offset, the stored form of the batch that contains it.
	batches     []recordbatch.Header
	startOffset int64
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

// compareRecords returns an error unless machine, which has the files of r, serves the model's batches in offsets.
// A damaged replica may refuse, but must not return other bytes.
func (s *simulation) compareRecords(r *replicaRecord, machine *partition.Machine, offsets partition.Offsets) error {
	model := &r.history.records
	for offset := offsets.Start; offset < offsets.End; {
		actual, err := machine.Read(s.readBuffer[:0], offset, offsets.End, maxReadBytes, true)
		switch {
		case err != nil && offset < model.startOffset && r.process.machine.disk.mayLackExpiredSegments:
			offset = model.startOffset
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
			if offset >= model.getEndOffset() || !bytes.HasPrefix(actual, model.batches[offset]) {
				return fmt.Errorf("the batch at offset %d is not the committed one", offset)
			}
			actual, offset = actual[len(model.batches[offset]):], model.batches[offset].GetEndOffset()
		}
	}
	return nil
}
