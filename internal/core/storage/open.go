package storage

import (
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
		replicas:      map[identity.ReplicaID]*Replica{},
	}
	store.checkpoints, store.reserve.config = newCheckpointer(store), &store.config
	for _, runStep := range []func() error{
		store.loadIdentity,
		store.createDirectories,
		store.adoptPreviousMarker,
		store.loadView,
		store.refreshUsage,
		store.loadReplicaDirectories,
		store.openWAL,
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
	if err := s.config.createRuntimeDirectory(); err != nil {
		return err
	}
	if path, err := filepath.Rel(s.config.DataDirectory, s.config.RuntimeDirectory); err == nil && filepath.IsLocal(path) {
		s.config.Logger.Warn("--runtime-dir is inside --data-dir, so a restored backup cannot be detected")
	}
	for _, name := range []string{walDirectoryName, replicasDirectoryName} {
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
	history, err := s.replayWAL()
	if err != nil {
		return err
	}
	startRecords, err := s.buildStartRecords(history)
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
		ReclaimSpace:      s.reclaimSpace,
	}, history, startRecords)
	if vfs.IsNoSpace(err) {
		return err
	}
	if err != nil {
		return errors.Join(err, s.marker.invalidate())
	}
	s.commits.durableEnd = s.log.GetEnd()
	s.marker.advance(s.log.GetEnd())
	if s.identity.NodeID != 0 {
		s.markerNodeIDs, err = s.marker.create(s.identity, s.log.GetEnd())
	}
	return err
}

func (s *Store) replayWAL() (*wal.History, error) {
	states := replayer{}
	history, err := wal.Replay(s.config.FS, s.config.getPath(walDirectoryName), states.applyRecords)
	if errors.Is(err, codec.ErrCorruption) {
		return &wal.History{}, s.quarantineWAL(err)
	}
	if err != nil {
		return nil, err
	}
	if history.GetEnd() == 0 && s.identity.NodeID != 0 {
		s.config.Logger.Error("the WAL is missing: every replica restarts empty and recovers from its peers",
			"directory", s.config.getPath(walDirectoryName))
	}
	for id, state := range states.listComplete() {
		replica := s.findOrAddReplica(id)
		replica.owner = &dormantOwner{stored: state.getStored()}
		s.checkpoints.setPin(replica, pin{position: state.pin, appendedBytes: int64(state.pin)})
		s.checkpoints.addUncapturedBytes(replica, countReplayBytes(state.Entries))
	}
	// The clock counts all replayed bytes as appends, which can only make a checkpoint earlier.
	s.checkpoints.startClock(int64(history.GetEnd()))
	return history, nil
}

// quarantineWAL replaces a damaged WAL with an empty one. The damaged frame could
// have held a record of any replica, so all of them start empty.
func (s *Store) quarantineWAL(cause error) error {
	damagedPath := s.config.getPath(damagedWALDirectoryName)
	s.config.Logger.Error("the WAL is damaged: every replica restarts empty and recovers from its peers; "+
		"the damaged copy is kept until all have recovered", "error", cause, "damaged_copy", damagedPath)
	if err := s.config.FS.RemoveAll(damagedPath); err != nil {
		return err
	}
	if err := s.config.FS.Rename(s.config.getPath(walDirectoryName), damagedPath); err != nil {
		return err
	}
	return s.createDirectories()
}

// DeleteDamagedWAL unlinks the WAL that this or an earlier process failed to replay, if
// any. Until every replica has recovered, it may hold the only copy of some entries.
func (s *Store) DeleteDamagedWAL() {
	if !s.hasDeletedDamagedWAL {
		s.hasDeletedDamagedWAL = true
		s.runCleanup(func() error { return s.config.FS.RemoveAll(s.config.getPath(damagedWALDirectoryName)) })
	}
}

// buildStartRecords flags all stored replicas unless the marker proves history.
func (s *Store) buildStartRecords(history *wal.History) ([]byte, error) {
	cause := s.marker.verify(s.identity, history)
	if !errors.Is(cause, errUnproven) {
		return nil, cause
	}
	if err := s.startLineage(); err != nil {
		return nil, err
	}
	kind := recordShutdown
	if _, err := verifyMarkerFile(s.config.FS, s.config.getPath(shutdownFileName), history); errors.Is(err, errUnproven) {
		kind = recordUnproven
	} else if err != nil {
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
	var records codec.Gather
	appendRecord(&records, &record{kind: kind})
	return records.Tail, nil
}
