package storage

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// Without space for a copy of the salvaged entries, a start moves them to a new WAL in
// salvagedWALDirectoryName, and deletes each damaged file once its entries are durable there.
// The remaining files no longer suffice for a salvage, so a document lists what it had found.
const (
	movePlanFileName = "plan"
	movePlanVersion  = 1
	// unsalvagedSuffix marks the records of a deleted file whose entries follow the salvaged logs.
	unsalvagedSuffix = ".unsalvaged"
)

type movePlan struct {
	Label wal.FileLabel                     `cbor:"1,keyasint"`
	Logs  map[identity.ReplicaID]plannedLog `cbor:"2,keyasint"`
}

// plannedLog identifies the entries of a salvaged log, because an index and a term determine an entry.
type plannedLog struct {
	// TermEnds has the position of the checkpoint, and then the last position of each term.
	TermEnds    []raft.Position `cbor:"1,keyasint"`
	CommitIndex raft.Index      `cbor:"2,keyasint"`
}

func newPlannedLog(state *raft.State) plannedLog {
	planned := plannedLog{TermEnds: []raft.Position{state.Checkpoint.Position}, CommitIndex: state.CommitIndex}
	for number, entry := range state.Entries {
		if number == len(state.Entries)-1 || state.Entries[number+1].Term != entry.Term {
			planned.TermEnds = append(planned.TermEnds, raft.Position{Index: entry.Index, Term: entry.Term})
		}
	}
	return planned
}

// findTerm returns the term of index, and false if the log ends before it.
func (p plannedLog) findTerm(index raft.Index) (raft.Term, bool) {
	for _, end := range p.TermEnds {
		if index <= end.Index {
			return end.Term, true
		}
	}
	return 0, false
}

func (s *Store) getMovePlanPath() string {
	return filepath.Join(s.config.getPath(damagedWALDirectoryName), movePlanFileName)
}

// prefersSalvageMove reports whether a copy of copyBytes would take more than half of the free space,
// which the recovery needs too, and more than the one WAL file that a move takes.
func (s *Store) prefersSalvageMove(copyBytes int64) bool {
	usage := s.GetUsage()
	return usage.TotalBytes > 0 && copyBytes > max(usage.AvailableBytes/2, s.config.WALFileBytes)
}

// planSalvageMove makes the next Open move salvagedRecords.
func (s *Store) planSalvageMove(salvagedRecords []byte) error {
	states, fileSystem, directory := replayer{}, s.config.FS, s.config.getPath(salvagedWALDirectoryName)
	if err := errors.Join(
		states.applyRecords(0, salvagedRecords),
		fileSystem.RemoveAll(s.getMovePlanPath()),
		fileSystem.RemoveAll(s.config.getPath(walDirectoryName)),
		fileSystem.RemoveAll(directory),
	); err != nil {
		return err
	}
	plan := movePlan{
		Label: wal.FileLabel{BootID: identity.NewBootID(s.config.Random), Salt: s.config.Random.Uint64()},
		Logs:  map[identity.ReplicaID]plannedLog{},
	}
	var buffer codec.Gather
	for id, state := range states.listComplete() {
		plan.Logs[id] = newPlannedLog(&state.State)
		state.Entries, state.CommitIndex = nil, state.baseIndex
		state.appendRecords(&buffer, id)
	}
	if err := vfs.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	if err := wal.AppendFile(fileSystem, directory, &wal.History{}, plan.Label, slices.Concat(buffer.TakeBuffers()...)); err != nil {
		return err
	}
	return vfs.WriteDocument(fileSystem, s.getMovePlanPath(), movePlanVersion, plan)
}

// salvageMove is one attempt to execute a movePlan.
type salvageMove struct {
	movePlan
	// lastIndexes has the end of each log in the new WAL, followed by moved.
	lastIndexes       map[identity.ReplicaID]raft.Index
	moved, unsalvaged codec.Gather // from the current damaged file
}

