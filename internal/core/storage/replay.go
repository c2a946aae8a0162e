package storage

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

// replayer rebuilds the states of replicas from the WAL. Replay begins in the middle
// of most replicas' records, so a replica enters the map only at a recordBase.
type replayer map[identity.ReplicaID]*replayedState

// replayedState copies what it keeps, so it pins none of the WAL's read buffers.
type replayedState struct {
	raft.State
	machineState []byte
	// baseIndex is the index that Entries follow. The state is complete when
	// Checkpoint has that index.
	baseIndex raft.Index
	lastBase  wal.Position
	pin       wal.Position // of the last recordBase that a checkpoint has completed
}

// applyRecords implements wal.Visitor.
func (states replayer) applyRecords(start wal.Position, records []byte) error {
	return visitRecords(start, records, states.applyRecord)
}

func visitRecords(start wal.Position, records []byte, visit func(wal.Position, *record)) error {
	var next record // escapes to the heap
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

func (states replayer) applyRecord(position wal.Position, r *record) {
	state := states[r.replicaID]
	switch {
	case r.kind == recordUnproven || r.kind == recordShutdown:
		for _, state := range states {
			state.StartRecovery(r.kind == recordShutdown)
		}
		return
	case r.kind == recordBase:
		state = state.applyBase(position, r.write.Checkpoint.Position.Index)
		states[r.replicaID] = state
	case state == nil:
		return
	case r.kind == recordCheckpoint:
		state.pin = state.lastBase
		// A lower index means that an installation overtook this checkpoint.
		if r.write.Checkpoint.Position.Index >= state.baseIndex {
			state.applyCheckpoint(r)
		}
	case r.write.Checkpoint != nil:
		state.applyCheckpoint(r)
	}
	if !state.applyWrite(&r.write) {
		delete(states, r.replicaID)
	}
}

// listComplete yields the usable states in order. The others belong to deleted
// replicas, whose earlier records have been released.
func (states replayer) listComplete() iter.Seq2[identity.ReplicaID, *replayedState] {
	return func(yield func(identity.ReplicaID, *replayedState) bool) {
		for _, id := range slices.Sorted(maps.Keys(states)) {
			if state := states[id]; state.isComplete() && !yield(id, state) {
				return
			}
		}
	}
}

// applyBase returns s, which may be nil, without the entries after index. Those up
// to index stay, because the checkpoint that replaces them may never have been written.
func (s *replayedState) applyBase(position wal.Position, index raft.Index) *replayedState {
	if s == nil || !s.truncateAfter(index) {
		s = &replayedState{baseIndex: index, pin: position}
	}
	s.lastBase = position
	return s
}

func (s *replayedState) applyCheckpoint(r *record) {
	index := r.write.Checkpoint.Position.Index
	if r.write.DiscardsLog || !s.hasIndex(index) {
		s.Entries = nil
	} else {
		s.Entries = append([]raft.Entry(nil), s.Entries[index-s.baseIndex:]...)
	}
	s.Checkpoint, s.machineState, s.baseIndex = *r.write.Checkpoint, copyBytes(r.machineState), index
}

// applyWrite applies all of write but its checkpoint, and reports whether its
// entries connect to the log.
func (s *replayedState) applyWrite(write *raft.Write) bool {
	if write.HasHardState {
		s.HardState = write.HardState
	}
	if len(write.Entries) > 0 && !s.truncateAfter(write.Entries[0].Index-1) {
		return false
	}
	for _, entry := range write.Entries {
		entry.Data = copyBytes(entry.Data)
		s.Entries = append(s.Entries, entry)
	}
	s.CommitIndex = max(s.CommitIndex, write.CommitIndex, s.baseIndex)
	return true
}

func (s *replayedState) isComplete() bool { return s.Checkpoint.Position.Index == s.baseIndex }

func (s *replayedState) hasIndex(index raft.Index) bool {
	return index >= s.baseIndex && index-s.baseIndex <= raft.Index(len(s.Entries))
}

// truncateAfter drops the entries after index, and reports whether the log has index.
func (s *replayedState) truncateAfter(index raft.Index) bool {
	if !s.hasIndex(index) {
		return false
	}
	s.Entries = slices.Delete(s.Entries, int(index-s.baseIndex), len(s.Entries))
	return true
}

func (s *replayedState) getStored() Stored {
	return Stored{State: s.State, MachineState: s.machineState}
}

// copyBytes is bytes.Clone, except that it returns nil for an empty slice.
func copyBytes(data []byte) []byte { return append([]byte(nil), data...) }
