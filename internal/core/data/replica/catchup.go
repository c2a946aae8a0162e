package replica

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

type catchUpState struct {
	transfer *catchup.Transfer // nil unless a transfer runs
	// minIndex is the index that transfer must reach. It never rises although the
	// leader's log moves on: only an installation tells the leader about a miss.
	minIndex raft.Index
	// sources are those of the latest target: the leader, and the voters that could succeed it.
	sources []identity.Member
	// isStopping is set while a canceled transfer may still write to the directory.
	isStopping bool
	// onStopped runs once, when that transfer has stopped. It is nil unless isStopping is set.
	onStopped func()
}

// updateCatchUp starts or redirects the transfer if the leader sent a target, and
// cancels it if ordinary appends have made it unnecessary.
func (r *replica) updateCatchUp(target *raft.CatchUp) {
	state := &r.catchUp
	if target != nil {
		target.Sources = r.host.selectSources(target.Sources)
		state.sources = target.Sources
		r.retention.ObserveCommitIndex(target.MinIndex, r.group.GetTerm())
	}
	switch {
	case state.isStopping: // the leader repeats its target
	case target == nil:
		if r.appliedIndex >= state.minIndex {
			r.cancelCatchUp()
		}
	case state.transfer != nil:
		// A later leader may know a lower commit index, and need this replica to raise it.
		state.minIndex = min(state.minIndex, target.MinIndex)
		state.transfer.Update(raft.CatchUp{Sources: target.Sources, MinIndex: state.minIndex, IsUrgent: target.IsUrgent})
	default:
		state.minIndex = target.MinIndex
		r.retention.ObserveCatchUp()
		state.transfer = r.host.config.StartTransfer(catchup.Request{
			GroupID:      r.assignment.GroupID,
			Generation:   r.group.GetTerm().GetGeneration(),
			Directory:    r.storage.Directory(),
			Machine:      r.machine,
			Target:       *target,
			Done:         r.finishCatchUp,
			OnStagnation: r.requestThrottle,
			OnRate: func(bytesPerSecond, _ int64) {
				r.assignment.announceRate(r.host.config.Transport, state.sources, r.assignment.ReplicaID, bytesPerSecond)
			},
		})
	}
}

func (r *replica) finishCatchUp(checkpoint raft.Checkpoint, machineState []byte) {
	// Retention may have passed files of the replica, or files of an early round.
	r.catchUp.transfer, r.hasObsoleteFiles = nil, true
	if err := r.installCheckpoint(checkpoint, machineState, r.host.config.Loop.Now()); err != nil {
		r.host.config.Logger.Error("discarded a transferred checkpoint", "error", err)
	}
}

// installCheckpoint advances the replica to checkpoint, unless it has passed it.
func (r *replica) installCheckpoint(checkpoint raft.Checkpoint, machineState []byte, now time.Time) error {
	r.markReady()
	// Entries that are already committed belong to the machine's current state.
	r.handleOutput(now, nil)
	if !r.group.CanInstall(checkpoint) {
		return nil
	}
	if err := r.restoreMachine(checkpoint.Position.Index, machineState); err != nil {
		return err
	}
	r.group.Install(checkpoint, now)
	r.abandonRequests(errcode.ErrNotLeader)
	r.handleOutput(now, machineState)
	return nil
}

func (r *replica) cancelCatchUp() {
	state := &r.catchUp
	transfer := state.transfer
	if transfer == nil {
		return
	}
	state.transfer, state.isStopping = nil, true
	transfer.Cancel(func() {
		onStopped := state.onStopped
		// The transfer may have written a file that retention has passed since.
		*state, r.hasObsoleteFiles = catchUpState{}, true
		if onStopped != nil {
			onStopped()
		}
	})
}

// runAfterStop calls action once no canceled transfer writes to the directory.
// It replaces an action that still waits: a later generation or a deletion makes that obsolete.
func (s *catchUpState) runAfterStop(action func()) {
	if s.isStopping {
		s.onStopped = action
	} else {
		action()
	}
}

// GetLoadBytes implements catchup.Replicas.
func (h *Host) GetLoadBytes() int64 { return h.latency.GetLoadBytes(h.config.Loop.Now()) }

// CaptureSnapshot returns the state of a replica at its applied index.
func (h *Host) CaptureSnapshot(groupID identity.GroupID, replicaID identity.ReplicaID) (catchup.Capture, error) {
	r, err := h.getInitializedReplica(groupID, replicaID)
	if err != nil {
		return catchup.Capture{}, err
	}
	return catchup.Capture{
		Checkpoint: r.group.CaptureState().Checkpoint, Snapshot: r.machine.TakeSnapshot(), AppendBytesPerSecond: r.throttle.GetAppliedRate(),
	}, nil
}

// GetMachine returns the machine of a replica, for reading its files.
func (h *Host) GetMachine(groupID identity.GroupID, replicaID identity.ReplicaID) (statemachine.Machine, error) {
	r, err := h.getInitializedReplica(groupID, replicaID)
	if err != nil {
		return nil, err
	}
	return r.machine, nil
}

func (h *Host) getInitializedReplica(groupID identity.GroupID, replicaID identity.ReplicaID) (*replica, error) {
	r := h.replicas[groupID]
	if r == nil || r.assignment.ReplicaID != replicaID || r.appliedIndex == 0 {
		return nil, fmt.Errorf("node %d has no state for replica %d of group %d: %w",
			h.nodeID, replicaID, groupID, errcode.ErrUnavailable)
	}
	return r, nil
}
