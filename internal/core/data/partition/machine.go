// Package partition is the state machine of a Kafka partition.
//
// It assigns offsets to committed record batches, deduplicates those of idempotent
// producers, and decides when segments roll and expire. Apply depends on nothing
// but the commands: settings and the clock enter only through commands that the
// leader proposes, so all replicas return the same results and write the same files.
package partition

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// Reasons for which Apply refuses a batch.
var (
	// ErrOutOfOrderSequence marks a batch that neither follows nor repeats its producer's latest ones.
	ErrOutOfOrderSequence = errcode.New("out_of_order_sequence", "out of order sequence number")
	// ErrUnconfirmedSequence marks a first batch that is accepted only if its producer sends it again.
	ErrUnconfirmedSequence = errcode.New("unconfirmed_sequence", "the producer's previous batch is unknown, so it must retry")
	// ErrSequenceConflict marks a batch that has the sequences of a recent one, but other records.
	ErrSequenceConflict = errcode.New("sequence_conflict", "an appended batch with other records has these sequence numbers")
	// ErrDuplicateSequence marks a batch that was appended before its producer was demoted, so that its offset is unknown.
	ErrDuplicateSequence = errcode.New("duplicate_sequence", "the batch was already appended")
	// ErrStaleProducerEpoch marks a batch from an earlier epoch of its producer.
	ErrStaleProducerEpoch = errcode.New("stale_producer_epoch", "stale producer epoch")
	// ErrSealed marks a command for a partition whose topic is being deleted.
	ErrSealed = errcode.New("partition_sealed", "partition is sealed")
)

// Config holds the dependencies of a Machine.
type Config struct {
	Segments *segment.Store
	// Directory is created by the first write. Its parent must already be durable.
	Directory string
	// GetPolicy returns the topic's current settings. Only PlanCommand and PlanDeletion call it.
	GetPolicy func() Policy
	// OnDamage, if set, is called on any goroutine whenever a file is found damaged.
	OnDamage func(fileName string)
	// ProducerMemory, if set, is shared with the other partitions of the node.
	ProducerMemory *ProducerMemory
	// RemoteReader, if set, serves the reads of remote segments.
	RemoteReader segment.RemoteReader
}

// Machine implements statemachine.Machine. ReadFile and the methods of Reader and of
// statemachine.FileEditor are safe for concurrent use. The other methods run on the event loop.
type Machine struct {
	*Reader

	getPolicy       func() Policy
	rollAgeFraction float64
	producerMemory  *ProducerMemory
	producerBytes   int64 // counted in producerMemory
	commits         commitObserver
	// lastAppendGeneration is that of the last append command that this process has applied.
	lastAppendGeneration raft.Generation

	attributes attributes
	producers  producerTable
	// hasFoundDuplicate is valid during Apply.
	hasFoundDuplicate bool
	cleaning          CleaningState
	transactions      participant.Table
	log               *segment.Log
	// dryRunEndOffset replaces log if isDryRun holds.
	dryRunEndOffset int64
}

var (
	_ statemachine.Machine    = (*Machine)(nil)
	_ statemachine.FileEditor = (*Machine)(nil)
	_ statemachine.Retainer   = (*Machine)(nil)
)

// attributes is the replicated state besides producers and segments.
type attributes struct {
	// clockMillis is replicated time: the highest time in any applied command.
	clockMillis int64
	// segmentBytes bounds the batches of a segment, unless it has only one.
	segmentBytes int64
	isSealed     bool
}

// NewMachine returns an empty partition. It does no I/O.
func NewMachine(config Config) *Machine {
	log := config.Segments.NewLog(config.Directory)
	log.SetDamageHandler(config.OnDamage)
	if config.RemoteReader != nil {
		log.SetRemoteReader(config.RemoteReader)
	}
	return &Machine{
		Reader:          &Reader{log: log},
		getPolicy:       config.GetPolicy,
		producerMemory:  cmp.Or(config.ProducerMemory, new(ProducerMemory)),
		rollAgeFraction: chooseRollAgeFraction(config.Directory),
		// Until the leader has replicated a size, segments suit the lowest retention.
		attributes: attributes{segmentBytes: minSegmentBytes},
		producers:  newProducerTable(noProducerID),
		log:        log,
	}
}

// Apply implements statemachine.Machine.
func (m *Machine) Apply(term uint64, command []byte) statemachine.Result {
	m.hasFoundDuplicate = false
	result := m.applyCommand(term, command)
	result.IsDuplicate = m.hasFoundDuplicate
	m.setProducerBytes(m.producers.countBytes())
	return result
}

