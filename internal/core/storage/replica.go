package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
)

// Owner is the user of an open Replica. Its methods are called on the loop, never
// from within a method of the store, and never after Delete.
type Owner interface {
	// HandleDurable reports that the writes up to sequence are durable. It is called
	// at most once per group commit.
	HandleDurable(sequence uint64)
	// CaptureCheckpoint returns the state that results from all appended writes, with
	// its checkpoint at the index of the snapshot. It may call Append first. For an
	// empty replica the checkpoint is zero and the snapshot is not used.
	CaptureCheckpoint() (raft.State, statemachine.Snapshot)
}

// Stored is what a replica had on disk when the store was opened.
type Stored struct {
	State raft.State
	// MachineState belongs to State.Checkpoint.
	MachineState []byte
}

// emptyState is the state of a replica without usable records. Such a replica may
// have existed before and forgotten its votes.
var emptyState = raft.State{HardState: raft.HardState{IsRecovering: true}}

// Replica is the persistent state of one replica.
type Replica struct {
	store *Store
	id    identity.ReplicaID
	// owner is a *dormantOwner while the replica is stored but not open, and nil if
	// it has only a directory or is deleted.
	owner     Owner
	isOpen    bool
	isDeleted bool
	// isOrphaned means that the replica has a directory, but has lost its checkpoint with a damaged WAL.
	isOrphaned bool

	// unreportedSequence is nonzero only while commitTracker processes a sync.
	unreportedSequence uint64
	checkpoint         checkpointState
	checkpointCopy     checkpointCopy
	shortFileNames     []string
}

// OpenReplica opens a replica that is not open, and returns its state. An unknown or
// damaged replica is empty. It is recovering, as are all replicas of an unproven disk.
func (s *Store) OpenReplica(id identity.ReplicaID, owner Owner) (*Replica, Stored) {
	replica := s.findOrAddReplica(id)
	if replica.isOpen {
		panic(fmt.Sprintf("open replica %d: already open", id))
	}
	stored := Stored{State: emptyState}
	if dormant, isStored := replica.owner.(*dormantOwner); isStored {
		stored = dormant.stored
	}
	replica.owner, replica.isOpen = owner, true
	return replica, stored
}

// DeleteRetired deletes the replicas that are not open and that isRetired selects.
// Other replicas that are not open keep their state indefinitely.
func (s *Store) DeleteRetired(isRetired func(identity.ReplicaID) bool) {
	var retiredIDs []identity.ReplicaID
	for id, replica := range s.replicas {
		if !replica.isOpen && isRetired(id) {
			retiredIDs = append(retiredIDs, id)
		}
	}
	slices.Sort(retiredIDs)
	for _, id := range retiredIDs {
		s.replicas[id].Delete()
	}
}

func (s *Store) findOrAddReplica(id identity.ReplicaID) *Replica {
	if s.replicas[id] == nil {
		s.replicas[id] = &Replica{store: s, id: id}
	}
	return s.replicas[id]
}

// Directory returns the path for the files of the replica's state machine. Its parent
// exists durably. Whoever writes the first file creates the directory itself.
func (r *Replica) Directory() string {
	return filepath.Join(r.store.config.getPath(replicasDirectoryName), strconv.FormatUint(uint64(r.id), 10))
}

// Append encodes write for the next Flush, and retains only the data of its entries.
// If write has a checkpoint, machineState belongs to it and its files must be durable.
func (r *Replica) Append(write *raft.Write, machineState []byte) {
	if r.isDeleted {
		panic(fmt.Sprintf("append write %d to replica %d: replica is deleted", write.Sequence, r.id))
	}
	log, checkpoints := r.store.log, r.store.checkpoints
	r.isOrphaned = r.isOrphaned && write.Checkpoint == nil
	start := log.GetEnd()
	if !r.checkpoint.isPinned {
		checkpoints.setPin(r, checkpoints.appendBase(r, &emptyState))
	}
	replicalog.AppendRecord(log.GetBuffer(), &replicalog.Record{Kind: replicalog.KindWrite, ReplicaID: r.id, MachineState: replicalog.CopyBytes(machineState), Write: *write})
	r.store.commits.waiters.PushBack(commitWaiter{end: log.GetEnd(), replica: r, sequence: write.Sequence})
	sizeBytes := int64(log.GetEnd() - start)
	checkpoints.recordAppend(r, sizeBytes, write.Entries)
	r.store.RecordGrowth(sizeBytes)
}

// RequestCheckpoint causes a checkpoint that is captured after this call, and that
// ends with Snapshot.DeleteObsoleteFiles.
func (r *Replica) RequestCheckpoint() { r.store.checkpoints.requestCheckpoint(r) }

// DeleteObsoleteFiles repeats the last step of the stored checkpoint, which a crash may
// have prevented or undone. snapshot must have the state that OpenReplica returned.
func (r *Replica) DeleteObsoleteFiles(snapshot statemachine.Snapshot) {
	r.store.runCleanup(snapshot.DeleteObsoleteFiles)
}

// Delete releases the replica's WAL records and unlinks its directory in the
// background. The view that retires the replica must be durable, and nothing may
// write to the directory except tasks that FileQueue already holds.
func (r *Replica) Delete() {
	if r.isDeleted {
		return
	}
	r.isDeleted, r.owner = true, nil
	delete(r.store.replicas, r.id)
	r.store.checkpoints.releasePin(r)
	if !r.checkpoint.isRunning {
		r.removeDirectory()
	}
}

func (r *Replica) removeDirectory() {
	r.store.config.FileQueue.Post(func() {
		r.store.runCleanup(func() error {
			if err := r.deleteCheckpointCopy(); err != nil {
				return err
			}
			if r.isOrphaned {
				return r.keepOrphanedFiles()
			}
			return r.store.config.FS.RemoveAll(r.Directory())
		})
	})
}

// dormantOwner carries the state of a replica that is not open through checkpoints.
type dormantOwner struct{ stored Stored }

func (*dormantOwner) HandleDurable(uint64) {}

func (o *dormantOwner) CaptureCheckpoint() (raft.State, statemachine.Snapshot) {
	return o.stored.State, durableSnapshot(o.stored.MachineState)
}

// durableSnapshot is the machine state of a checkpoint whose files are already durable.
type durableSnapshot []byte

func (s durableSnapshot) State() []byte            { return s }
func (durableSnapshot) Files() []statemachine.File { return nil }
func (durableSnapshot) Sync() error                { return nil }
func (durableSnapshot) DeleteObsoleteFiles() error { return nil }

func newStored(state *replicalog.State) Stored {
	return Stored{State: state.State, MachineState: state.MachineState}
}
