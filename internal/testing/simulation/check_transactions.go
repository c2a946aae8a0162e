package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// checkTransactions is the promise that a transaction commits all of its writes or none, and only at the request of its
// client; that an acknowledged end is applied everywhere; that only a successor or a timeout fences a producer; that
// read_committed returns exactly the committed records below the last stable offset; and that no transaction hangs.
const checkTransactions = "transactions"

// noInput is the input of a transaction that commits no offset.
const noInput = -1

// The command kinds of transactions, which the checks know as a stored format.
const (
	firstTransactionCommand = 30
	lastTransactionCommand  = 39
)

var (
	countCommittedTransaction = newCounter("checked.committed_transaction")
	countAbortedTransaction   = newCounter("checked.aborted_transaction")
	countCommittedRead        = newCounter("checked.read_committed")
	countFilteredRead         = newCounter("path.read_committed_of_aborted_records")
	countRolledAbortRead      = newCounter("path.read_committed_of_aborted_records_in_rolled_segment")
	countRemoteAbortRead      = newCounter("path.read_committed_of_aborted_records_in_remote_segment")
)

type outcome uint8

const (
	undecided outcome = iota
	committed
	aborted
)

// clientTransaction is what a worker has sent between a begin and an end.
type clientTransaction struct {
	pipeline *pipeline
	index    int
	input    int64
	batches  []*transactionalBatch
	// isCommitRequested implies that every write was acknowledged.
	isCommitRequested bool
	// outcome is the first that a participant has applied.
	outcome        outcome
	isOffsetStored bool
}

type transactionalBatch struct {
	transaction *clientTransaction
	partitionID identity.GroupID
	encoded     []byte
	isStored    bool
	offset      int64
	outcome     outcome
}

// batchKey is unique, because a worker gets a new epoch before it gives up a batch.
type batchKey struct {
	partitionID identity.GroupID
	producer    registry.Producer
	sequence    int32
}

func newBatchKey(partitionID identity.GroupID, batch recordbatch.Header) batchKey {
	return batchKey{partitionID, registry.Producer{ID: batch.GetProducerID(), Epoch: batch.GetProducerEpoch()}, batch.GetBaseSequence()}
}

// transactionalLog is what a consumer must conclude from the batches of one partition.
type transactionalLog struct {
	// openBatches has those that no marker follows yet, by producer ID.
	openBatches map[int64][]*transactionalBatch
	// abortedOffsets has the offset of each aborted record.
	abortedOffsets map[int64]bool
	stableOffset   int64
	// decided has the batches whose marker the last command has appended.
	decided []*transactionalBatch
}

// getLog accepts a nil w.
func (w *transactionWorkload) getLog(h *history) *transactionalLog {
	if w == nil {
		return &transactionalLog{stableOffset: h.records.getEndOffset()}
	}
	if w.partitions[h.groupID] == nil {
		w.partitions[h.groupID] = &transactionalLog{openBatches: map[int64][]*transactionalBatch{}, abortedOffsets: map[int64]bool{}}
	}
	log := w.partitions[h.groupID]
	log.stableOffset = h.records.getEndOffset()
	for _, open := range log.openBatches {
		log.stableOffset = min(log.stableOffset, max(open[0].offset, h.records.startOffset))
	}
	return log
}

// observeCommand precedes that of the other workloads, and adds the batches of transactions to the record model.
func (w *transactionWorkload) observeCommand(h *history, entry raft.Entry, _ bool) {
	switch machine := h.reference.(type) {
	case *coordinator.Machine:
		w.observeOffsets(h.groupID, machine)
	case *partition.Machine:
		log := w.getLog(h)
		if log.decided = nil; entry.Data[0] < firstTransactionCommand || entry.Data[0] > lastTransactionCommand {
			return
		}
		appended, err := machine.ReadStored(nil, h.records.getEndOffset(), math.MaxInt64, math.MaxInt, true)
		batches, splitErr := recordbatch.Split(appended)
		if err != nil || splitErr != nil {
			reportViolation(checkTransactions, "read the batches of entry %d of group %d: %v, %v", entry.Index, h.groupID, err, splitErr)
		}
		for _, batch := range batches {
			h.records.appendBatch(w.observeBatch(h, log, batch), entry.Term)
		}
	}
}