func (m *Machine) applyCommand(term uint64, command []byte) statemachine.Result {
	if m.attributes.isSealed {
		return statemachine.Result{Err: ErrSealed}
	}
	reader := codec.NewReader(command)
	kind, timeMillis := commandKind(reader.ReadUint8()), int64(reader.ReadUint64())
	if kind == commandBegin || kind == commandAppendTransactional || kind == commandEnd {
		baseOffset, err := m.applyTransactional(kind, &reader, raft.Term(term), timeMillis)
		return statemachine.Result{Value: uint64(baseOffset), Err: err}
	}
	// The proposer of a commandAppend has not learned of cluster version 2, nor of any recovery since.
	var origin ProducerOrigin
	var digest recordbatch.Digest
	if kind == commandAppendIdempotent || kind == commandAppendWithDigest || kind == commandAppendInOrder {
		origin = readOrigin(&reader)
		origin.mustConfirmGap = kind == commandAppendInOrder
		if kind != commandAppendIdempotent {
			digest, m.producers.hasDigests = recordbatch.Digest(reader.ReadUint32()), true
		}
		kind = commandAppend
		m.producers.enterGeneration(raft.Term(term).GetGeneration())
	}
	body := reader.ReadFixed(reader.Len())
	switch {
	case kind == commandAppend && isStorableBatch(body) && !recordbatch.Header(body).IsTransactional():
		m.lastAppendGeneration = raft.Term(term).GetGeneration()
		baseOffset, err := m.appendBatch(body, origin, digest, raft.Term(term).GetLeaderEpoch(), m.advanceClock(timeMillis))
		return statemachine.Result{Value: uint64(baseOffset), Err: err}
	case kind == commandDemoteProducers:
		m.advanceClock(timeMillis)
		return statemachine.Result{Err: m.applyDemotion(body), IsBackground: true}
	case m.isDryRun():
		m.advanceClock(timeMillis)
		return statemachine.Result{}
	case kind == commandMaintain:
		step, err := codec.Unmarshal[maintenance](body)
		if err == nil {
			m.advanceClock(timeMillis)
			m.applyMaintenance(step)
		}
		return statemachine.Result{Err: err}
	case kind == commandCommitUploads:
		m.advanceClock(timeMillis)
		return m.applyUploads(body)
	case kind == commandCommitSummary || kind == commandExpandSummary:
		m.advanceClock(timeMillis)
		return statemachine.Result{Err: m.applySummary(kind, body), IsBackground: true}
	case kind == commandRewrite || kind == commandAbandonRewrite || kind == commandFinishPass:
		return statemachine.Result{Err: m.applyCompaction(kind, body, m.advanceClock(timeMillis)), IsBackground: true}
	case kind == commandTrim && len(body) == trimBodyBytes:
		m.advanceClock(timeMillis)
		startOffset, err := m.trimBefore(int64(binary.LittleEndian.Uint64(body)))
		return statemachine.Result{Value: uint64(startOffset), Err: err}
	default:
		return statemachine.Result{Err: fmt.Errorf("partition command of kind %d and %d bytes: %w", kind, len(command), codec.ErrMalformed)}
	}
}

// isStorableBatch checks the header fields from which the log derives positions and offsets.
func isStorableBatch(batch recordbatch.Header) bool {
	return len(batch) >= recordbatch.HeaderBytes && batch.GetSizeBytes() == len(batch) && batch.GetRecordCount() > 0 &&
		batch.GetEndOffset()-batch.GetBaseOffset() == int64(batch.GetRecordCount()) && !batch.IsMarker()
}

func (m *Machine) appendBatch(
	batch recordbatch.Header, origin ProducerOrigin, digest recordbatch.Digest, leaderEpoch int32, nowMillis int64,
) (baseOffset int64, err error) {
	if !batch.IsIdempotent() {
		return m.storeBatch(batch, leaderEpoch, nowMillis), nil
	}
	if m.hasOpenTransaction(batch.GetProducerID()) {
		return 0, fmt.Errorf("producer %d has an open transaction, and the batch has none: %w", batch.GetProducerID(), participant.ErrNotOpen)
	}
	if originalOffset, isDuplicate, err := m.producers.checkBatch(batch, origin, digest, nowMillis); isDuplicate || err != nil {
		m.hasFoundDuplicate = isDuplicate && batch.HasAppendTime()
		return originalOffset, err
	}
	baseOffset = m.storeBatch(batch, leaderEpoch, nowMillis)
	m.producers.recordBatch(batch, digest, baseOffset, nowMillis)
	m.producers.evictExcess(m.hasOpenTransaction)
	return baseOffset, nil
}

func (m *Machine) storeBatch(batch []byte, leaderEpoch int32, nowMillis int64) (baseOffset int64) {
	if m.isDryRun() {
		baseOffset = m.dryRunEndOffset
		m.dryRunEndOffset += int64(recordbatch.Header(batch).GetRecordCount())
		return baseOffset
	}
	if m.log.GetActiveBytes()+int64(len(batch)) > m.attributes.segmentBytes || m.log.CountActiveAborts() >= segment.MaxAbortedCount {
		m.log.Roll()
	}
	return m.log.Append(batch, leaderEpoch, nowMillis)
}

func (m *Machine) trimBefore(offset int64) (startOffset int64, err error) {
	switch endOffset := m.GetOffsets().End; {
	case offset == TrimToEnd:
		offset = endOffset
	case offset < 0 || offset > endOffset:
		return 0, fmt.Errorf("%w: expected 0 to the end offset %d, actual %d", ErrOffsetOutOfRange, endOffset, offset)
	}
	m.log.TrimBefore(offset)
	return m.GetOffsets().Start, nil
}

// ReadFile implements statemachine.Machine.
func (m *Machine) ReadFile(name string, offset int64, buffer []byte) error {
	return m.log.ReadFile(name, offset, buffer)
}

// RepairFile implements statemachine.FileEditor.
func (m *Machine) RepairFile(name string, offset int64, data []byte) error {
	return m.log.RepairFile(name, offset, data)
}

// SizeBytes implements statemachine.Machine.
func (m *Machine) SizeBytes() int64 { return m.log.GetFileBytes() }

// Close implements statemachine.Machine. Snapshots stay usable.
func (m *Machine) Close() {
	m.setProducerBytes(0)
	m.log.Close()
}
