package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// groupSaveDelay applies to changes of groups that create or delete none of the node's replicas. Otherwise
// every move would cost every node two syncs. That matters only from minDelayedNodeCount or minDelayedGroupCount.
const (
	groupSaveDelay       = 5 * time.Second
	minDelayedNodeCount  = 32
	minDelayedGroupCount = 1000
)

// reconciler stores the view and passes the node's assignments to the host.
//
// Invariant: a replica is created or deleted only by a durable view. Otherwise a
// restart could ignore a replica that has voted, or re-create a deleted one.
type reconciler struct {
	agent          *Agent
	reconciliation *sched.Trigger
	save           *sched.Trigger

	durableView *metadata.View // nil until one is loaded or saved
	// durableAssignments has the replicas of durableView. It follows later views while those are the same.
	durableAssignments assignmentSet
	isSaving           bool
	isSaveUrgent       bool                   // more than rows of groups has changed since the last save
	voterAddresses     storage.VoterAddresses // the last that this process has stored
	// isRecoveringView is set while the view may be as old as the checkpoint of the local
	// controller replica. It is then neither stored nor used: it could revive a deleted replica.
	isRecoveringView bool

	// What the host has, and the version of the view from which it came.
	assignments     []*replica.Assignment // sorted by GroupID
	peerIDs         []identity.NodeID     // the sorted members of those groups
	assignedVersion uint64
}

func newReconciler(a *Agent) *reconciler {
	r := &reconciler{agent: a}
	r.reconciliation, r.save = a.newTrigger(r.reconcile), a.newTrigger(r.saveView)
	return r
}

// startViewRecovery opens the stored controller replica, if any, of a node that has lost
// its view. No peer may have one, so the group must be able to elect a leader without.
func (r *reconciler) startViewRecovery() {
	a := r.agent
	replicaID := a.config.Store.FindDormantReplica(func(id identity.ReplicaID, machineState []byte) bool {
		view, err := metadata.DecodeView(machineState)
		if err != nil || view.ClusterID != a.enrollment.clusterID {
			return false
		}
		// The checkpoint must assign the replica to this NodeID. A view from before the replica was
		// issued would delete it, and the WAL may still hold a replica of a discarded provisional NodeID.
		group, _ := view.GetGroup(identity.ControllerGroupID)
		member, isMember := group.FindMember(a.GetNodeID())
		return isMember && member.ReplicaID == id
	})
	r.isRecoveringView = replicaID != 0 || a.config.Store.GetIdentity().DeletionView.Version != 0
	if replicaID != 0 {
		assignment := &replica.Assignment{GroupID: identity.ControllerGroupID, ReplicaID: replicaID, Kind: statemachine.KindMetadata}
		a.config.Host.Reconcile(a.GetNodeID(), []*replica.Assignment{assignment}, func(identity.ReplicaID) bool { return false })
	}
}

// finishViewRecovery is called when the view is as new as that of a source, or of the controller leader.
// A source may be older than the lost view, and would then re-create a deleted voter, empty.
func (r *reconciler) finishViewRecovery() {
	view := r.agent.GetView()
	if !r.isRecoveringView || view == nil {
		return
	}
	deletion := r.agent.config.Store.GetIdentity().DeletionView
	if view.Version >= deletion.Version || view.History.RecoveryCount > deletion.History.RecoveryCount {
		r.isRecoveringView = false
		r.handleViewChange(nil)
	}
}

func (r *reconciler) handleViewChange(delta *metadata.Delta) {
	if r.isRecoveringView || r.keepsCopiedView() {
		return
	}
	if delta == nil || delta.CountRows() > len(delta.Groups) {
		r.isSaveUrgent = true
	}
	r.scheduleSave()
	if delta == nil || !r.agent.IsReady() || r.isAffectedBy(delta) {
		r.reconciliation.Schedule()
	} else if set := &r.durableAssignments; set.view != nil && set.view.Version+1 == delta.Version && set.view.Version >= r.assignedVersion {
		set.view = r.agent.GetView()
	}
}