// observeBatch returns the batch that the record model should get.
func (w *transactionWorkload) observeBatch(h *history, log *transactionalLog, batch recordbatch.Header) []byte {
	producerID, open := batch.GetProducerID(), log.openBatches[batch.GetProducerID()]
	if !batch.IsMarker() {
		b := w.batches[newBatchKey(h.groupID, batch)]
		switch {
		case b == nil || b.isStored:
			reportViolation(checkTransactions, "offset %d of group %d has an unknown or duplicate batch", batch.GetBaseOffset(), h.groupID)
		case len(open) > 0 && open[0].transaction != b.transaction:
			reportViolation(checkTransactions, "a batch of transaction %d joins transaction %d in group %d", b.transaction.index, open[0].transaction.index, h.groupID)
		case b.transaction.outcome == committed || slices.ContainsFunc(b.transaction.batches, func(other *transactionalBatch) bool {
			return other.partitionID == h.groupID && other.outcome != undecided
		}):
			reportViolation(checkTransactions, "group %d accepts a batch of transaction %d after its end", h.groupID, b.transaction.index)
		}
		b.isStored, b.offset, log.openBatches[producerID] = true, batch.GetBaseOffset(), append(open, b)
		return b.encoded
	}
	records, err := recordbatchtest.DecodeWithMarkers(batch)
	if err != nil || len(records) != 1 || len(open) == 0 {
		reportViolation(checkTransactions, "the marker at offset %d of group %d is invalid or has no transaction: %v", batch.GetBaseOffset(), h.groupID, err)
	}
	result := aborted
	if bytes.Equal(records[0].Key, []byte{0, 0, 0, 1}) {
		result = committed
	}
	w.observeOutcome(open[0].transaction, result)
	for _, b := range open {
		for delta := range int64(recordbatch.Header(b.encoded).GetRecordCount()) {
			log.abortedOffsets[b.offset+delta] = result == aborted
		}
		b.outcome = result
	}
	log.decided = append(log.decided, open...)
	delete(log.openBatches, producerID)
	return batch
}

func (w *transactionWorkload) observeOutcome(t *clientTransaction, result outcome) {
	switch p := t.pipeline; {
	case t.outcome == result:
	case t.outcome != undecided:
		reportViolation(checkTransactions, "transaction %d of %s is torn: one participant commits it, and another aborts it", t.index, p.name)
	case result == aborted:
		w.simulation.addCount(countAbortedTransaction)
	case !t.isCommitRequested:
		reportViolation(checkTransactions, "transaction %d of %s commits, and its client has not asked for that", t.index, p.name)
	case t.input != noInput && t.input != p.consumedCount:
		reportViolation(checkTransactions, "transaction %d of %s commits the output of input %d: expected input %d", t.index, p.name, t.input, p.consumedCount)
	default:
		if w.simulation.addCount(countCommittedTransaction); t.input != noInput {
			p.consumedCount++
		}
	}
	t.outcome = result
}

func (w *transactionWorkload) observeOffsets(shardID identity.GroupID, machine *coordinator.Machine) {
	for _, p := range w.pipelines {
		fetched, _ := machine.Read(&coordinator.Request{Group: p.name, FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}})
		offset := getFetchedOffset(fetched)
		if coordinator.FindShard(w.simulation.view, p.name) != shardID || offset == p.storedOffset {
			continue
		}
		if offset != p.storedOffset+1 {
			reportViolation(checkTransactions, "the offset of %s changes from %d to %d", p.name, p.storedOffset, offset)
		}
		index, _ := strconv.Atoi(fetched.Offsets[0].Metadata) // commitOffset has formatted it
		w.observeOutcome(w.transactions[index], committed)
		p.storedOffset, w.transactions[index].isOffsetStored = offset, true
	}
}

func (b *transactionalBatch) checkAcknowledgement(offset int64) {
	if !b.isStored || b.offset != offset {
		reportViolation(checkTransactions, "a batch of group %d is acknowledged at offset %d: expected %d (stored: %t)", b.partitionID, offset, b.offset, b.isStored)
	}
}

