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
	number uint64
	// isUnsynced means that the last Sync failed, so no checkpoint has this state.
	isUnsynced atomic.Bool
}

// TakeSnapshot captures the log in constant time.
func (l *Log) TakeSnapshot() *Snapshot {
	return &Snapshot{files: l.files, layout: l.layout, number: l.snapshotCount.Add(1)}
}

// State returns the value that Log.Restore accepts.
func (s *Snapshot) State() []byte { return s.layout.encode() }

// Files lists the output of a rewrite, and then the files of the local segments, oldest first.
func (s *Snapshot) Files() []statemachine.File {
	files := make([]statemachine.File, 0, s.layout.countSegments()-len(s.layout.remote))
	for segment := range s.layout.listFiles() {
		files = append(files, statemachine.File{Name: segment.formatName(), SizeBytes: segment.getFileBytes()})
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
	err := s.files.syncListedFiles(&s.layout)
	s.isUnsynced.Store(err != nil)
	return err
}

// DeleteObsoleteFiles unlinks the files that neither this snapshot nor a later one lists.
//
// After a failed Sync the stored checkpoint still lists them. It then unlinks only the files whose
// records are deleted, and leaves a tombstone. A restart needs those that were replaced or uploaded.
func (s *Snapshot) DeleteObsoleteFiles() error {
	limit := s.layout.getFirstRetainedOffset()
	if !s.isUnsynced.Load() {
		var durable *durableLayout
		if s.layout.getVersion() > initialLayoutVersion {
			durable = &durableLayout{layout: s.layout, snapshotNumber: s.number}
		}
		err := s.files.deleteFiles(limit, durable, "")
		if s.layout.startOffset > limit {
			err = errors.Join(err, s.files.deleteTombstonesBelow(s.layout.startOffset+1))
		}
		return err
	}
	if limit == 0 || !s.files.isOpen() {
		return s.files.deleteFiles(limit, nil, "")
	}
	createErr := s.files.createTombstone(limit)
	if err := s.files.deleteFiles(limit, nil, formatTombstoneName(limit)); err != nil || createErr == nil {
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
