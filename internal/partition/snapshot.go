package partition

import (
	"encoding/binary"
	"fmt"

	"github.com/churnlog/churnlog/internal/codec"
	"github.com/churnlog/churnlog/internal/statemachine"
	"github.com/churnlog/churnlog/internal/storage/segment"
	"github.com/churnlog/churnlog/internal/storage/vfs"
)

// stateVersion is the format version of the encoded state, which consists of this
// version, the attributes, the producers and the state of the log.
const stateVersion = 1

// snapshot adds the attributes and producers to the state of the log.
type snapshot struct {
	*segment.Snapshot
	attributes attributes
	producers  producerList
}

// TakeSnapshot implements statemachine.Machine. It copies only the producers, and
// leaves the encoding to the caller of State.
func (m *Machine) TakeSnapshot() statemachine.Snapshot {
	return &snapshot{Snapshot: m.log.TakeSnapshot(), attributes: m.attributes, producers: m.producers.clone()}
}

func (s *snapshot) State() []byte {
	return codec.AppendBytes(codec.AppendBytes(s.attributes.encode(), s.producers.encode()), s.Snapshot.State())
}

// stateParts is a state whose producers and log are still encoded.
type stateParts struct {
	attributes     attributes
	producers, log []byte
}

func splitState(state []byte) (stateParts, error) {
	reader := codec.NewReader(state)
	if version := reader.ReadUint32(); reader.Err() == nil {
		if err := vfs.CheckVersion("partition state", version, stateVersion); err != nil {
			return stateParts{}, err
		}
	}
	var parts stateParts
	parts.attributes = attributes{clockMillis: reader.ReadVarint(), segmentBytes: reader.ReadVarint(), isSealed: reader.ReadBool()}
	parts.producers, parts.log = reader.ReadBytes(), reader.ReadBytes()
	return parts, reader.Finish()
}

// Restore implements statemachine.Machine. It does no I/O.
func (m *Machine) Restore(state []byte) error {
	parts, err := splitState(state)
	if err != nil {
		return fmt.Errorf("restore partition state: %w", err)
	}
	producers, err := decodeProducers(parts.producers)
	if err != nil {
		return fmt.Errorf("restore producer state: %w", err)
	}
	if err := m.log.Restore(parts.log); err != nil {
		return err
	}
	m.attributes, m.producers = parts.attributes, producers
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
	return len(m.attributes.encode()) + m.log.GetMetadataBytes()
}

func (a attributes) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, stateVersion)
	return codec.AppendBool(appendVarints(encoded, a.clockMillis, a.segmentBytes), a.isSealed)
}

func appendVarints(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}
