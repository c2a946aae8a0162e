package storage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/google/btree"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/volume"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

const (
	// maxRunningCheckpoints bounds the captured snapshots, and syncQueueCount those
	// that sync at the same time.
	maxRunningCheckpoints = 32
	syncQueueCount        = 4

	btreeDegree = 16
)

// pin is a replicalog.KindBase, from which on the WAL must keep a replica's records.
type pin struct {
	position wal.Position
	// appendedBytes is the checkpointer's clock when the record was appended.
	appendedBytes int64
	// intervalNumber is the maintenance interval in which it was appended, or 0 after a replay.
	intervalNumber int64
}

// checkpointState is the checkpointer's part of a Replica. The fields pin and dueAt
// are B-tree keys, so they change only while the replica is outside that tree.
type checkpointState struct {
	pin             pin
	dueAt           int64
	uncapturedBytes int64 // replay bytes since the last capture
	stateBytes      int64 // machine state in the last checkpoint of this process
	recordBytes     int64 // both records of that checkpoint
	isPinned        bool
	isRunning       bool
	isRequested     bool // during the running checkpoint, which was captured too early
	isSole          bool // the last replayed or captured checkpoint has one member
}

// checkpointer moves the replicas' pins forward, which keeps the WAL within its budget.
//
// A checkpoint has four steps:
//
//  1. Capture the state, and append its hard state and unapplied entries as a replicalog.KindBase.
//  2. Sync the snapshot's files in the background.
//  3. Append the replicalog.KindCheckpoint.
//  4. When that is durable, move the pin to the replicalog.KindBase and unlink obsolete files.
type checkpointer struct {
	store      *Store
	trigger    *sched.Trigger
	syncQueues [syncQueueCount]sched.Queue

	// appendedBytes is the clock by which checkpoints become due. It omits the
	// records of checkpoints, so that these cannot cause each other without end.
	appendedBytes int64
	// scaledBudgetBytes replaces Config.WALBudgetBytes if it is larger.
	scaledBudgetBytes int64

	byPin     *btree.BTreeG[*Replica] // all pinned replicas
	byDueTime *btree.BTreeG[*Replica] // those without a running or deferred checkpoint
	// deferred holds the replicas whose last checkpoint found no space for their files or entries.
	deferred []*Replica

	uncapturedBytes int64 // the sum over the pinned replicas
	stateBytes      int64 // the sum over the pinned replicas
	recordBytes     int64 // the sum over the pinned replicas
	runningCount    int
	runningBytes    int64 // the sum of their capturedBytes
	startedCount    int64
	completedCount  int64

	stall              volume.StallTimer
	intervalNumber     int64
	intervalStartBytes int64
	lightIntervalCount int
	idleIntervalCount  int
}

func newCheckpointer(store *Store) *checkpointer {
	c := &checkpointer{
		store: store,
		byPin: btree.NewG(btreeDegree, func(left, right *Replica) bool {
			return left.checkpoint.pin.position < right.checkpoint.pin.position
		}),
		byDueTime: btree.NewG(btreeDegree, func(left, right *Replica) bool {
			return cmp.Or(cmp.Compare(left.checkpoint.dueAt, right.checkpoint.dueAt), cmp.Compare(left.id, right.id)) < 0
		}),
	}
	c.trigger = sched.NewTrigger(store.config.Loop, c.startDueCheckpoints)
	for index := range c.syncQueues {
		c.syncQueues[index] = store.config.Scheduler.NewQueue("storage-checkpoint")
	}
	return c
}

func (c *checkpointer) close() {
	for _, queue := range c.syncQueues {
		queue.Close()
	}
}

func (c *checkpointer) startClock(appendedBytes int64) {
	c.appendedBytes, c.intervalStartBytes = appendedBytes, appendedBytes
}

func (c *checkpointer) recordAppend(replica *Replica, byteCount int64, entries []raft.Entry) {
	c.appendedBytes += byteCount
	c.addUncapturedBytes(replica, countReplayBytes(entries))
	if c.exceedsReplicaShare(replica) {
		c.requestCheckpoint(replica)
	}
	c.scheduleIfDue()
}

func (c *checkpointer) exceedsReplicaShare(replica *Replica) bool {
	return float64(replica.checkpoint.uncapturedBytes) > maxReplicaFraction*float64(c.store.config.WALBudgetBytes)
}

