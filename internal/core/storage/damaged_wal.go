package storage

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// A document in the data directory holds truncatedLogs, so that it survives the removal of the damaged WAL.
// The directory of that WAL has a copy, which is all that earlier releases read and write.
const (
	truncatedFileName = "truncated"
	truncatedVersion  = 1
)

// truncatedLogs has the generation of each log that may have lost its end.
type truncatedLogs map[identity.ReplicaID]raft.Generation

// allReplicasKey is a key of truncatedLogs that replaces the content of a damaged document.
const allReplicasKey identity.ReplicaID = 0

// MayBeTruncated reports whether damage to the WAL may have removed the end of the replica's log
// in generation. It stays true until DeleteDamagedWAL.
func (r *Replica) MayBeTruncated(generation raft.Generation) bool {
	truncatedGeneration, isListed := r.store.truncated[r.id]
	return isListed && truncatedGeneration == generation
}

// DeleteDamagedWAL unlinks the WAL that this or an earlier process failed to replay, if
// any. Until every replica has recovered, it may hold the only copy of some entries.
func (s *Store) DeleteDamagedWAL() {
	if !s.hasDeletedDamagedWAL {
		s.hasDeletedDamagedWAL, s.truncated = true, nil
		s.runCleanup(func() error {
			return errors.Join(
				s.deleteEarlierDamagedWALs(),
				s.config.FS.RemoveAll(s.config.getPath(damagedWALDirectoryName)),
				s.config.FS.RemoveAll(s.config.getPath(truncatedFileName)),
				s.config.FS.RemoveAll(s.config.getPath(salvagedWALDirectoryName)), // an earlier release abandons a move
				s.config.FS.SyncDirectory(s.config.DataDirectory),
			)
		})
	}
}

// DeleteDamagedRecords frees the space of that WAL, but does not affect MayBeTruncated.
func (s *Store) DeleteDamagedRecords() {
	if s.hasDeletedDamagedRecords {
		return
	}
	s.hasDeletedDamagedRecords = true
	s.runCleanup(func() error {
		directory := s.config.getPath(damagedWALDirectoryName)
		names, err := s.config.FS.List(directory)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		for _, name := range names {
			if name != truncatedFileName {
				err = errors.Join(err, s.config.FS.RemoveAll(filepath.Join(directory, name)))
			}
		}
		return errors.Join(err, s.deleteEarlierDamagedWALs())
	})
}

// findEarlierDamagedWALs sets earlierWALNumbers.
func (s *Store) findEarlierDamagedWALs() error {
	names, err := s.config.FS.List(s.config.DataDirectory)
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, earlierWALPrefix)
		if number, err := strconv.Atoi(suffix); hasPrefix && err == nil {
			s.earlierWALNumbers = append(s.earlierWALNumbers, number)
		}
	}
	slices.Sort(s.earlierWALNumbers)
	return err
}

func (s *Store) getEarlierWALPath(number int) string {
	return s.config.getPath(earlierWALPrefix + strconv.Itoa(number))
}