// finishSalvageMove replaces the empty WAL with the result of the stored movePlan, if there is one.
func (s *Store) finishSalvageMove() (hasMoved bool, err error) {
	directory, states := s.config.getPath(salvagedWALDirectoryName), replayer{}
	if err := s.quarantineUnusableFiles(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	history, err := wal.Replay(s.config.FS, directory, states.applyRecords)
	if err != nil || history.GetEnd() == 0 {
		return false, err
	}
	plan, err := vfs.ReadDocument[movePlan](s.config.FS, s.getMovePlanPath(), movePlanVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return false, s.config.FS.RemoveAll(directory) // no damaged file has been deleted for it
	}
	if err == nil {
		err = s.moveEntries(plan, history, states)
	} else if errors.Is(err, codec.ErrCorruption) || vfs.IsUnreadable(err) {
		s.config.Logger.Error("the plan of the salvage is damaged: every replica keeps only the entries that have been moved", "error", err)
		err = s.markLogsTruncated(states, func(identity.ReplicaID) bool { return true })
	}
	if err == nil {
		err = s.replaceEmptyWAL(directory)
	}
	return err == nil, err
}

// quarantineUnusableFiles makes the new WAL in directory end before its first damaged file.
func (s *Store) quarantineUnusableFiles(directory string) error {
	fileSystem, damagedDirectory := s.config.FS, s.config.getPath(damagedWALDirectoryName)
	names, err := wal.ListUnusableFiles(fileSystem, directory)
	if len(names) == 0 {
		return err
	}
	s.config.Logger.Error("the salvaged WAL is damaged too", "path", filepath.Join(directory, names[0]))
	if err := vfs.CreateDirectory(fileSystem, damagedDirectory); err != nil {
		return err
	}
	for _, name := range names {
		if err := fileSystem.Rename(filepath.Join(directory, name), filepath.Join(damagedDirectory, name+unsalvagedSuffix)); err != nil {
			return err
		}
	}
	return errors.Join(fileSystem.SyncDirectory(damagedDirectory), fileSystem.SyncDirectory(directory))
}

// moveEntries continues the new WAL, whose replay has resulted in history and states.
func (s *Store) moveEntries(plan movePlan, history *wal.History, states replayer) error {
	fileSystem, directory := s.config.FS, s.config.getPath(salvagedWALDirectoryName)
	move := salvageMove{movePlan: plan, lastIndexes: map[identity.ReplicaID]raft.Index{}}
	for id, state := range states {
		move.lastIndexes[id] = state.baseIndex + raft.Index(len(state.Entries))
	}
	s.config.Logger.Warn("the disk has no space for a copy of the damaged WAL: moving its entries one file at a time")
	// A kill may have preceded the sync of the last name.
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return err
	}
	commitFile := func(path string) error {
		if move.unsalvaged.Len() > 0 {
			if err := vfs.ReplaceFile(fileSystem, path+unsalvagedSuffix, slices.Concat(move.unsalvaged.TakeBuffers()...)); err != nil {
				return err
			}
		}
		if move.moved.Len() == 0 {
			return nil
		}
		return wal.AppendFile(fileSystem, directory, history, move.Label, slices.Concat(move.moved.TakeBuffers()...))
	}
	for _, number := range s.earlierWALNumbers {
		if err := wal.ConsumeFiles(fileSystem, s.getEarlierWALPath(number), move.selectEntries, commitFile); err != nil {
			return err
		}
	}
	if err := wal.ConsumeFiles(fileSystem, s.config.getPath(damagedWALDirectoryName), move.selectEntries, commitFile); err != nil {
		return err
	}
	// Further damage may have destroyed entries since the salvage.
	return s.markLogsTruncated(states, func(id identity.ReplicaID) bool {
		_, isMissing := move.Logs[id].findTerm(move.lastIndexes[id] + 1)
		return isMissing
	})
}

func (s *Store) markLogsTruncated(states replayer, isTruncated func(identity.ReplicaID) bool) error {
	truncated := truncatedLogs{}
	for id, state := range states {
		if isTruncated(id) {
			truncated[id] = state.HardState.Term.GetGeneration()
		}
	}
	return s.addTruncatedLogs(truncated)
}

func (s *Store) replaceEmptyWAL(directory string) error {
	if err := s.config.FS.RemoveAll(s.config.getPath(walDirectoryName)); err != nil {
		return err
	}
	if err := s.config.FS.Rename(directory, s.config.getPath(walDirectoryName)); err != nil {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.DataDirectory)
}

// selectEntries implements wal.Visitor. The damaged WAL has the entries of each planned log in order.
func (m *salvageMove) selectEntries(start wal.Position, records []byte) error {
	// The salvage has also ignored the rest of a frame after a malformed record.
	_ = visitRecords(start, copyBytes(records), func(_ wal.Position, r *record) {
		planned, isSalvaged := m.Logs[r.replicaID], true
		var selected []raft.Entry
		for _, entry := range r.write.Entries {
			term, isPlanned := planned.findTerm(entry.Index)
			if isPlanned && entry.Term == term && entry.Index == m.lastIndexes[r.replicaID]+1 {
				selected, m.lastIndexes[r.replicaID] = append(selected, entry), entry.Index
			}
			// A planned entry that follows a missing one is not salvaged. One of another term is obsolete.
			isSalvaged = isPlanned && (entry.Index <= m.lastIndexes[r.replicaID] || entry.Term != term)
		}
		if len(selected) > 0 {
			write := raft.Write{Entries: selected, CommitIndex: min(planned.CommitIndex, m.lastIndexes[r.replicaID])}
			appendRecord(&m.moved, &record{kind: recordWrite, replicaID: r.replicaID, write: write})
		}
		if !isSalvaged {
			appendRecord(&m.unsalvaged, r)
		}
	})
	return nil
}
