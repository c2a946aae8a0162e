package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/documents"
	"github.com/churnlog/churnlog/internal/core/storage/marker"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/volume"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// Open locks the data directory, creates or loads its identity, and replays the WAL.
// Unless the marker proves that the WAL is current, it durably sets IsRecovering on
// every replica. It blocks, and must return before the loop uses config.Random. If
// vfs.IsNoSpace holds for the error, nothing is lost and a later call may succeed.
func Open(config Config) (*Store, error) {
	config.applyDefaults()
	store, err := openStore(config)
	if vfs.IsNoSpace(err) {
		// The retry is left to the caller, because it needs a new BootID.
		volume.ReleaseReserve(config.FS, config.DataDirectory)
	}
	if err != nil {
		return nil, fmt.Errorf("open data directory %q: %w", config.DataDirectory, err)
	}
	return store, nil
}

func openStore(config Config) (*Store, error) {
	dataPath, err := filepath.Abs(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	lock, err := lockDirectory(&config)
	if err != nil {
		return nil, err
	}
	store := &Store{
		config:        config,
		lock:          lock,
		marker:        marker.New(config.FS, config.RuntimeDirectory, dataPath, config.BootID),
		documentQueue: config.Scheduler.NewQueue("storage-documents"),
		cleanupQueue:  config.Scheduler.NewQueue("storage-cleanup"),
		markerQueue:   config.Scheduler.NewQueue("storage-marker"),
		replicas:      map[identity.ReplicaID]*Replica{},
	}
	store.createParts()
	for _, runStep := range []func() error{
		store.LoadIdentity,
		store.createDirectories,
		func() error { return config.FS.RemoveAll(store.GetTemporaryDirectory()) },
		store.LoadView,
		store.RefreshUsage,
		store.loadReplicaDirectories,
		store.registerCheckpointCopies,
		store.loadDamagedWALs,
		store.openWAL,
		store.allocateReserve,
	} {
		if err := runStep(); err != nil {
			return nil, errors.Join(err, store.Close())
		}
	}
	store.UpdateDiskLevel()
	store.scheduleMaintenance()
	return store, nil
}

func (s *Store) createParts() {
	config := &s.config
	s.checkpoints = newCheckpointer(s)
	s.Volume = volume.New(volume.Config{
		FS:           config.FS,
		Directory:    config.DataDirectory,
		ReserveBytes: config.WALFileBytes / reserveDivisor,
		Clock:        config.Loop,
		Queue:        s.documentQueue,
		PostToLoop:   s.postToLoop,
		OnUsage:      s.applyUsage,
		Logger:       config.Logger,
	})
	s.Documents = documents.New(documents.Config{
		FS:                     config.FS,
		DataDirectory:          config.DataDirectory,
		RuntimeDirectory:       config.RuntimeDirectory,
		Name:                   config.Name,
		Random:                 config.Random,
		Logger:                 config.Logger,
		Queue:                  s.documentQueue,
		WriteWithReserve:       s.WriteWithReserve,
		CreateMarker:           func(node Identity) error { return s.marker.Create(describeNode(node), marker.UnreachableEnd) },
		CreateRuntimeDirectory: func() error { return config.createRuntimeDirectory(config.RuntimeDirectory) },
		OnFailure:              s.Fail,
		PostToLoop:             s.postToLoop,
	})
}

// GetTemporaryDirectory returns the path for files that no later process needs. Its user creates it, and Open removes it.
func (s *Store) GetTemporaryDirectory() string { return s.config.getPath(temporaryDirectoryName) }

// allocateReserve keeps a node from joining a cluster without its reserve.
func (s *Store) allocateReserve() error {
	if err := s.AllocateReserve(); s.GetIdentity().NodeID == 0 {
		return err
	}
	return nil
}

func lockDirectory(config *Config) (io.Closer, error) {
	if err := vfs.CreateDirectory(config.FS, config.DataDirectory); err != nil {
		return nil, err
	}
	if err := documents.CheckDirectoryContent(config.FS, config.DataDirectory, config.getPath(lockFileName), filepath.Clean(config.RuntimeDirectory)); err != nil {
		return nil, err
	}
	lock, err := config.FS.Lock(config.getPath(lockFileName))
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("%w; stop that process, or give this node its own --data-dir", err)
	}
	return lock, err
}

