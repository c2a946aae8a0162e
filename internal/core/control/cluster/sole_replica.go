package cluster

import (
	"cmp"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// No other replica can tell that the only voter of a group runs on an old disk. The soft state
// can, while any node that has received it keeps running: it has the voter's last term, and a soleCommit.

// soleCommit is the last commit among the groups whose only voter is on the announcing node. They
// share a WAL, so a disk that lacks any of their commits lacks this one.
type soleCommit struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	Term    raft.Term        `cbor:"2,keyasint"`
	Index   raft.Index       `cbor:"3,keyasint"`
	// Generation is that of the last presence with which the node has announced it.
	Generation uint64 `cbor:"4,keyasint,omitempty"`
}

// selectLaterCommit returns the one that was announced last, or else the first that is not zero.
func selectLaterCommit(first, second soleCommit) soleCommit {
	if second.Generation > first.Generation {
		return second
	}
	return cmp.Or(first, second)
}

// soleCommits tracks the groups of which this node has the only voter.
type soleCommits struct {
	// latest belongs in the node's presence. inherited is the last one that any peer has kept.
	latest, inherited soleCommit
	// applySequence is the replica.Status.ApplySequence of latest.
	applySequence uint64
}

func (a *Agent) isSoleVoter(groupID identity.GroupID) bool {
	view := a.GetView()
	if view == nil || !view.HasSoleVoters() || groupID == identity.ControllerGroupID {
		return false
	}
	group, _ := view.GetGroup(groupID)
	return len(group.Voters) == 1 && group.Voters[0].NodeID == a.GetNodeID()
}

// updateSoleCommit reports whether it has replaced soleCommits.latest.
func (a *Agent) updateSoleCommit() (hasChanged bool) {
	next := a.soleCommits
	for _, assignment := range a.reconciler.assignments {
		if !a.isSoleVoter(assignment.GroupID) {
			continue
		}
		if status, _ := a.config.Host.GetStatus(assignment.GroupID); status.IsServing && status.ApplySequence > next.applySequence {
			position := status.CommittedPosition
			next.latest, next.applySequence = soleCommit{GroupID: status.GroupID, Term: position.Term, Index: position.Index}, status.ApplySequence
		}
	}
	// Peers must keep the commit that an outdated disk lacks, for the next process.
	if next == a.soleCommits || a.hasOutdatedSoleReplica() {
		return false
	}
	a.soleCommits = next
	return true
}

// replaceObsoleteSoleCommit follows each view. A commit proves nothing once its group has other voters or is deleted.
func (a *Agent) replaceObsoleteSoleCommit() {
	if commits := &a.soleCommits; commits.applySequence != 0 && !a.isSoleVoter(commits.latest.GroupID) {
		commits.latest, commits.applySequence = soleCommit{}, 0
		a.announceSoleCommit()
	}
}

func (a *Agent) announceSoleCommit() {
	if a.updateSoleCommit() {
		a.announcePresence(a.soft.presences[a.GetNodeID()].Generation)
	}
}

// IsSoleReplicaOutdated reports whether this node has the only voter of a group, on a disk that
// is known to precede a later state of the node.
func (a *Agent) IsSoleReplicaOutdated(groupID identity.GroupID) bool {
	status, exists := a.config.Host.GetStatus(groupID)
	if !a.isSoleVoter(groupID) || exists && !status.IsRecovering {
		return false
	}
	if hint := a.soft.leaders[groupID]; hint.NodeID == a.GetNodeID() && hint.Term > status.Term && a.isInCurrentGeneration(groupID, hint.Term) {
		return true
	}
	commit := a.soleCommits.inherited
	witnessed, _ := a.config.Host.GetStatus(commit.GroupID)
	return a.isSoleVoter(commit.GroupID) && a.isInCurrentGeneration(commit.GroupID, commit.Term) && witnessed.LastPosition.Index < commit.Index
}

// isSoleLogMissing reports whether this node has the only voter of a group, but no log for it, as after the
// restore of a backup that precedes the replica. An initial voter gets its log when it is opened.
func (a *Agent) isSoleLogMissing(groupID identity.GroupID) bool {
	if !a.isSoleVoter(groupID) {
		return false
	}
	status, exists := a.config.Host.GetStatus(groupID)
	return exists && status.LastPosition.Index == 0
}

// isInCurrentGeneration is false once a disaster recovery has accepted the loss of what term has committed.
func (a *Agent) isInCurrentGeneration(groupID identity.GroupID, term raft.Term) bool {
	group, _ := a.GetView().GetGroup(groupID)
	return term.GetGeneration() >= group.Origin.Generation
}

func (a *Agent) hasOutdatedSoleReplica() bool {
	if !a.GetView().HasSoleVoters() {
		return false
	}
	for group := range a.GetView().GroupsOnNode(a.GetNodeID()) {
		if len(group.Voters) == 1 && a.IsSoleReplicaOutdated(group.ID) {
			return true
		}
	}
	return false
}

// lacksSoleData reports whether another process of this node may have the only copy of committed records.
// A move of a sole replica to this node counts too, because it takes effect before the metadata records that.
func (a *Agent) lacksSoleData() bool {
	view, nodeID := a.GetView(), a.GetNodeID()
	if !view.HasSoleVoters() {
		return false
	}
	for group := range view.GroupsOnNode(nodeID) {
		isSoleHost := a.isSoleVoter(group.ID) || len(group.Voters) == 1 && group.Move.Add.NodeID == nodeID && !group.Move.Remove.IsZero()
		if status, _ := a.config.Host.GetStatus(group.ID); isSoleHost && !group.IsCreating && status.LastPosition.Index == 0 {
			return true
		}
	}
	return a.hasOutdatedSoleReplica()
}
