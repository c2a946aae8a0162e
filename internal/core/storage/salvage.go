package storage

import (
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// salvager finds, in a WAL with gaps, the latest log of each replica that is certain to be
// a prefix of one that the replica has had. The result resembles a restored backup.
type salvager struct {
	// connected has the states that reflect all records so far.
	connected replayer
	// interrupted has the complete states after which records may be missing.
	interrupted replayer
	// lastIndexes has the end of each log according to the intact records.
	lastIndexes map[identity.ReplicaID]raft.Index
	// entryGapCount counts the unreleased gaps that may have held entries.
	entryGapCount int
	// coveredGapCounts has the entryGapCount at which each state was last connected.
	coveredGapCounts map[identity.ReplicaID]int
	// checkpointCopies may each replace a record that is missing.
	checkpointCopies []record
}

func newSalvager(checkpointCopies []record) *salvager {
	s := &salvager{
		connected: replayer{}, interrupted: replayer{},
		lastIndexes: map[identity.ReplicaID]raft.Index{}, coveredGapCounts: map[identity.ReplicaID]int{},
		checkpointCopies: checkpointCopies,
	}
	s.skipGap(wal.Gap{IsReleased: true})
	return s
}

// applyRecords implements wal.Visitor.
func (s *salvager) applyRecords(start wal.Position, records []byte) error {
	if visitRecords(start, records, s.applyRecord) != nil {
		s.skipGap(wal.Gap{})
	}
	return nil
}

func (s *salvager) skipGap(gap wal.Gap) {
	for _, r := range s.checkpointCopies {
		state, position := s.connected[r.replicaID], r.write.Checkpoint.Position
		if state != nil && (state.baseIndex == position.Index && !state.isComplete() || state.baseIndex < position.Index && state.hasPosition(position)) {
			state.applyCheckpoint(&r)
		}
	}
	for id, state := range s.connected.listComplete() {
		s.interrupted[id], s.coveredGapCounts[id] = state, s.entryGapCount
	}
	clear(s.connected)
	for _, r := range s.checkpointCopies {
		if state := s.interrupted[r.replicaID]; state == nil || state.baseIndex < r.write.Checkpoint.Position.Index {
			s.applyDisconnectedCheckpoint(&r)
		}
	}
	if !gap.IsReleased && mayHaveEntries(gap.DamagedRecords) {
		s.entryGapCount++
	}
}

// mayHaveEntries relies on damage not turning entries into well-formed records of the same total size.
func mayHaveEntries(damagedRecords []byte) bool {
	hasEntries := len(damagedRecords) == 0
	err := visitRecords(0, damagedRecords, func(_ wal.Position, r *record) {
		hasEntries = hasEntries || len(r.write.Entries) > 0 || r.write.DiscardsLog
	})
	return hasEntries || err != nil
}

func (s *salvager) applyRecord(position wal.Position, r *record) {
	id, write := r.replicaID, &r.write
	if count := len(write.Entries); count > 0 {
		s.lastIndexes[id] = write.Entries[count-1].Index
	} else if write.Checkpoint != nil {
		s.lastIndexes[id] = max(s.lastIndexes[id], write.Checkpoint.Position.Index)
	}
	if s.connected[id] == nil {
		switch state := s.interrupted[id]; {
		case state != nil && state.isContinuedBy(r):
			s.connected[id] = state
		case r.kind != recordBase && write.Checkpoint != nil && (state == nil || write.Checkpoint.Position.Index >= state.baseIndex):
			s.applyDisconnectedCheckpoint(r)
		}
	}
	s.connected.applyRecord(position, r)
}

func (s *salvager) applyDisconnectedCheckpoint(r *record) {
	state := s.interrupted[r.replicaID]
	if state == nil || !state.hasPosition(r.write.Checkpoint.Position) {
		state = &replayedState{}
	}
	state.applyCheckpoint(r)
	s.interrupted[r.replicaID] = state
}

// isContinuedBy reports whether r replaces all of the log that is not known to equal its
// writer's. Two logs are equal up to an index if they share it, or the next one, in one term.
func (s *replayedState) isContinuedBy(r *record) bool {
	if r.kind == recordBase {
		return s.hasPosition(r.write.Checkpoint.Position)
	}
	entries := r.write.Entries
	return r.write.Checkpoint == nil && len(entries) > 0 && s.hasPosition(raft.Position{Index: entries[0].Index - 1, Term: entries[0].Term})
}

func (s *replayedState) hasPosition(position raft.Position) bool {
	return s.hasIndex(position.Index) && s.getTerm(position.Index) == position.Term
}

// getTerm requires hasIndex and isComplete.
func (s *replayedState) getTerm(index raft.Index) raft.Term {
	if index == s.baseIndex {
		return s.Checkpoint.Position.Term
	}
	return s.Entries[index-s.baseIndex-1].Term
}

// encodeStates returns the records of a new WAL, and the replicas whose logs may have been longer.
func (s *salvager) encodeStates() (records []byte, truncated truncatedLogs) {
	truncated = truncatedLogs{}
	s.skipGap(wal.Gap{IsReleased: true})
	var buffer codec.Gather
	for _, id := range slices.Sorted(maps.Keys(s.interrupted)) {
		state := s.interrupted[id]
		if state.baseIndex == 0 {
			continue
		}
		lastIndex := state.baseIndex + raft.Index(len(state.Entries))
		if lastTerm := state.getTerm(lastIndex); state.HardState.Term < lastTerm {
			state.HardState = raft.HardState{Term: lastTerm}
		}
		if lastIndex != s.lastIndexes[id] || s.coveredGapCounts[id] < s.entryGapCount {
			truncated[id] = state.HardState.Term.GetGeneration()
		}
		state.HardState.IsRecovering, state.HardState.ShutdownPosition = true, raft.Position{}
		state.appendRecords(&buffer, id)
	}
	return slices.Concat(buffer.TakeBuffers()...), truncated
}

// appendRecords encodes the records whose replay results in s.
func (s *replayedState) appendRecords(buffer *codec.Gather, id identity.ReplicaID) {
	appendRecord(buffer, newBaseRecord(id, &s.State))
	appendRecord(buffer, newCheckpointRecord(id, &s.Checkpoint, s.machineState))
}