// createDirectories also makes an identity or view durable whose writer was killed
// between its rename and its sync.
func (s *Store) createDirectories() error {
	if err := s.config.createRuntimeDirectory(s.config.RuntimeDirectory); err != nil {
		return err
	}
	if path, err := filepath.Rel(s.config.DataDirectory, s.config.RuntimeDirectory); err == nil && filepath.IsLocal(path) {
		s.config.Logger.Warn("--runtime-dir is inside --data-dir, so a restored backup cannot be detected")
	}
	for _, name := range []string{walDirectoryName, replicasDirectoryName, checkpointsDirectoryName} {
		if err := s.config.FS.MkdirAll(s.config.getPath(name)); err != nil {
			return err
		}
	}
	return s.config.FS.SyncDirectory(s.config.DataDirectory)
}

// loadReplicaDirectories registers every directory, so that DeleteRetired finds
// those that have no WAL record.
func (s *Store) loadReplicaDirectories() error {
	names, err := s.config.FS.List(s.config.getPath(replicasDirectoryName))
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 10, 64); err == nil {
			s.findOrAddReplica(identity.ReplicaID(id))
		}
	}
	return err
}

// openWAL replaces the marker last. Until then the previous marker still proves
// what it proved before, so a kill at any point neither loses nor gains a proof.
func (s *Store) openWAL() error {
	history, salvagedRecords, err := s.replayWAL()
	if err != nil {
		return err
	}
	s.initialPosition = DiskPosition{WALEnd: history.GetEnd(), PreviousBootID: history.GetLastBootID()}
	proof, err := s.findProof(history)
	if err != nil {
		return err
	}
	if err := s.checkFiles(); err != nil {
		return err
	}
	if err := syncDataDirectory(s.config.FS, s.config.DataDirectory); err != nil {
		return errors.Join(err, s.marker.Invalidate())
	}
	startRecords, err := s.appendStartRecord(salvagedRecords, proof)
	if err != nil {
		return err
	}
	s.log, err = wal.Open(wal.Config{
		FS:                s.config.FS,
		Directory:         s.config.getPath(walDirectoryName),
		BootID:            s.config.BootID,
		Random:            s.config.Random,
		Scheduler:         s.config.Scheduler,
		Loop:              s.config.Loop,
		FileBytes:         s.config.WALFileBytes,
		MaxSpareFileCount: int(s.config.WALBudgetBytes / s.config.WALFileBytes),
		OnDurable:         s.handleSync,
		OnFailure:         s.Fail,
		IsSpaceReserved:   s.IsSpaceReserved,
		ReclaimSpace:      s.ReclaimSpace,
	}, history, startRecords)
	if vfs.IsNoSpace(err) && len(salvagedRecords) > 0 {
		return cmp.Or(s.damaged.PlanMove(salvagedRecords), err)
	}
	if vfs.IsNoSpace(err) {
		return err
	}
	if err != nil {
		return errors.Join(err, s.marker.Invalidate())
	}
	s.deleteShutdownRecord()
	s.commits.durableEnd = s.log.GetEnd()
	s.marker.Advance(s.log.GetEnd())
	if s.GetIdentity().NodeID != 0 {
		err = s.marker.Create(describeNode(s.GetIdentity()), s.log.GetEnd())
	}
	return err
}

