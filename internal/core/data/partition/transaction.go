package partition

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// The body of each command of this file starts with a participant.Transaction: the producer ID, epoch,
// number and shard, as varints. The functions that encode them are safe for concurrent use.

const maxTransactionBytes = 4 * binary.MaxVarintLen64

func appendTransaction(buffer []byte, t participant.Transaction) []byte {
	return appendVarints(buffer, t.ProducerID, int64(t.Epoch), int64(t.Number), int64(t.ShardID))
}

func readTransaction(reader *codec.Reader) participant.Transaction {
	return participant.Transaction{
		ProducerID: reader.ReadVarint(), Epoch: int16(reader.ReadVarint()), Number: uint64(reader.ReadVarint()), ShardID: identity.GroupID(reader.ReadVarint()),
	}
}

// EncodeBegin returns the command that opens a transaction. Result.Err is that of participant.Table.Begin, or ErrSealed.
func EncodeBegin(begun participant.Transaction, now time.Time) []byte {
	return encodeCommand(commandBegin, now, appendTransaction(nil, begun))
}

// EncodeTransactionalAppend is EncodeAppendWithDigest for a transactional batch. The command first opens begun, unless
// that is zero. Result.Err may also be that of participant.Table.Begin or CheckWrite.
func EncodeTransactionalAppend(batch []byte, begun participant.Transaction, origin ProducerOrigin, digest recordbatch.Digest, now time.Time) []byte {
	prefix := origin.appendTo(appendTransaction(make([]byte, 0, maxTransactionBytes+producerOriginBytes+digestBytes), begun))
	return encodeCommand(commandAppendTransactional, now, binary.LittleEndian.AppendUint32(prefix, uint32(digest)), batch)
}

// EncodeMarker returns the command that ends a transaction. It may be repeated, and appends a control batch
// only if the transaction is open and has records. Result.Err is nil or ErrSealed.
func EncodeMarker(marker participant.Marker, now time.Time) []byte {
	return encodeCommand(commandEnd, now, codec.AppendBool(appendTransaction(nil, marker.Transaction), marker.IsCommit))
}

// ListOpenTransactions returns them by producer ID. The result is valid until the next command.
func (m *Machine) ListOpenTransactions() []participant.Entry { return m.transactions.Open }

func (m *Machine) hasOpenTransaction(producerID int64) bool {
	return len(m.transactions.Open) > 0 && m.transactions.FindOpen(producerID) != nil
}

func (m *Machine) applyTransactional(kind commandKind, reader *codec.Reader, term raft.Term, timeMillis int64) (baseOffset int64, err error) {
	named := readTransaction(reader)
	if kind == commandAppendTransactional {
		origin, digest := readOrigin(reader), recordbatch.Digest(reader.ReadUint32())
		batch := recordbatch.Header(reader.ReadFixed(reader.Len()))
		if !isStorableBatch(batch) || !batch.IsTransactional() || !batch.IsIdempotent() ||
			named.Number != 0 && (named.ProducerID != batch.GetProducerID() || named.Epoch != batch.GetProducerEpoch()) {
			return 0, fmt.Errorf("%d bytes are no batch of transaction %+v: %w", len(batch), named, codec.ErrMalformed)
		}
		return m.appendTransactional(batch, named, origin, digest, term, m.advanceClock(timeMillis))
	}
	isCommit := kind == commandEnd && reader.ReadBool()
	if err := reader.Finish(); err != nil {
		return 0, fmt.Errorf("partition command of kind %d: %w", kind, err)
	}
	nowMillis := m.advanceClock(timeMillis)
	if kind == commandBegin {
		return 0, m.beginTransaction(named, term, nowMillis)
	}
	m.transactions.End(participant.Marker{Transaction: named, IsCommit: isCommit}, nowMillis, func(ended participant.Entry, isCommit bool) {
		m.appendMarker(ended, max(ended.Epoch, named.Epoch), isCommit, term, nowMillis)
	})
	return 0, nil
}

func (m *Machine) beginTransaction(begun participant.Transaction, term raft.Term, nowMillis int64) error {
	return m.transactions.Begin(begun, nowMillis, func(ended participant.Entry) { m.appendMarker(ended, ended.Epoch, false, term, nowMillis) })
}

