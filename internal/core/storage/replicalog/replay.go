package replicalog

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// States rebuilds the states of replicas from the WAL. Replay begins in the middle
// of most replicas' records, so a replica enters the map only at a KindBase.
type States map[identity.ReplicaID]*State

// State copies what it keeps, so it pins none of the WAL's read buffers.
type State struct {
	raft.State
	MachineState []byte
	// BaseIndex is the index that Entries follow. The state is complete when
	// Checkpoint has that index.
	BaseIndex raft.Index
	lastBase  wal.Position
	Pin       wal.Position // of the last KindBase that a checkpoint has completed
}

// ApplyRecords implements wal.Visitor.
func (states States) ApplyRecords(start wal.Position, records []byte) error {
	return VisitRecords(start, records, states.ApplyRecord)
}

// VisitRecords decodes records, which begin at start. The argument of visit aliases them.
func VisitRecords(start wal.Position, records []byte, visit func(wal.Position, *Record)) error {
	var next Record // escapes to the heap
	for reader := codec.NewReader(records); reader.Len() > 0; {
		position := start + wal.Position(len(records)-reader.Len())
		var err error
		if next, err = readRecord(&reader); err != nil {
			return fmt.Errorf("decode WAL record at position %d: %w: %w", position, codec.ErrCorruption, err)
		}
		visit(position, &next)
	}
	return nil
}

// ApplyRecord applies the record at position.
func (states States) ApplyRecord(position wal.Position, r *Record) {
	state := states[r.ReplicaID]
	switch {
	case r.Kind == KindUnproven || r.Kind == KindShutdown:
		for _, state := range states {
			state.StartRecovery(r.Kind == KindShutdown)
		}
		return
	case r.Kind == KindBase:
		state = state.applyBase(position, r.Write.Checkpoint.Position.Index)
		states[r.ReplicaID] = state
	case state == nil:
		return
	case r.Kind == KindCheckpoint:
		state.Pin = state.lastBase
		// A lower index means that an installation overtook this checkpoint.
		if r.Write.Checkpoint.Position.Index >= state.BaseIndex {
			state.ApplyCheckpoint(r)
		}
	case r.Write.Checkpoint != nil:
		state.ApplyCheckpoint(r)
	}
	if !state.applyWrite(&r.Write) {
		delete(states, r.ReplicaID)
	}
}

// ListComplete yields the usable states in order. The others belong to deleted
// replicas, whose earlier records have been released.
func (states States) ListComplete() iter.Seq2[identity.ReplicaID, *State] {
	return func(yield func(identity.ReplicaID, *State) bool) {
		for _, id := range slices.Sorted(maps.Keys(states)) {
			if state := states[id]; state.IsComplete() && !yield(id, state) {
				return
			}
		}
	}
}

// applyBase returns s, which may be nil, without the entries after index. Those up
// to index stay, because the checkpoint that replaces them may never have been written.
func (s *State) applyBase(position wal.Position, index raft.Index) *State {
	if s == nil || !s.truncateAfter(index) {
		s = &State{BaseIndex: index, Pin: position}
	}
	s.lastBase = position
	return s
}

// ApplyCheckpoint replaces the entries that the checkpoint of r covers.
func (s *State) ApplyCheckpoint(r *Record) {
	index := r.Write.Checkpoint.Position.Index
	if r.Write.DiscardsLog || !s.HasIndex(index) {
		s.Entries = nil
	} else {
		s.Entries = append([]raft.Entry(nil), s.Entries[index-s.BaseIndex:]...)
	}
	s.Checkpoint, s.MachineState, s.BaseIndex = *r.Write.Checkpoint, CopyBytes(r.MachineState), index
}

// applyWrite applies all of write but its checkpoint, and reports whether its
// entries connect to the log.
func (s *State) applyWrite(write *raft.Write) bool {
	if write.HasHardState {
		s.HardState = write.HardState
	}
	if len(write.Entries) > 0 && !s.truncateAfter(write.Entries[0].Index-1) {
		return false
	}
	for _, entry := range write.Entries {
		entry.Data = CopyBytes(entry.Data)
		s.Entries = append(s.Entries, entry)
	}
	s.CommitIndex = max(s.CommitIndex, write.CommitIndex, s.BaseIndex)
	return true
}

// IsComplete reports whether Entries follow Checkpoint.
func (s *State) IsComplete() bool { return s.Checkpoint.Position.Index == s.BaseIndex }

// HasIndex reports whether index is BaseIndex or that of an entry.
func (s *State) HasIndex(index raft.Index) bool {
	return index >= s.BaseIndex && index-s.BaseIndex <= raft.Index(len(s.Entries))
}

// truncateAfter drops the entries after index, and reports whether the log has index.
func (s *State) truncateAfter(index raft.Index) bool {
	if !s.HasIndex(index) {
		return false
	}
	s.Entries = slices.Delete(s.Entries, int(index-s.BaseIndex), len(s.Entries))
	return true
}

// CopyBytes is bytes.Clone, except that it returns nil for an empty slice.
func CopyBytes(data []byte) []byte { return append([]byte(nil), data...) }

// HasPosition is HasIndex for an index with its term.
func (s *State) HasPosition(position raft.Position) bool {
	return s.HasIndex(position.Index) && s.GetTerm(position.Index) == position.Term
}

// GetTerm requires HasIndex and IsComplete.
func (s *State) GetTerm(index raft.Index) raft.Term {
	if index == s.BaseIndex {
		return s.Checkpoint.Position.Term
	}
	return s.Entries[index-s.BaseIndex-1].Term
}

// AppendRecords encodes the records whose replay results in s.
func (s *State) AppendRecords(buffer *codec.Gather, id identity.ReplicaID) {
	AppendRecord(buffer, NewBaseRecord(id, &s.State))
	AppendRecord(buffer, NewCheckpointRecord(id, &s.Checkpoint, s.MachineState))
}
