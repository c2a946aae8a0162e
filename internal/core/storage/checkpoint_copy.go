package storage

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// No peer can replace the checkpoint of a sole replica, so a document outside the WAL holds a copy
// of its replicalog.KindCheckpoint. Only a salvage reads it, and accepts one that is outdated or missing.
const checkpointCopyVersion = 1

// checkpointCopy is the state of that document. A running checkpoint owns it.
type checkpointCopy struct {
	mayExist bool
	position raft.Position // zero until this process has written it
}

// EnableCheckpointCopies requires a cluster version that no release without copies supports,
// because such a release would leave them outdated.
func (s *Store) EnableCheckpointCopies() {
	if s.copiesCheckpoints.Swap(true) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		if r := s.replicas[id]; r.checkpoint.isSole && (r.checkpoint.isRunning || !r.checkpointCopy.mayExist) {
			r.RequestCheckpoint()
		}
	}
}

func hasOneMember(checkpoint *raft.Checkpoint) bool {
	return len(checkpoint.Configuration.ListMembers()) == 1
}

func (r *Replica) getCheckpointCopyPath() string {
	return filepath.Join(r.store.config.getPath(checkpointsDirectoryName), strconv.FormatUint(uint64(r.id), 10))
}

// updateCheckpointCopy requires that the files of checkpoint are durable. It blocks. It only
// logs a failure, because a full disk needs the checkpoint to free space.
func (r *Replica) updateCheckpointCopy(checkpoint *raft.Checkpoint, machineState []byte) {
	defer r.store.TrackSync()()
	var err error
	// An existing copy proves that an earlier process has called EnableCheckpointCopies.
	isEnabled := r.store.copiesCheckpoints.Load() || r.checkpointCopy.mayExist
	if !hasOneMember(checkpoint) {
		err = r.deleteCheckpointCopy()
	} else if isEnabled && checkpoint.Position != r.checkpointCopy.position {
		err = r.writeCheckpointCopy(checkpoint, machineState)
	}
	if err != nil {
		r.store.config.Logger.Warn("cannot update the copy of a checkpoint", "path", r.getCheckpointCopyPath(), "error", err)
	}
}

func (r *Replica) writeCheckpointCopy(checkpoint *raft.Checkpoint, machineState []byte) error {
	var buffer codec.Gather
	replicalog.AppendRecord(&buffer, replicalog.NewCheckpointRecord(r.id, checkpoint, machineState))
	fileSystem, path := r.store.config.FS, r.getCheckpointCopyPath()
	if r.store.IsSpaceReserved() {
		return vfs.NewNoSpaceError(path)
	}
	r.checkpointCopy.mayExist = true
	if err := vfs.WriteDocument(fileSystem, path, checkpointCopyVersion, slices.Concat(buffer.TakeBuffers()...)); err != nil {
		return errors.Join(err, fileSystem.RemoveAll(path+vfs.TemporarySuffix))
	}
	r.checkpointCopy.position = checkpoint.Position
	return nil
}

func (r *Replica) deleteCheckpointCopy() error {
	if !r.checkpointCopy.mayExist {
		return nil
	}
	fileSystem, path := r.store.config.FS, r.getCheckpointCopyPath()
	err := errors.Join(fileSystem.RemoveAll(path), fileSystem.RemoveAll(path+vfs.TemporarySuffix))
	r.checkpointCopy = checkpointCopy{mayExist: err != nil}
	return err
}

// registerCheckpointCopies lets DeleteRetired find the copies whose replicas have no other state.
func (s *Store) registerCheckpointCopies() error {
	names, err := s.config.FS.List(s.config.getPath(checkpointsDirectoryName))
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimSuffix(name, vfs.TemporarySuffix), 10, 64); err == nil {
			s.findOrAddReplica(identity.ReplicaID(id)).checkpointCopy.mayExist = true
		}
	}
	return err
}

// readCheckpointCopies returns the intact copies.
func (s *Store) readCheckpointCopies() (copies []replicalog.Record, err error) {
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		content, err := vfs.ReadDocument[[]byte](s.config.FS, s.replicas[id].getCheckpointCopyPath(), checkpointCopyVersion)
		if err == nil {
			err = replicalog.VisitRecords(0, content, func(_ wal.Position, r *replicalog.Record) {
				if r.Kind == replicalog.KindCheckpoint && r.ReplicaID == id {
					copies = append(copies, *r)
				}
			})
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, codec.ErrCorruption) {
			return nil, err
		}
	}
	return copies, nil
}
