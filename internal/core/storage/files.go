package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/documents"
	"github.com/churnlog/churnlog/internal/core/storage/salvage"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// syncDataDirectory makes a node's files durable. The program that has restored or moved
// them may have left them in the page cache. It ignores the files of other programs.
func syncDataDirectory(fileSystem vfs.FS, dataDirectory string) error {
	paths := []string{dataDirectory}
	for _, name := range append(documents.ListFileNames(), shutdownFileName, salvage.TruncatedFileName) {
		paths = append(paths, filepath.Join(dataDirectory, name))
	}
	var addTree func(path string, depth int)
	addTree = func(path string, depth int) {
		if paths = append(paths, path); depth > 0 {
			names, _ := fileSystem.List(path) // its user reports a directory that is missing or unreadable
			for _, name := range names {
				addTree(filepath.Join(path, name), depth-1)
			}
		}
	}
	addTree(filepath.Join(dataDirectory, walDirectoryName), 1)
	addTree(filepath.Join(dataDirectory, salvage.DirectoryName), 1)
	addTree(filepath.Join(dataDirectory, checkpointsDirectoryName), 1)
	addTree(filepath.Join(dataDirectory, replicasDirectoryName), 2)
	return fileSystem.SyncPaths(paths)
}

// TakeShortFiles returns, once, the files of a replica that Open found missing or shorter than in its checkpoint.
func (s *Store) TakeShortFiles(id identity.ReplicaID) (names []string) {
	if replica := s.replicas[id]; replica != nil {
		names, replica.shortFileNames = replica.shortFileNames, nil
	}
	return names
}

// findShortFiles sets shortFileNames. It returns the path of the newest file if that is
// among them and no deletion explains it, and otherwise "".
func (r *Replica) findShortFiles(stored *Stored) (newestPath string) {
	// On a full disk, an entry deletes the oldest files before a checkpoint records that.
	mayBeDeleted := len(stored.State.Entries) > 0
	config := &r.store.config
	for _, file := range config.ListFiles(stored.MachineState) {
		path := filepath.Join(r.Directory(), file.Name)
		sizeBytes, err := vfs.GetFileSize(config.FS, path)
		// A replay that precedes the deletion creates the file again, and may fail to write it.
		isEmpty := errors.Is(err, fs.ErrNotExist) || err == nil && sizeBytes == 0
		if newestPath = ""; isEmpty && config.HasTombstone != nil && config.HasTombstone(config.FS, path) {
			continue
		}
		if mayBeDeleted = mayBeDeleted && errors.Is(err, fs.ErrNotExist); sizeBytes >= file.SizeBytes {
			continue
		}
		if r.shortFileNames = append(r.shortFileNames, file.Name); !mayBeDeleted {
			newestPath = path
		}
	}
	return newestPath
}

// checkFiles compares the checkpoints with the files. It refuses a directory that lacks the newest bytes, as an
// inconsistent copy does, unless the node shares a group: its peers may then supply them, or need its vote.
func (s *Store) checkFiles() error {
	if s.config.ListFiles == nil {
		return nil
	}
	// The WAL keeps the checkpoint of a deleted replica for longer than its files exist.
	isRetired := func(identity.ReplicaID) bool { return false }
	if s.config.NewRetiredPredicate != nil {
		isRetired = s.config.NewRetiredPredicate(s.PeekView())
	}
	var shortPaths []string
	hasPeers := false
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		if dormant, isStored := s.replicas[id].owner.(*dormantOwner); isStored {
			hasPeers = hasPeers || mayHavePeers(&dormant.stored.State)
			if path := s.replicas[id].findShortFiles(&dormant.stored); path != "" && !isRetired(id) {
				shortPaths = append(shortPaths, path)
			}
		}
	}
	consentPath := s.config.getPath(consentFileName)
	// A salvaged checkpoint may list files that a lost entry has deleted.
	if len(shortPaths) == 0 || hasPeers || s.damaged.HasSalvaged() {
		return s.config.FS.RemoveAll(consentPath)
	}
	names, err := s.config.FS.List(s.config.DataDirectory)
	if err != nil || slices.Contains(names, consentFileName) {
		return err
	}
	return fmt.Errorf("%w: %d of its replicas lack their newest records, as in %q; a copy of a running node's files has that defect; "+
		"restore a valid backup, or create the empty file %q to start without those records",
		ErrRefusedCopy, len(shortPaths), shortPaths[0], consentPath)
}

func mayHavePeers(state *raft.State) bool {
	return len(state.Checkpoint.Configuration.ListMembers()) > 1 ||
		slices.ContainsFunc(state.Entries, func(entry raft.Entry) bool { return entry.Kind == raft.EntryConfiguration })
}