// replayWAL loads the replicas. If the WAL is empty or damaged, it returns the records that a new one must begin with.
func (s *Store) replayWAL() (history *wal.History, salvagedRecords []byte, err error) {
	states := replicalog.States{}
	history, err = wal.Replay(s.config.FS, s.config.getPath(walDirectoryName), states.ApplyRecords)
	if err == nil && history.HasUnreadableEnd() {
		var proof diskProof
		if proof, err = s.findProof(history); proof.kind == replicalog.KindUnproven {
			err = fmt.Errorf("the page after position %d is unreadable: %w", history.GetEnd(), codec.ErrCorruption)
		}
	}
	if errors.Is(err, codec.ErrCorruption) {
		clear(states)
		history, err = &wal.History{}, s.quarantineWAL(err)
	}
	if err == nil && history.GetEnd() == 0 {
		if hasMoved, err := s.damaged.FinishMove(); err != nil {
			return nil, nil, err
		} else if hasMoved {
			return s.replayWAL()
		}
		if salvagedRecords, err = s.salvageWAL(); err == nil && s.prefersSalvageMove(int64(len(salvagedRecords))) {
			if err := s.damaged.PlanMove(salvagedRecords); err != nil {
				return nil, nil, err
			}
			return s.replayWAL()
		}
	}
	if err = errors.Join(err, states.ApplyRecords(0, salvagedRecords)); err != nil {
		return nil, nil, err
	}
	s.damaged.RecordReplay(states)
	for id, state := range states.ListComplete() {
		replica := s.findOrAddReplica(id)
		replica.owner, replica.checkpoint.isSole = &dormantOwner{stored: newStored(state)}, hasOneMember(&state.Checkpoint)
		s.checkpoints.setPin(replica, pin{position: state.Pin, appendedBytes: int64(state.Pin)})
		s.checkpoints.addUncapturedBytes(replica, countReplayBytes(state.Entries))
	}
	for id, replica := range s.replicas {
		replica.isOrphaned = s.damaged.HasSalvaged() && (states[id] == nil || states[id].Checkpoint.Position.Index == 0)
	}
	// The clock counts all replayed bytes as appends, which can only make a checkpoint earlier.
	s.checkpoints.startClock(int64(history.GetEnd()) + int64(len(salvagedRecords)))
	return history, salvagedRecords, nil
}

// diskProof is zero if the marker proves a WAL current.
type diskProof struct {
	kind  replicalog.Kind // replicalog.KindShutdown or replicalog.KindUnproven
	cause error           // why the marker proves nothing
}

func (s *Store) findProof(history *wal.History) (diskProof, error) {
	cause := s.marker.Verify(describeNode(s.GetIdentity()), history)
	if !errors.Is(cause, marker.ErrUnproven) {
		return diskProof{}, cause
	}
	err := marker.VerifyShutdownRecord(s.config.FS, s.config.getPath(shutdownFileName), history)
	if errors.Is(err, marker.ErrUnproven) {
		return diskProof{kind: replicalog.KindUnproven, cause: cause}, nil
	}
	return diskProof{kind: replicalog.KindShutdown, cause: cause}, err
}

// appendStartRecord flags all stored replicas unless the marker has proven the WAL.
func (s *Store) appendStartRecord(earlierRecords []byte, proof diskProof) ([]byte, error) {
	kind, cause := proof.kind, proof.cause
	if cause == nil {
		return earlierRecords, nil
	}
	if err := s.StartLineage(); err != nil {
		return nil, err
	}
	flaggedCount := 0
	for _, replica := range s.replicas {
		if dormant, isStored := replica.owner.(*dormantOwner); isStored {
			dormant.stored.State.StartRecovery(kind == replicalog.KindShutdown)
			flaggedCount++
		}
	}
	if flaggedCount > 0 {
		s.config.Logger.Warn("replicas recover from their peers before they count toward a quorum",
			"reason", cause, "replica_count", flaggedCount, "has_shutdown_record", kind == replicalog.KindShutdown)
	}
	records := codec.Gather{Tail: earlierRecords}
	replicalog.AppendRecord(&records, &replicalog.Record{Kind: kind})
	return records.Tail, nil
}

// DiskPosition identifies the state of the data directory in which a process has started.
type DiskPosition struct {
	// WALEnd never decreases from one process to the next, unless the disk is restored or damaged.
	WALEnd wal.Position
	// PreviousBootID is the process that had written last.
	PreviousBootID identity.BootID
}

// GetInitialPosition returns the DiskPosition of this process.
func (s *Store) GetInitialPosition() DiskPosition { return s.initialPosition }