// keepEarlierDamagedWAL renames the damaged WAL, if there is one. It may have the only intact copy of salvaged entries.
func (s *Store) keepEarlierDamagedWAL() error {
	number := 1
	if len(s.earlierWALNumbers) > 0 {
		number += slices.Max(s.earlierWALNumbers)
	}
	switch err := s.config.FS.Rename(s.config.getPath(damagedWALDirectoryName), s.getEarlierWALPath(number)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	s.earlierWALNumbers = append(s.earlierWALNumbers, number)
	return s.config.FS.SyncDirectory(s.config.DataDirectory)
}

func (s *Store) deleteEarlierDamagedWALs() (err error) {
	for _, number := range s.earlierWALNumbers {
		err = errors.Join(err, s.config.FS.RemoveAll(s.getEarlierWALPath(number)))
	}
	return err
}

func (s *Store) getTruncatedPath() string {
	return filepath.Join(s.config.getPath(damagedWALDirectoryName), truncatedFileName)
}

// loadTruncatedLogs merges both documents, and creates the one in the data directory if only its copy exists.
func (s *Store) loadTruncatedLogs() error {
	if err := s.readTruncatedLogs(s.getTruncatedPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path := s.config.getPath(truncatedFileName)
	if err := s.readTruncatedLogs(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.truncated == nil {
		return nil
	}
	return vfs.WriteDocument(s.config.FS, path, truncatedVersion, s.truncated)
}

func (s *Store) readTruncatedLogs(path string) error {
	truncated, err := vfs.ReadDocument[truncatedLogs](s.config.FS, path, truncatedVersion)
	if errors.Is(err, codec.ErrCorruption) {
		s.config.Logger.Error("the list of truncated logs is damaged: every log counts as truncated", "error", err)
		truncated, err = truncatedLogs{allReplicasKey: 0}, nil
	}
	if err == nil {
		s.mergeTruncatedLogs(truncated)
	}
	return err
}

func (s *Store) mergeTruncatedLogs(truncated truncatedLogs) {
	if s.truncated == nil {
		s.truncated = truncatedLogs{}
	}
	for id, generation := range truncated {
		s.truncated[id] = max(s.truncated[id], generation)
	}
}

// expandAllReplicasKey lists each log of states if t has allReplicasKey.
func (t truncatedLogs) expandAllReplicasKey(states replayer) {
	if _, hasKey := t[allReplicasKey]; hasKey {
		for id, state := range states {
			t[id] = state.HardState.Term.GetGeneration()
		}
	}
}

// quarantineWAL replaces a damaged WAL with an empty one.
func (s *Store) quarantineWAL(cause error) error {
	damagedPath := s.config.getPath(damagedWALDirectoryName)
	s.config.Logger.Error("the WAL is damaged: every replica keeps what is intact and recovers the rest from its peers; "+
		"run `churnlog recover plan` if a group stays without a leader", "error", cause, "damaged_copy", damagedPath)
	if err := s.keepEarlierDamagedWAL(); err != nil {
		return err
	}
	if err := s.config.FS.Rename(s.config.getPath(walDirectoryName), damagedPath); err != nil {
		return err
	}
	return s.createDirectories()
}

// salvageWAL returns the records with which an empty WAL starts. They go into a single frame,
// so a crash leaves the WAL empty and the next start repeats the call.
func (s *Store) salvageWAL() ([]byte, error) {
	copies, err := s.readCheckpointCopies()
	if err != nil {
		return nil, err
	}
	states := newSalvager(copies)
	for _, number := range s.earlierWALNumbers {
		if err := wal.Salvage(s.config.FS, s.getEarlierWALPath(number), states.applyRecords, states.skipGap); err != nil {
			return nil, err
		}
		states.skipGap(wal.Gap{}) // files at its end may have been deleted
	}
	err = wal.Salvage(s.config.FS, s.config.getPath(damagedWALDirectoryName), states.applyRecords, states.skipGap)
	if errors.Is(err, fs.ErrNotExist) {
		if s.identity.NodeID != 0 {
			s.config.Logger.Error("the WAL is missing: every replica restarts empty and recovers from its peers",
				"directory", s.config.getPath(walDirectoryName))
		}
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	records, truncated := states.encodeStates()
	return records, s.addTruncatedLogs(truncated)
}

func (s *Store) addTruncatedLogs(truncated truncatedLogs) error {
	s.mergeTruncatedLogs(truncated)
	if err := vfs.WriteDocument(s.config.FS, s.config.getPath(truncatedFileName), truncatedVersion, s.truncated); err != nil {
		return err
	}
	return vfs.WriteDocument(s.config.FS, s.getTruncatedPath(), truncatedVersion, s.truncated)
}

// keepOrphanedFiles replaces the removal of the directory, which may hold the only copy of its records.
func (r *Replica) keepOrphanedFiles() error {
	config := &r.store.config
	parentPath, baseName := config.getPath(orphanedDirectoryName), filepath.Base(r.Directory())
	if err := vfs.CreateDirectory(config.FS, parentPath); err != nil {
		return err
	}
	// After a crash, the directory can exist both there and under its previous path.
	usedNames, err := config.FS.List(parentPath)
	if err != nil {
		return err
	}
	name := baseName
	for suffix := 1; slices.Contains(usedNames, name); suffix++ {
		name = baseName + "." + strconv.Itoa(suffix)
	}
	path := filepath.Join(parentPath, name)
	config.Logger.Warn("keeping the files of a removed replica whose checkpoint was damaged; delete them when they are no longer needed", "path", path)
	return config.FS.Rename(r.Directory(), path)
}