// setPin also sets the next due time. That is random within the second half of the
// budget, so that replicas which were created together do not sync together.
func (c *checkpointer) setPin(replica *Replica, newPin pin) {
	state := &replica.checkpoint
	if state.isPinned {
		c.byPin.Delete(replica)
	} else {
		c.growBudget()
	}
	state.pin, state.isPinned = newPin, true
	c.byPin.ReplaceOrInsert(replica)
	budgetBytes := c.getBudgetBytes()
	c.setDueTime(replica, newPin.appendedBytes+budgetBytes-c.store.config.Random.Int64N(budgetBytes/2+1))
}

func (c *checkpointer) setDueTime(replica *Replica, dueAt int64) {
	c.byDueTime.Delete(replica)
	replica.checkpoint.dueAt = dueAt
	c.byDueTime.ReplaceOrInsert(replica)
}

func (c *checkpointer) releasePin(replica *Replica) {
	if replica.checkpoint.isPinned {
		replica.checkpoint.isPinned = false
		c.byPin.Delete(replica)
		c.byDueTime.Delete(replica)
		c.cancelDeferral(replica)
		c.addUncapturedBytes(replica, -replica.checkpoint.uncapturedBytes)
		c.setCheckpointSize(replica, 0, 0)
		c.store.log.Release(c.getReplayStart())
	}
}

func (c *checkpointer) getReplayStart() wal.Position {
	if oldest, exists := c.byPin.Min(); exists {
		return oldest.checkpoint.pin.position
	}
	return c.store.log.GetEnd()
}

func (c *checkpointer) requestCheckpoint(replica *Replica) {
	switch state := &replica.checkpoint; {
	case state.isRunning:
		state.isRequested = true
	case state.isPinned:
		c.cancelDeferral(replica)
		c.setDueTime(replica, min(state.dueAt, c.appendedBytes))
		c.scheduleIfDue()
	}
}

func (c *checkpointer) scheduleIfDue() {
	if c.findDueReplica() != nil || c.needsEarlyCheckpoints() {
		c.trigger.Schedule()
	}
}

// findDueReplica returns the replica whose checkpoint should start now, or nil.
func (c *checkpointer) findDueReplica() *Replica {
	next, exists := c.byDueTime.Min()
	if !exists || next.checkpoint.dueAt > c.appendedBytes || !c.canStartCheckpoint() {
		return nil
	}
	return next
}

func (c *checkpointer) startDueCheckpoints() {
	for replica := c.findDueReplica(); replica != nil; replica = c.findDueReplica() {
		c.startCheckpoint(replica)
	}
	if c.needsEarlyCheckpoints() {
		c.requestEarlyCheckpoints()
	}
	c.store.log.Flush()
}

// checkpointRun is one checkpoint between its first and last step.
type checkpointRun struct {
	replica    *Replica
	base       pin
	baseBytes  int64
	checkpoint raft.Checkpoint
	snapshot   statemachine.Snapshot
	// capturedBytes is the replay bytes between the replica's previous capture and this one.
	capturedBytes int64
}

func (c *checkpointer) startCheckpoint(replica *Replica) {
	c.byDueTime.Delete(replica)
	if !c.reserveSpaceForEntries(replica) {
		c.deferred = append(c.deferred, replica)
		return
	}
	replica.checkpoint.isRunning = true
	c.runningCount++
	c.startedCount++

	state, snapshot := replica.owner.CaptureCheckpoint()
	capturedBytes := replica.checkpoint.uncapturedBytes
	c.runningBytes += capturedBytes
	c.addUncapturedBytes(replica, -capturedBytes)
	replica.checkpoint.isRequested, replica.checkpoint.isSole = false, hasOneMember(&state.Checkpoint)
	if state.Checkpoint.Position.Index == 0 {
		snapshot = durableSnapshot(nil)
	}
	run := &checkpointRun{
		replica: replica, base: c.appendBase(replica, &state), checkpoint: state.Checkpoint, snapshot: snapshot, capturedBytes: capturedBytes,
	}
	run.baseBytes = int64(c.store.log.GetEnd() - run.base.position)
	c.syncQueues[c.startedCount%syncQueueCount].Post(func() {
		machineState, err := snapshot.State(), snapshot.Sync()
		if err == nil {
			replica.updateCheckpointCopy(&run.checkpoint, machineState)
		}
		c.store.postToLoop(func() { c.appendCheckpoint(run, machineState, err) })
	})
}