func (m *Machine) appendTransactional(
	batch recordbatch.Header, begun participant.Transaction, origin ProducerOrigin, digest recordbatch.Digest, term raft.Term, nowMillis int64,
) (baseOffset int64, err error) {
	if begun.Number != 0 {
		if err := m.beginTransaction(begun, term, nowMillis); err != nil {
			return 0, err
		}
	}
	open, err := m.transactions.CheckWrite(batch.GetProducerID(), batch.GetProducerEpoch())
	if err != nil {
		return 0, err
	}
	m.producers.hasDigests, m.lastAppendGeneration = true, term.GetGeneration()
	m.producers.enterGeneration(term.GetGeneration())
	origin.mustConfirmGap, origin.forbidsGap = true, open.HasRecords
	if originalOffset, isDuplicate, err := m.producers.checkBatch(batch, origin, digest, nowMillis); isDuplicate || err != nil {
		m.hasFoundDuplicate = isDuplicate && batch.HasAppendTime()
		return originalOffset, err
	}
	if !open.HasRecords {
		open.HasRecords, open.FirstOffset = true, m.getNextOffset()
		m.publishOpenOffset()
	}
	baseOffset = m.storeBatch(batch, term.GetLeaderEpoch(), nowMillis)
	m.producers.recordBatch(batch, digest, baseOffset, nowMillis)
	m.producers.evictExcess(m.hasOpenTransaction)
	return baseOffset, nil
}

func (m *Machine) getNextOffset() int64 {
	if m.isDryRun() {
		return m.dryRunEndOffset
	}
	return m.GetOffsets().End
}

// appendMarker follows the removal of ended from the open transactions.
func (m *Machine) appendMarker(ended participant.Entry, epoch int16, isCommit bool, term raft.Term, nowMillis int64) {
	if !ended.HasRecords {
		return
	}
	marker := recordbatch.Marker{ProducerID: ended.ProducerID, Epoch: epoch, IsCommit: isCommit, FirstOffset: ended.FirstOffset, TimestampMillis: m.attributes.clockMillis}
	m.storeBatch(marker.Encode(), term.GetLeaderEpoch(), nowMillis)
	m.publishOpenOffset()
}

func (m *Machine) publishOpenOffset() {
	if !m.isDryRun() {
		m.log.SetOpenOffset(findOpenOffset(&m.transactions))
	}
}

func findOpenOffset(transactions *participant.Table) int64 {
	offset := int64(segment.NoOpenOffset)
	for index := range transactions.Open {
		if open := &transactions.Open[index]; open.HasRecords && (offset == segment.NoOpenOffset || open.FirstOffset < offset) {
			offset = open.FirstOffset
		}
	}
	return offset
}

// ProducerDescription describes an idempotent producer of a partition. An unknown value is -1.
type ProducerDescription struct {
	_                struct{} `cbor:",toarray"`
	ID               int64
	Epoch            int16
	LastSequence     int32
	LastAppendMillis int64
	// OpenOffset is that of the first record of its open transaction.
	OpenOffset int64
}

// DescribeProducers returns all producers, or only those whose open transaction has records, from the least recently used on.
func (m *Machine) DescribeProducers(isOpenOnly bool) (descriptions []ProducerDescription) {
	for slot := m.producers.getOldestSlot(); slot != sentinelSlot; slot = m.producers.slots[slot].newer {
		state := &m.producers.slots[slot]
		described := ProducerDescription{
			ID: state.id, Epoch: state.epoch, LastSequence: (state.batches[0].endSequence - 1) & math.MaxInt32, LastAppendMillis: state.lastAppendMillis, OpenOffset: -1,
		}
		if described.LastAppendMillis == statemachine.UnknownMillis {
			described.LastAppendMillis = -1
		}
		if open := m.transactions.FindOpen(state.id); open != nil && open.HasRecords {
			described.OpenOffset = open.FirstOffset
		}
		descriptions = append(descriptions, described)
	}
	return slices.DeleteFunc(descriptions, func(described ProducerDescription) bool { return isOpenOnly && described.OpenOffset < 0 })
}
