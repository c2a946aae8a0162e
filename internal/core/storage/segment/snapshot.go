package segment

import (
	"errors"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Snapshot is the immutable state of a Log. It implements statemachine.Snapshot, is
// safe for concurrent use, and stays usable after the log is closed.
type Snapshot struct {
	files  *fileSet
	layout layout
	// isUnsynced means that the last Sync failed, so no checkpoint has this state.
	isUnsynced atomic.Bool
}

// TakeSnapshot captures the log in constant time.
func (l *Log) TakeSnapshot() *Snapshot { return &Snapshot{files: l.files, layout: l.layout} }

// State returns the value that Log.Restore accepts.
func (s *Snapshot) State() []byte { return s.layout.encode() }

// Files lists the segment files, oldest first.
func (s *Snapshot) Files() []statemachine.File {
	files := make([]statemachine.File, s.layout.countSegments())
	for index := range files {
		segment := s.layout.getSegment(index)
		files[index] = statemachine.File{Name: formatFileName(segment.baseOffset), SizeBytes: segment.getFileBytes()}
	}
	return files
}

// Sync makes Files durable. It syncs each file that has grown since its last sync,
// and the directory only if a file is new. It may be repeated after an error for which
// vfs.IsNoSpace holds.
func (s *Snapshot) Sync() error {
	if s.layout.countSegments() == 0 {
		return nil
	}
	last := s.layout.getSegment(s.layout.countSegments() - 1)
	err := s.files.syncRange(s.layout.getFirstBaseOffset(), last.baseOffset, last.getFileBytes())
	s.isUnsynced.Store(err != nil)
	return err
}

// DeleteObsoleteFiles unlinks the segment files that precede Files. After a failed Sync the
// stored checkpoint still lists them, so it leaves a tombstone.
func (s *Snapshot) DeleteObsoleteFiles() error {
	limit := s.layout.getFirstBaseOffset()
	if !s.isUnsynced.Load() && s.layout.startOffset > limit {
		return errors.Join(s.files.deleteBelow(limit, ""), s.files.deleteTombstonesBelow(s.layout.startOffset+1))
	}
	if !s.isUnsynced.Load() || limit == 0 || !s.files.isOpen() {
		return s.files.deleteBelow(limit, "")
	}
	createErr := s.files.createTombstone(limit)
	if err := s.files.deleteBelow(limit, formatTombstoneName(limit)); err != nil || createErr == nil {
		return err
	}
	return s.files.createTombstone(limit) // the deletion may have freed the space for it
}

// ListFiles returns the Files of the snapshot whose State is state.
func ListFiles(state []byte) ([]statemachine.File, error) {
	decoded, err := decodeLayout(state)
	if err != nil {
		return nil, err
	}
	return (&Snapshot{layout: decoded}).Files(), nil
}
