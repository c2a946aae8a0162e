package storage

import (
	"path/filepath"
	"slices"
	"strconv"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/salvage"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// MayBeTruncated reports whether damage to the WAL may have removed the end of the replica's log
// in generation. It stays true until DeleteDamagedWAL.
func (r *Replica) MayBeTruncated(generation raft.Generation) bool {
	return r.store.damaged.MayBeTruncated(r.id, generation)
}

// DeleteDamagedWAL is salvage.DamagedWALs.DeleteAll.
func (s *Store) DeleteDamagedWAL() { s.damaged.DeleteAll() }

// DeleteDamagedRecords is salvage.DamagedWALs.DeleteRecords.
func (s *Store) DeleteDamagedRecords() { s.damaged.DeleteRecords() }

func (s *Store) loadDamagedWALs() (err error) {
	s.damaged, err = salvage.Load(salvage.Config{
		FS: s.config.FS, DataDirectory: s.config.DataDirectory, WALDirectory: s.config.getPath(walDirectoryName),
		Random: s.config.Random, Logger: s.config.Logger, RunCleanup: s.runCleanup,
	})
	return err
}

// quarantineWAL replaces a damaged WAL with an empty one.
func (s *Store) quarantineWAL(cause error) error {
	if err := s.damaged.Quarantine(cause); err != nil {
		return err
	}
	return s.createDirectories()
}

// salvageWAL returns the records with which an empty WAL starts.
func (s *Store) salvageWAL() ([]byte, error) {
	copies, err := s.readCheckpointCopies()
	if err != nil {
		return nil, err
	}
	records, hasDamagedWAL, err := s.damaged.Salvage(copies)
	if !hasDamagedWAL && s.GetIdentity().NodeID != 0 {
		s.config.Logger.Error("the WAL is missing: every replica restarts empty and recovers from its peers",
			"directory", s.config.getPath(walDirectoryName))
	}
	return records, err
}

// prefersSalvageMove reports whether a copy of copyBytes would take more than half of the free space,
// which the recovery needs too, and more than the one WAL file that a move takes.
func (s *Store) prefersSalvageMove(copyBytes int64) bool {
	usage := s.GetUsage()
	return usage.TotalBytes > 0 && copyBytes > max(usage.AvailableBytes/2, s.config.WALFileBytes)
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
