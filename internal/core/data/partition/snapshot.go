package partition

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// The encoded state consists of its format version, the attributes, the producers and the state
// of the log. A state has the lowest version that can hold it.
const (
	initialStateVersion  = 1
	upgradedStateVersion = 2
	digestStateVersion   = 3
	// extendedStateVersion adds a stateExtension. Only commands of cluster version 4 lead to it.
	extendedStateVersion = 4
	stateVersion         = extendedStateVersion
)

// stateExtension is the state that the first three versions cannot hold.
type stateExtension struct {
	// ProducersVersion is the state version whose encoding the producers have.
	ProducersVersion uint32             `cbor:"1,keyasint"`
	Cleaning         CleaningState      `cbor:"2,keyasint,omitzero"`
	Transactions     *participant.Table `cbor:"3,keyasint,omitzero"`
	Demotions        *demotionDocument  `cbor:"20,keyasint,omitzero"`
}

func (l *producerList) getStateVersion() uint32 {
	switch {
	case l.hasDigests:
		return digestStateVersion
	case l.isUpgraded:
		return upgradedStateVersion
	default:
		return initialStateVersion
	}
}

// snapshot adds the attributes and producers to the state of the log.
type snapshot struct {
	*segment.Snapshot
	attributes   attributes
	producers    producerList
	cleaning     CleaningState
	transactions participant.Table
}

// TakeSnapshot implements statemachine.Machine. It copies only the producers, and
// leaves the encoding to the caller of State.
func (m *Machine) TakeSnapshot() statemachine.Snapshot {
	return &snapshot{Snapshot: m.log.TakeSnapshot(), attributes: m.attributes, producers: m.producers.clone(), cleaning: m.cleaning, transactions: m.transactions.Clone()}
}

func (s *snapshot) State() []byte {
	version := s.producers.getStateVersion()
	var extension []byte
	extended := stateExtension{ProducersVersion: version, Cleaning: s.cleaning, Demotions: s.producers.encodeDemotions()}
	if !s.transactions.IsEmpty() {
		extended.Transactions = &s.transactions
	}
	if !s.cleaning.IsZero() || extended.Transactions != nil || extended.Demotions != nil {
		version, extension = extendedStateVersion, codec.AppendBytes(nil, codec.Marshal(extended))
	}
	return append(codec.AppendBytes(codec.AppendBytes(s.attributes.encode(version), s.producers.encode()), s.Snapshot.State()), extension...)
}

// stateParts is a state whose producers and log are still encoded.
type stateParts struct {
	stateExtension
	attributes     attributes
	producers, log []byte
}

func splitState(state []byte) (stateParts, error) {
	reader := codec.NewReader(state)
	version := reader.ReadUint32()
	parts := stateParts{stateExtension: stateExtension{ProducersVersion: version}}
	if reader.Err() == nil {
		if err := vfs.CheckVersion("partition state", version, stateVersion); err != nil {
			return stateParts{}, err
		}
	}
	parts.attributes = attributes{clockMillis: reader.ReadVarint(), segmentBytes: reader.ReadVarint(), isSealed: reader.ReadBool()}
	parts.producers, parts.log = reader.ReadBytes(), reader.ReadBytes()
	var err error
	if version == extendedStateVersion {
		parts.stateExtension, err = codec.Unmarshal[stateExtension](reader.ReadBytes())
	}
	return parts, cmp.Or(reader.Finish(), err)
}

// Restore implements statemachine.Machine. It does no I/O.
func (m *Machine) Restore(state []byte) error {
	parts, err := splitState(state)
	if err != nil {
		return fmt.Errorf("restore partition state: %w", err)
	}
	producers, err := decodeProducers(parts.producers, parts.ProducersVersion)
	if err == nil {
		producers.demotionState, err = decodeDemotions(parts.Demotions)
	}
	if err != nil {
		return fmt.Errorf("restore producer state: %w", err)
	}
	transactions := cmp.Or(parts.Transactions, new(participant.Table))
	if err := transactions.Validate(); err != nil {
		return fmt.Errorf("restore transactions: %w", err)
	}
	if err := m.log.RestoreOpen(parts.log, findOpenOffset(transactions)); err != nil {
		return err
	}
	m.attributes, m.producers, m.transactions = parts.attributes, producers, *transactions
	m.isSealed.Store(m.attributes.isSealed)
	m.setProducerBytes(m.producers.countBytes())
	m.setCleaningState(parts.Cleaning)
	m.commits.endOffset = m.GetOffsets().End // the copied batches committed before
	return nil
}

// DiscardFiles implements statemachine.FileEditor.
func (m *Machine) DiscardFiles(laterState []byte) error {
	parts, err := splitState(laterState)
	if err != nil {
		return fmt.Errorf("decode partition state: %w", err)
	}
	return m.log.DiscardFiles(parts.log)
}

// GetMetadataBytes returns the size of the encoded state without the producers and
// the segment list.
func (m *Machine) GetMetadataBytes() int {
	return len(m.attributes.encode(m.producers.getStateVersion())) + m.log.GetMetadataBytes()
}

func (a attributes) encode(version uint32) []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, version)
	return codec.AppendBool(appendVarints(encoded, a.clockMillis, a.segmentBytes), a.isSealed)
}

func appendVarints(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}
