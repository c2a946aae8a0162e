package replica

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/data/retention"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Assignment is what committed metadata says about one replica of this node.
type Assignment struct {
	GroupID   identity.GroupID
	ReplicaID identity.ReplicaID
	Kind      statemachine.Kind
	// Move is the group's open move, or zero.
	Move raft.Move
	// IsMoveOptional means that Move only improves the placement.
	IsMoveOptional bool
	// PreferredLeader receives the leadership whenever it is a healthy voter that stalls no more than the leader.
	PreferredLeader identity.NodeID
	// IsLeaderPinned makes it receive the leadership despite its stalls.
	IsLeaderPinned bool
	// Origin is the start of the group's generation.
	Origin raft.Origin
	// SkippedTermCount is that of the identity.History.
	SkippedTermCount uint32
	// InitialVoters is the configuration of a group that is being created or restarted. A
	// replica that is added later has none, and starts with a catch-up.
	InitialVoters []identity.Member
	// InitialState is the machine's state at InitialVoters; nil is an empty machine.
	InitialState []byte
	// InitialTerm is a lower bound for the term of the entry at InitialVoters.
	InitialTerm raft.Term
}

// getSuccessionOffset is a hash, because the IDs of the groups that one node leads often have a fixed stride.
func getSuccessionOffset(groupID identity.GroupID) int {
	return int(rand.NewPCG(uint64(groupID), 0).Uint64() >> 48)
}

func (h *Host) openReplica(assignment Assignment, now time.Time) *replica {
	r := &replica{
		host:       h,
		groupID:    assignment.GroupID,
		assignment: Assignment{GroupID: assignment.GroupID, ReplicaID: assignment.ReplicaID, Kind: assignment.Kind},
	}
	r.proposals.flow = *admission.NewFlow(r, getReservedBytes(assignment.Kind))
	h.replicas[assignment.GroupID] = r
	replicaStorage, stored := h.config.Store.OpenReplica(assignment.ReplicaID, r)
	r.storage = replicaStorage
	r.machine = h.config.NewMachine(assignment, replicaStorage.Directory())
	r.published.machine = r.machine
	r.published.prefetcher, _ = r.machine.(statemachine.Prefetcher)
	h.readTable.addState(assignment.GroupID, &r.published)
	r.tasks = h.newLeaderTasks(assignment, r.machine)
	var hasLazyFollowers func() bool
	if assignment.Kind == statemachine.KindPartition { // no client waits for its followers
		hasLazyFollowers = h.maintenance.isBusy
	}
	r.group = raft.NewGroup(raft.Config{
		GroupID: assignment.GroupID,
		Self:    identity.Member{ReplicaID: assignment.ReplicaID, NodeID: h.nodeID},
		BootID:  h.config.BootID,
		Peers:   h.config.Transport,
		Random:  h.config.Random,
		Limits:  h.limits,

		LineageID:                h.config.Store.GetIdentity().GetLineageID(),
		SuccessionOffset:         getSuccessionOffset(assignment.GroupID),
		HasLazyFollowers:         hasLazyFollowers,
		GetRoundTripTime:         h.getRoundTripTime,
		IsNodeDown:               h.config.IsNodeDown,
		IsConfigurationConfirmed: r.isConfigurationConfirmed,
	}, stored.State, now)
	r.space = spaceRules{levels: &h.disks, group: r.group, kind: assignment.Kind}
	r.retention = retention.NewObserver(r.machine, r.group.GetCommitIndex())
	h.tail.addEntries(r, stored.State.Entries, now)
	if stored.State.CommitIndex > stored.State.Checkpoint.Position.Index {
		r.queueReplay()
	} else {
		r.markReady()
	}

	if r.enterGeneration(assignment, now); h.isFrozen {
		r.freeze(now)
	}
	var err error
	switch checkpointIndex := stored.State.Checkpoint.Position.Index; {
	case checkpointIndex > 0:
		err = r.restoreMachine(checkpointIndex, stored.MachineState)
		r.storage.DeleteObsoleteFiles(r.machine.TakeSnapshot())
	case len(assignment.InitialVoters) > 0 && assignment.Origin.Log == raft.LogSummary{}:
		err = r.bootstrap(assignment, now)
	}
	if err != nil {
		r.close()
		h.config.OnFailure(err)
	}
	r.updateTotals()
	return r
}

// bootstrap gives an initial member the state at which its group starts.
func (r *replica) bootstrap(assignment Assignment, now time.Time) error {
	state := assignment.InitialState
	if state == nil {
		state = r.machine.TakeSnapshot().State()
	}
	checkpoint := assignment.Origin.NewInitialCheckpoint(assignment.InitialVoters)
	checkpoint.Position.Term = max(checkpoint.Position.Term, assignment.InitialTerm)
	if err := r.installCheckpoint(checkpoint, state, now); err != nil {
		return err
	}
	if assignment.PreferredLeader == r.host.nodeID {
		r.group.Campaign(now)
	}
	return nil
}

func (r *replica) restoreMachine(index raft.Index, state []byte) error {
	if err := r.machine.Restore(state); err != nil {
		return fmt.Errorf("restore group %d at index %d: %w", r.assignment.GroupID, index, err)
	}
	r.appliedIndex, r.sizeBytes, r.isSealed = index, r.machine.SizeBytes(), r.machine.IsSealed()
	r.published.publishAppliedIndex(index)
	r.published.notifyWatches()
	return nil
}

func (r *replica) updateAssignment(assignment Assignment, now time.Time) {
	r.assignment.IsLeaderPinned = assignment.IsLeaderPinned
	if assignment.Move == r.assignment.Move && assignment.PreferredLeader == r.assignment.PreferredLeader {
		return
	}
	r.assignment.Move, r.assignment.IsMoveOptional, r.assignment.PreferredLeader = assignment.Move, assignment.IsMoveOptional, assignment.PreferredLeader
	r.leadership.earliestYieldAt = time.Time{}
	r.group.SetMove(assignment.Move, now)
	r.markReady()
}

// TrustDisk calls raft.Group.TrustDisk on a replica, if the node has it.
func (h *Host) TrustDisk(groupID identity.GroupID, replicaID identity.ReplicaID) {
	if r := h.replicas[groupID]; r != nil && r.assignment.ReplicaID == replicaID {
		r.group.TrustDisk()
		r.markReady()
	}
}

// close ends everything that the replica owns in memory.
func (r *replica) close() {
	if r.isClosed {
		return
	}
	r.isClosed, r.isSteady = true, false
	delete(r.host.replicas, r.assignment.GroupID)
	r.host.timers.cancel(r)
	r.abandonRequests(errcode.ErrNotLeader)
	r.publishQuorum(0)
	r.host.readTable.removeState(r.assignment.GroupID)
	r.tasks.endLeadership()
	r.cancelCatchUp()
	r.setObservation(observation{})
	r.host.tail.logBytes += r.log.setSize(0)
	r.setTotals(totals{})
	r.machine.Close()
}

// delete closes the replica and then removes its stored state.
func (r *replica) delete() {
	r.close()
	r.catchUp.runAfterStop(r.storage.Delete)
	r.notifyObservers()
}
