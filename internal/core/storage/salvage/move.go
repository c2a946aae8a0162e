package salvage

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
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

func (d *DamagedWALs) getMovePlanPath() string {
	return filepath.Join(d.config.getPath(DirectoryName), movePlanFileName)
}

// PlanMove makes the next FinishMove move salvagedRecords.
func (d *DamagedWALs) PlanMove(salvagedRecords []byte) error {
	states, fileSystem, directory := replicalog.States{}, d.config.FS, d.config.getPath(salvagedWALDirectoryName)
	if err := errors.Join(
		states.ApplyRecords(0, salvagedRecords),
		fileSystem.RemoveAll(d.getMovePlanPath()),
		fileSystem.RemoveAll(d.config.WALDirectory),
		fileSystem.RemoveAll(directory),
	); err != nil {
		return err
	}
	plan := movePlan{
		Label: wal.FileLabel{BootID: identity.NewBootID(d.config.Random), Salt: d.config.Random.Uint64()},
		Logs:  map[identity.ReplicaID]plannedLog{},
	}
	var buffer codec.Gather
	for id, state := range states.ListComplete() {
		plan.Logs[id] = newPlannedLog(&state.State)
		state.Entries, state.CommitIndex = nil, state.BaseIndex
		state.AppendRecords(&buffer, id)
	}
	if err := vfs.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	if err := wal.AppendFile(fileSystem, directory, &wal.History{}, plan.Label, slices.Concat(buffer.TakeBuffers()...)); err != nil {
		return err
	}
	return vfs.WriteDocument(fileSystem, d.getMovePlanPath(), movePlanVersion, plan)
}

// salvageMove is one attempt to execute a movePlan.
type salvageMove struct {
	movePlan
	// lastIndexes has the end of each log in the new WAL, followed by moved.
	lastIndexes       map[identity.ReplicaID]raft.Index
	moved, unsalvaged codec.Gather // from the current damaged file
}

// FinishMove replaces the empty WAL with the result of the stored movePlan, if there is one.
func (d *DamagedWALs) FinishMove() (hasMoved bool, err error) {
	directory, states := d.config.getPath(salvagedWALDirectoryName), replicalog.States{}
	if err := d.quarantineUnusableFiles(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	history, err := wal.Replay(d.config.FS, directory, states.ApplyRecords)
	if err != nil || history.GetEnd() == 0 {
		return false, err
	}
	plan, err := vfs.ReadDocument[movePlan](d.config.FS, d.getMovePlanPath(), movePlanVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return false, d.config.FS.RemoveAll(directory) // no damaged file has been deleted for it
	}
	if err == nil {
		err = d.moveEntries(plan, history, states)
	} else if errors.Is(err, codec.ErrCorruption) || vfs.IsUnreadable(err) {
		d.config.Logger.Error("the plan of the salvage is damaged: every replica keeps only the entries that have been moved", "error", err)
		err = d.markLogsTruncated(states, func(identity.ReplicaID) bool { return true })
	}
	if err == nil {
		err = d.replaceEmptyWAL(directory)
	}
	return err == nil, err
}

// quarantineUnusableFiles makes the new WAL in directory end before its first damaged file.
func (d *DamagedWALs) quarantineUnusableFiles(directory string) error {
	fileSystem, damagedDirectory := d.config.FS, d.config.getPath(DirectoryName)
	names, err := wal.ListUnusableFiles(fileSystem, directory)
	if len(names) == 0 {
		return err
	}
	d.config.Logger.Error("the salvaged WAL is damaged too", "path", filepath.Join(directory, names[0]))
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
func (d *DamagedWALs) moveEntries(plan movePlan, history *wal.History, states replicalog.States) error {
	fileSystem, directory := d.config.FS, d.config.getPath(salvagedWALDirectoryName)
	move := salvageMove{movePlan: plan, lastIndexes: map[identity.ReplicaID]raft.Index{}}
	for id, state := range states {
		move.lastIndexes[id] = state.BaseIndex + raft.Index(len(state.Entries))
	}
	d.config.Logger.Warn("the disk has no space for a copy of the damaged WAL: moving its entries one file at a time")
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
	for _, number := range d.earlierWALNumbers {
		if err := wal.ConsumeFiles(fileSystem, d.getEarlierWALPath(number), move.selectEntries, commitFile); err != nil {
			return err
		}
	}
	if err := wal.ConsumeFiles(fileSystem, d.config.getPath(DirectoryName), move.selectEntries, commitFile); err != nil {
		return err
	}
	// Further damage may have destroyed entries since the salvage.
	return d.markLogsTruncated(states, func(id identity.ReplicaID) bool {
		_, isMissing := move.Logs[id].findTerm(move.lastIndexes[id] + 1)
		return isMissing
	})
}

func (d *DamagedWALs) markLogsTruncated(states replicalog.States, isTruncated func(identity.ReplicaID) bool) error {
	truncated := truncatedLogs{}
	for id, state := range states {
		if isTruncated(id) {
			truncated[id] = state.HardState.Term.GetGeneration()
		}
	}
	return d.addTruncatedLogs(truncated)
}

func (d *DamagedWALs) replaceEmptyWAL(directory string) error {
	if err := d.config.FS.RemoveAll(d.config.WALDirectory); err != nil {
		return err
	}
	if err := d.config.FS.Rename(directory, d.config.WALDirectory); err != nil {
		return err
	}
	return d.config.FS.SyncDirectory(d.config.DataDirectory)
}

// selectEntries implements wal.Visitor. The damaged WAL has the entries of each planned log in order.
func (m *salvageMove) selectEntries(start wal.Position, records []byte) error {
	// The salvage has also ignored the rest of a frame after a malformed record.
	_ = replicalog.VisitRecords(start, replicalog.CopyBytes(records), func(_ wal.Position, r *replicalog.Record) {
		planned, isSalvaged := m.Logs[r.ReplicaID], true
		var selected []raft.Entry
		for _, entry := range r.Write.Entries {
			term, isPlanned := planned.findTerm(entry.Index)
			if isPlanned && entry.Term == term && entry.Index == m.lastIndexes[r.ReplicaID]+1 {
				selected, m.lastIndexes[r.ReplicaID] = append(selected, entry), entry.Index
			}
			// A planned entry that follows a missing one is not salvaged. One of another term is obsolete.
			isSalvaged = isPlanned && (entry.Index <= m.lastIndexes[r.ReplicaID] || entry.Term != term)
		}
		if len(selected) > 0 {
			write := raft.Write{Entries: selected, CommitIndex: min(planned.CommitIndex, m.lastIndexes[r.ReplicaID])}
			replicalog.AppendRecord(&m.moved, &replicalog.Record{Kind: replicalog.KindWrite, ReplicaID: r.ReplicaID, Write: write})
		}
		if !isSalvaged {
			replicalog.AppendRecord(&m.unsalvaged, r)
		}
	})
	return nil
}