// findUnapplied returns an error unless every participant of t that still exists has applied expected.
func (w *transactionWorkload) findUnapplied(t *clientTransaction, expected outcome) error {
	for _, b := range t.batches {
		if h := w.simulation.histories[b.partitionID]; b.isStored && b.outcome != expected && !h.reference.IsSealed() && !w.simulation.view.IsGroupRetired(b.partitionID) {
			return fmt.Errorf("transaction %d of %s: expected outcome %d at offset %d of group %d, actual %d", t.index, t.pipeline.name, expected, b.offset, b.partitionID, b.outcome)
		}
	}
	if t.isOffsetStored != (expected == committed && t.input != noInput) {
		return fmt.Errorf("transaction %d of %s has outcome %d, and its offset is stored: %t", t.index, t.pipeline.name, expected, t.isOffsetStored)
	}
	return nil
}

func (w *worker) checkEndAcknowledgement(t *clientTransaction) {
	expected := aborted
	if t.isCommitRequested {
		expected = committed
	}
	if err := w.findUnapplied(t, expected); err != nil {
		reportViolation(checkTransactions, "acknowledged end: %v", err)
	}
	w.observeOutcome(t, expected)
}

// checkFencing requires a successor. Without isReplaced, a timeout is a reason too.
func (w *worker) checkFencing(err error, isReplaced bool) {
	if w.simulation.addCount(countFencedWorker); w.pipeline.newest == w && (isReplaced || w.pipeline.timeout == registry.MaxTimeout) {
		reportViolation(checkTransactions, "the newest worker of %s, %+v, was refused: %v", w.pipeline.name, w.producer, err)
	}
}

// checkStableOffset concerns a read between two transactions. All earlier ones have ended by then.
func (w *worker) checkStableOffset(response coordinator.Response) {
	if offset := getFetchedOffset(response); w.pipeline.newest == w && (len(response.UnstableIDs) > 0 || offset != w.pipeline.consumedCount) {
		reportViolation(checkTransactions, "%s: expected the stable offset %d, actual %d with unstable partitions %v", w.pipeline.name, w.pipeline.consumedCount, offset, response.UnstableIDs)
	}
}

// checkStableOffset runs after the record model has every effect of a command. The offset of the model never decreases.
func (s *simulation) checkStableOffset(h *history) {
	if expected, actual := s.transactions.getLog(h).stableOffset, partition.GetReader(h.reference).GetLastStableOffset(); expected != actual {
		reportViolation(checkTransactions, "group %d: expected the last stable offset %d, actual %d", h.groupID, expected, actual)
	}
}

// readCommitted reads through any node, from the leader or from a replica of that node.
func (w *transactionWorkload) readCommitted() {
	s := w.simulation
	groupID, p := chooseOne(w.random, slices.Sorted(maps.Keys(w.partitions))...), chooseOne(w.random, s.listProcesses()...)
	if groupID == 0 || !p.canForward() || s.isConverging {
		return
	}
	p.postTask(func() {
		h := s.histories[groupID]
		minStableOffset, endOffset := w.getLog(h).stableOffset, h.records.getEndOffset()
		offset := endOffset - w.random.Int64N(endOffset-h.records.startOffset+1)>>w.random.IntN(4)
		reads := []forward.Read{{Query: forward.Query{GroupID: groupID, Offset: offset, MaxBytes: drawInt(w.random, 1, 8*s.scenario.maxValueBytes), IsCommittedOnly: true}}}
		p.Router.Read(reads, func() {
			read := &reads[0]
			if read.Err != nil {
				return
			}
			if actual := read.Offsets.GetStable(); actual < minStableOffset || actual > w.getLog(h).stableOffset {
				reportViolation(checkTransactions, "read of group %d: expected a last stable offset from %d to %d, actual %d", groupID, minStableOffset, w.getLog(h).stableOffset, actual)
			}
			if read.Reader != nil { // a failure is no wrong answer, and readWorkload checks its cause
				read.Batches, read.Aborted, _ = read.Reader.ReadCommitted(nil, offset, read.Offsets.GetStable(), read.MaxBytes, true, false)
			}
			w.checkCommittedRead(h, offset, read.Batches, read.Aborted)
		})
	})
}