func (r *reconciler) scheduleSave() {
	if view := r.agent.GetView(); r.isSaveUrgent || view.CountNodes() < minDelayedNodeCount && view.CountGroups() < minDelayedGroupCount {
		r.save.Schedule()
	} else {
		r.save.ScheduleAfter(groupSaveDelay)
	}
}

// keepsCopiedView holds until a fork has decided, from the replicas of all copies, which of them to keep.
func (r *reconciler) keepsCopiedView() bool {
	return r.durableView != nil && r.agent.GetView().IsForking()
}

func (r *reconciler) isAffectedBy(delta *metadata.Delta) bool {
	return slices.ContainsFunc(delta.DeletedGroups, r.isAssigned) ||
		slices.ContainsFunc(delta.Groups, func(group metadata.Group) bool {
			_, isMember := group.FindMember(r.agent.GetNodeID())
			return isMember || r.isAssigned(group.ID)
		})
}

func (r *reconciler) isAssigned(groupID identity.GroupID) bool {
	_, isFound := findAssignment(r.assignments, groupID)
	return isFound
}

func (r *reconciler) reconcile() {
	view := r.agent.GetView()
	if nodeID := r.agent.GetNodeID(); r.durableView != nil && r.durableView.History == view.History && r.durableAssignments.restartsLike(view, nodeID) {
		r.durableAssignments = r.durableAssignments.advance(view, nodeID)
		r.assignReplicas(r.durableAssignments)
	} else {
		r.saveView()
	}
}

func (r *reconciler) saveView() {
	a, view := r.agent, r.agent.GetView()
	if r.isSaving || view == r.durableView || r.keepsCopiedView() {
		return
	}
	r.isSaving, r.isSaveUrgent = true, false
	r.recordAddresses(view)
	if r.durableAssignments.hasRetiredReplica(view) {
		a.config.Store.UpdateIdentity(func(stored *storage.Identity) { stored.DeletionView = view.GetPosition() }, func() {})
	}
	previous := r.durableAssignments
	a.viewStorage.saveView(func() {
		r.isSaving, r.durableAssignments = false, previous // which may have passed view
		r.adoptDurableView(view)
		if a.GetView() != view && !r.isRecoveringView && !r.keepsCopiedView() {
			r.scheduleSave()
			r.reconciliation.Schedule()
		}
	})
}

func (r *reconciler) adoptDurableView(view *metadata.View) {
	r.durableView, r.durableAssignments = view, r.durableAssignments.advance(view, r.agent.GetNodeID())
	r.assignReplicas(r.durableAssignments)
	r.agent.config.Store.DeleteRetiredMarkers(view.IsNodeRetired)
}

func (r *reconciler) assignReplicas(set assignmentSet) {
	a, view, assignments := r.agent, set.view, set.assignments
	if a.isStopped || view.Version < r.assignedVersion {
		return
	}
	r.assignments, r.peerIDs, r.assignedVersion = assignments, slices.Sorted(maps.Keys(set.sharedCounts)), view.Version
	a.config.Host.Reconcile(a.GetNodeID(), r.selectHostedReplicas(assignments), r.durableView.IsReplicaRetired)
	_, isMember := view.GetNode(a.GetNodeID())
	a.isReady.Store(isMember)
}

// selectHostedReplicas limits a node with a provisional NodeID to the controller group, which
// may need its vote to confirm that ID. If the ID is retired, any other replica would bring
// back a removed voter, empty, to a member that has missed the removal.
func (r *reconciler) selectHostedReplicas(assignments []*replica.Assignment) []*replica.Assignment {
	if !r.agent.enrollment.isProvisional {
		return assignments
	}
	return slices.DeleteFunc(slices.Clone(assignments), func(assignment *replica.Assignment) bool {
		return assignment.GroupID != identity.ControllerGroupID
	})
}
