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
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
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
		(&reserveFile{config: &config}).release()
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
		marker:        &marker{fileSystem: config.FS, directory: config.RuntimeDirectory, dataPath: dataPath, bootID: config.BootID},
		documentQueue: config.Scheduler.NewQueue("storage-documents"),
		cleanupQueue:  config.Scheduler.NewQueue("storage-cleanup"),
		markerQueue:   config.Scheduler.NewQueue("storage-marker"),
		replicas:      map[identity.ReplicaID]*Replica{},
	}
	store.checkpoints, store.reserve.config = newCheckpointer(store), &store.config
	for _, runStep := range []func() error{
		store.loadIdentity,
		store.createDirectories,
		store.loadView,
		store.refreshUsage,
		store.loadReplicaDirectories,
		store.registerCheckpointCopies,
		store.findEarlierDamagedWALs,
		store.loadTruncatedLogs,
		store.openWAL,
		store.allocateReserve,
	} {
		if err := runStep(); err != nil {
			return nil, errors.Join(err, store.Close())
		}
	}
	store.updateDiskLevel()
	store.scheduleMaintenance()
	return store, nil
}

func lockDirectory(config *Config) (io.Closer, error) {
	if err := vfs.CreateDirectory(config.FS, config.DataDirectory); err != nil {
		return nil, err
	}
	if err := checkDirectoryContent(config); err != nil {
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
		return errors.Join(err, s.marker.invalidate())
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
		IsSpaceReserved:   s.reserve.isIncomplete.Load,
		ReclaimSpace:      s.reclaimSpace,
	}, history, startRecords)
	if vfs.IsNoSpace(err) && len(salvagedRecords) > 0 {
		return cmp.Or(s.planSalvageMove(salvagedRecords), err)
	}
	if vfs.IsNoSpace(err) {
		return err
	}
	if err != nil {
		return errors.Join(err, s.marker.invalidate())
	}
	s.deleteShutdownRecord()
	s.commits.durableEnd = s.log.GetEnd()
	s.marker.advance(s.log.GetEnd())
	if s.identity.NodeID != 0 {
		s.markerNodeIDs, err = s.marker.create(s.identity, s.log.GetEnd())
	}
	return err
}

// replayWAL loads the replicas. If the WAL is empty or damaged, it returns the records that a new one must begin with.
func (s *Store) replayWAL() (history *wal.History, salvagedRecords []byte, err error) {
	states := replayer{}
	history, err = wal.Replay(s.config.FS, s.config.getPath(walDirectoryName), states.applyRecords)
	if err == nil && history.HasUnreadableEnd() {
		var proof diskProof
		if proof, err = s.findProof(history); proof.kind == recordUnproven {
			err = fmt.Errorf("the page after position %d is unreadable: %w", history.GetEnd(), codec.ErrCorruption)
		}
	}
	if errors.Is(err, codec.ErrCorruption) {
		clear(states)
		history, err = &wal.History{}, s.quarantineWAL(err)
	}
	if err == nil && history.GetEnd() == 0 {
		if hasMoved, err := s.finishSalvageMove(); err != nil {
			return nil, nil, err
		} else if hasMoved {
			return s.replayWAL()
		}
		if salvagedRecords, err = s.salvageWAL(); err == nil && s.prefersSalvageMove(int64(len(salvagedRecords))) {
			if err := s.planSalvageMove(salvagedRecords); err != nil {
				return nil, nil, err
			}
			return s.replayWAL()
		}
	}
	if err = errors.Join(err, states.applyRecords(0, salvagedRecords)); err != nil {
		return nil, nil, err
	}
	s.truncated.expandAllReplicasKey(states)
	for id, state := range states.listComplete() {
		replica := s.findOrAddReplica(id)
		replica.owner, replica.checkpoint.isSole = &dormantOwner{stored: state.getStored()}, hasOneMember(&state.Checkpoint)
		s.checkpoints.setPin(replica, pin{position: state.pin, appendedBytes: int64(state.pin)})
		s.checkpoints.addUncapturedBytes(replica, countReplayBytes(state.Entries))
	}
	for id, replica := range s.replicas {
		replica.isOrphaned = s.truncated != nil && (states[id] == nil || states[id].Checkpoint.Position.Index == 0)
	}
	// The clock counts all replayed bytes as appends, which can only make a checkpoint earlier.
	s.checkpoints.startClock(int64(history.GetEnd()) + int64(len(salvagedRecords)))
	return history, salvagedRecords, nil
}

// diskProof is zero if the marker proves a WAL current.
type diskProof struct {
	kind  recordKind // recordShutdown or recordUnproven
	cause error      // why the marker proves nothing
}

func (s *Store) findProof(history *wal.History) (diskProof, error) {
	cause := s.marker.verify(s.identity, history)
	if !errors.Is(cause, errUnproven) {
		return diskProof{}, cause
	}
	err := verifyShutdownRecord(s.config.FS, s.config.getPath(shutdownFileName), history)
	if errors.Is(err, errUnproven) {
		return diskProof{kind: recordUnproven, cause: cause}, nil
	}
	return diskProof{kind: recordShutdown, cause: cause}, err
}

// appendStartRecord flags all stored replicas unless the marker has proven the WAL.
func (s *Store) appendStartRecord(earlierRecords []byte, proof diskProof) ([]byte, error) {
	kind, cause := proof.kind, proof.cause
	if cause == nil {
		return earlierRecords, nil
	}
	if err := s.startLineage(); err != nil {
		return nil, err
	}
	flaggedCount := 0
	for _, replica := range s.replicas {
		if dormant, isStored := replica.owner.(*dormantOwner); isStored {
			dormant.stored.State.StartRecovery(kind == recordShutdown)
			flaggedCount++
		}
	}
	if flaggedCount > 0 {
		s.config.Logger.Warn("replicas recover from their peers before they count toward a quorum",
			"reason", cause, "replica_count", flaggedCount, "has_shutdown_record", kind == recordShutdown)
	}
	records := codec.Gather{Tail: earlierRecords}
	appendRecord(&records, &record{kind: kind})
	return records.Tail, nil
}
