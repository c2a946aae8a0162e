package salvage

import (
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// salvager finds, in a WAL with gaps, the latest log of each replica that is certain to be
// a prefix of one that the replica has had. The result resembles a restored backup.
type salvager struct {
	// connected has the states that reflect all records so far.
	connected replicalog.States
	// interrupted has the complete states after which records may be missing.
	interrupted replicalog.States
	// lastIndexes has the end of each log according to the intact records.
	lastIndexes map[identity.ReplicaID]raft.Index
	// entryGapCount counts the unreleased gaps that may have held entries.
	entryGapCount int
	// coveredGapCounts has the entryGapCount at which each state was last connected.
	coveredGapCounts map[identity.ReplicaID]int
	// checkpointCopies may each replace a record that is missing.
	checkpointCopies []replicalog.Record
}

func newSalvager(checkpointCopies []replicalog.Record) *salvager {
	s := &salvager{
		connected: replicalog.States{}, interrupted: replicalog.States{},
		lastIndexes: map[identity.ReplicaID]raft.Index{}, coveredGapCounts: map[identity.ReplicaID]int{},
		checkpointCopies: checkpointCopies,
	}
	s.skipGap(wal.Gap{IsReleased: true})
	return s
}

// applyRecords implements wal.Visitor.
func (s *salvager) applyRecords(start wal.Position, records []byte) error {
	if replicalog.VisitRecords(start, records, s.applyRecord) != nil {
		s.skipGap(wal.Gap{})
	}
	return nil
}

func (s *salvager) skipGap(gap wal.Gap) {
	for _, r := range s.checkpointCopies {
		state, position := s.connected[r.ReplicaID], r.Write.Checkpoint.Position
		if state != nil && (state.BaseIndex == position.Index && !state.IsComplete() || state.BaseIndex < position.Index && state.HasPosition(position)) {
			state.ApplyCheckpoint(&r)
		}
	}
	for id, state := range s.connected.ListComplete() {
		s.interrupted[id], s.coveredGapCounts[id] = state, s.entryGapCount
	}
	clear(s.connected)
	for _, r := range s.checkpointCopies {
		if state := s.interrupted[r.ReplicaID]; state == nil || state.BaseIndex < r.Write.Checkpoint.Position.Index {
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
	err := replicalog.VisitRecords(0, damagedRecords, func(_ wal.Position, r *replicalog.Record) {
		hasEntries = hasEntries || len(r.Write.Entries) > 0 || r.Write.DiscardsLog
	})
	return hasEntries || err != nil
}

func (s *salvager) applyRecord(position wal.Position, r *replicalog.Record) {
	id, write := r.ReplicaID, &r.Write
	if count := len(write.Entries); count > 0 {
		s.lastIndexes[id] = write.Entries[count-1].Index
	} else if write.Checkpoint != nil {
		s.lastIndexes[id] = max(s.lastIndexes[id], write.Checkpoint.Position.Index)
	}
	if s.connected[id] == nil {
		switch state := s.interrupted[id]; {
		case state != nil && isContinuedBy(state, r):
			s.connected[id] = state
		case r.Kind != replicalog.KindBase && write.Checkpoint != nil && (state == nil || write.Checkpoint.Position.Index >= state.BaseIndex):
			s.applyDisconnectedCheckpoint(r)
		}
	}
	s.connected.ApplyRecord(position, r)
}

func (s *salvager) applyDisconnectedCheckpoint(r *replicalog.Record) {
	state := s.interrupted[r.ReplicaID]
	if state == nil || !state.HasPosition(r.Write.Checkpoint.Position) {
		state = &replicalog.State{}
	}
	state.ApplyCheckpoint(r)
	s.interrupted[r.ReplicaID] = state
}

// isContinuedBy reports whether r replaces all of the log that is not known to equal its
// writer's. Two logs are equal up to an index if they share it, or the next one, in one term.
func isContinuedBy(s *replicalog.State, r *replicalog.Record) bool {
	if r.Kind == replicalog.KindBase {
		return s.HasPosition(r.Write.Checkpoint.Position)
	}
	entries := r.Write.Entries
	return r.Write.Checkpoint == nil && len(entries) > 0 && s.HasPosition(raft.Position{Index: entries[0].Index - 1, Term: entries[0].Term})
}

// encodeStates returns the records of a new WAL, and the replicas whose logs may have been longer.
func (s *salvager) encodeStates() (records []byte, truncated truncatedLogs) {
	truncated = truncatedLogs{}
	s.skipGap(wal.Gap{IsReleased: true})
	var buffer codec.Gather
	for _, id := range slices.Sorted(maps.Keys(s.interrupted)) {
		state := s.interrupted[id]
		if state.BaseIndex == 0 {
			continue
		}
		lastIndex := state.BaseIndex + raft.Index(len(state.Entries))
		if lastTerm := state.GetTerm(lastIndex); state.HardState.Term < lastTerm {
			state.HardState = raft.HardState{Term: lastTerm}
		}
		if lastIndex != s.lastIndexes[id] || s.coveredGapCounts[id] < s.entryGapCount {
			truncated[id] = state.HardState.Term.GetGeneration()
		}
		state.HardState.IsRecovering, state.HardState.ShutdownPosition = true, raft.Position{}
		state.AppendRecords(&buffer, id)
	}
	return slices.Concat(buffer.TakeBuffers()...), truncated
}