// checkCommittedRead requires that a consumer gets exactly the committed records of batches. Other checks compare those with the log.
func (w *transactionWorkload) checkCommittedRead(h *history, offset int64, batches []byte, ranges []partition.AbortedRange) {
	var listed []kmsg.FetchResponseTopicPartitionAbortedTransaction
	for _, aborted := range ranges {
		listed = append(listed, kmsg.FetchResponseTopicPartitionAbortedTransaction{ProducerID: aborted.ProducerID, FirstOffset: aborted.FirstOffset})
	}
	actual, err := recordbatchtest.DecodeCommitted(batches, offset, listed)
	stored, storedErr := recordbatchtest.Decode(batches)
	if err != nil || storedErr != nil {
		reportViolation(checkTransactions, "decode offset %d of group %d: %v, %v", offset, h.groupID, err, storedErr)
	}
	var expected []recordbatchtest.Record
	log, hasAborted := w.getLog(h), false
	for _, record := range stored {
		switch {
		case record.Offset >= log.stableOffset:
			reportViolation(checkTransactions, "read_committed returns offset %d of group %d, whose last stable offset is %d", record.Offset, h.groupID, log.stableOffset)
		case record.Offset < offset:
		case log.abortedOffsets[record.Offset]:
			hasAborted = true
		default:
			expected = append(expected, record)
		}
	}
	if !reflect.DeepEqual(expected, actual) {
		reportViolation(checkTransactions, "read_committed from offset %d of group %d with the aborted transactions %+v: expected %d records, actual %d",
			offset, h.groupID, ranges, len(expected), len(actual))
	}
	if w.simulation.addCount(countCommittedRead); hasAborted {
		w.countAbortedRead(h, offset)
	}
}

func (w *transactionWorkload) countAbortedRead(h *history, offset int64) {
	s := w.simulation
	if s.addCount(countFilteredRead); findSegment(h.reference.(*partition.Machine), offset).IsRolled {
		s.addCount(countRolledAbortRead)
	}
	if offset < h.uploadedOffset {
		s.addCount(countRemoteAbortRead)
	}
}

// findUnfinishedWork requires that no transaction hangs. A delayed request can begin one without writes, which lasts until its timeout.
func (w *transactionWorkload) findUnfinishedWork() error {
	for _, p := range w.pipelines {
		if !p.newest.hasExited {
			return fmt.Errorf("the worker of %s has not finished its transaction", p.name)
		}
		if shard := w.simulation.histories[coordinator.FindShard(w.simulation.view, p.name)]; shard != nil {
			if machine, isShard := shard.reference.(*coordinator.Machine); isShard {
				if row := machine.GetRegistry().GetRow(p.name); row != nil && (row.State.IsCompleting() || row.State.IsActive() && p.timeout < registry.MaxTimeout) {
					return fmt.Errorf("the transaction of %s has not ended: %+v", p.name, *row)
				}
			}
		}
	}
	for _, t := range w.transactions {
		expected := t.outcome
		if expected == undecided {
			expected = aborted
		}
		if err := w.findUnapplied(t, expected); err != nil {
			return err
		}
	}
	return nil
}

// checkFinalState reads all records of every replica.
func (w *transactionWorkload) checkFinalState() {
	s := w.simulation
	for _, p := range s.listProcesses() {
		for _, status := range p.Host.ListStatuses() {
			reader := partition.GetReader(status.Machine)
			for offset := int64(0); reader != nil && offset < reader.GetLastStableOffset(); {
				offset = max(offset, reader.GetOffsets().Start)
				batches, ranges, _ := reader.ReadCommitted(nil, offset, math.MaxInt64, 8*s.scenario.maxValueBytes, true, false)
				w.checkCommittedRead(s.histories[status.GroupID], offset, batches, ranges)
				offset++ // after a failure, such as a miss of a remote segment
				for rest := recordbatch.Header(batches); len(rest) > 0; rest = rest[rest.GetSizeBytes():] {
					offset = rest.GetEndOffset()
				}
			}
		}
	}
}