// reserveSpaceForEntries reports whether the replica's checkpoint may start. That of a replica that is not open
// copies all its entries, and a commit that exceeds the free space would block those of all other replicas.
func (c *checkpointer) reserveSpaceForEntries(replica *Replica) bool {
	dormant, isDormant := replica.owner.(*dormantOwner)
	usage := c.store.GetUsage()
	if !isDormant || len(dormant.stored.State.Entries) == 0 || usage.TotalBytes == 0 {
		return true
	}
	entryBytes := countReplayBytes(dormant.stored.State.Entries)
	if c.store.GetQueuedBytes()+entryBytes > max(usage.AvailableBytes/2, c.store.config.WALFileBytes/reserveDivisor) {
		return false
	}
	c.store.RecordGrowth(entryBytes)
	return true
}

func (c *checkpointer) appendBase(replica *Replica, state *raft.State) pin {
	base := pin{position: c.store.log.GetEnd(), appendedBytes: c.appendedBytes, intervalNumber: c.intervalNumber}
	replicalog.AppendRecord(c.store.log.GetBuffer(), replicalog.NewBaseRecord(replica.id, state))
	return base
}

func (c *checkpointer) appendCheckpoint(run *checkpointRun, machineState []byte, syncErr error) {
	switch log := c.store.log; {
	case run.replica.isDeleted:
		// Nothing depends on these files any more, so syncErr is irrelevant.
		c.finishCheckpoint(run)
	case vfs.IsNoSpace(syncErr):
		c.deferCheckpoint(run)
	case syncErr != nil:
		c.store.Fail(fmt.Errorf("sync files of replica %d at index %d: %w", run.replica.id, run.checkpoint.Position.Index, syncErr))
	default:
		start := log.GetEnd()
		replicalog.AppendRecord(log.GetBuffer(), replicalog.NewCheckpointRecord(run.replica.id, &run.checkpoint, machineState))
		c.setCheckpointSize(run.replica, int64(len(machineState)), run.baseBytes+int64(log.GetEnd()-start))
		c.store.commits.waiters.PushBack(commitWaiter{end: log.GetEnd(), done: func() { c.finishCheckpoint(run) }})
		log.Flush()
	}
}

// deferCheckpoint abandons run, as a crash would, but unlinks the obsolete files
// anyway: retention could otherwise never free a disk without space. Their deletion is
// committed, so a replica that restarts from its earlier checkpoint applies it again
// before it serves a read.
func (c *checkpointer) deferCheckpoint(run *checkpointRun) {
	defer c.scheduleIfDue()
	c.endRun(run)
	c.store.ReportNoSpace()
	c.store.runCleanup(run.snapshot.DeleteObsoleteFiles)
	c.deferred = append(c.deferred, run.replica)
	if run.replica.checkpoint.isRequested {
		c.requestCheckpoint(run.replica)
	}
}

func (c *checkpointer) cancelDeferral(replica *Replica) {
	c.deferred = slices.DeleteFunc(c.deferred, func(other *Replica) bool { return other == replica })
}

// resumeDeferred waits until no write has failed for a while, because each attempt takes WAL space.
func (c *checkpointer) resumeDeferred() {
	for len(c.deferred) > 0 && !c.store.HasRecentNoSpace() {
		c.requestCheckpoint(c.deferred[0])
	}
}

func (c *checkpointer) endRun(run *checkpointRun) {
	run.replica.checkpoint.isRunning = false
	c.stall.Reset()
	c.runningCount--
	c.runningBytes -= run.capturedBytes
}

func (c *checkpointer) finishCheckpoint(run *checkpointRun) {
	defer c.scheduleIfDue()
	c.endRun(run)
	replica := run.replica
	if replica.isDeleted {
		replica.removeDirectory()
		return
	}
	c.completedCount++
	c.setPin(replica, run.base)
	c.store.log.Release(c.getReplayStart())
	c.store.runCleanup(run.snapshot.DeleteObsoleteFiles)
	c.releaseSupersededCheckpoints()
	if replica.checkpoint.isRequested {
		c.requestCheckpoint(replica)
	}
}
