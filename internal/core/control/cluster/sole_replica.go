package cluster

import (
	"cmp"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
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

// soleReplicas compares the replicas that are the only voters of their groups with the soft state.
type soleReplicas struct {
	*membership
	host        *replica.Host
	soft        *softState
	soleCommits soleCommits
}

func (s *soleReplicas) isSoleVoter(groupID identity.GroupID) bool {
	view := s.GetView()
	if view == nil || !view.HasSoleVoters() || groupID == identity.ControllerGroupID {
		return false
	}
	group, _ := view.GetGroup(groupID)
	return len(group.Voters) == 1 && group.Voters[0].NodeID == s.GetNodeID()
}

// updateCommit reports whether it has replaced soleCommits.latest.
func (s *soleReplicas) updateCommit() (hasChanged bool) {
	next := s.soleCommits
	if view := s.GetView(); view == nil {
		return false
	}
	for group := range s.GetView().SoleVoterGroupsOnNode(s.GetNodeID()) {
		if !s.isSoleVoter(group.ID) {
			continue
		}
		if status, _ := s.host.GetStatus(group.ID); status.IsServing && status.ApplySequence > next.applySequence {
			position := status.CommittedPosition
			next.latest, next.applySequence = soleCommit{GroupID: status.GroupID, Term: position.Term, Index: position.Index}, status.ApplySequence
		}
	}
	// Peers must keep the commit that an outdated disk lacks, for the next process.
	if next == s.soleCommits || s.hasOutdatedReplica() {
		return false
	}
	s.soleCommits = next
	return true
}

// isOutdated reports whether this node has the only voter of a group, on a disk that
// is known to precede a later state of the node.
func (s *soleReplicas) isOutdated(groupID identity.GroupID) bool {
	status, exists := s.host.GetStatus(groupID)
	if !s.isSoleVoter(groupID) || exists && !status.IsRecovering {
		return false
	}
	if hint := s.soft.leaders[groupID]; hint.NodeID == s.GetNodeID() && hint.Term > status.Term && s.isInCurrentGeneration(groupID, hint.Term) {
		return true
	}
	commit := s.soleCommits.inherited
	witnessed, _ := s.host.GetStatus(commit.GroupID)
	return s.isSoleVoter(commit.GroupID) && s.isInCurrentGeneration(commit.GroupID, commit.Term) && witnessed.LastPosition.Index < commit.Index
}

// isLogMissing reports whether this node has the only voter of a group, but no log for it, as after the
// restore of a backup that precedes the replica. An initial voter gets its log when it is opened.
func (s *soleReplicas) isLogMissing(groupID identity.GroupID) bool {
	if !s.isSoleVoter(groupID) {
		return false
	}
	status, exists := s.host.GetStatus(groupID)
	return exists && status.LastPosition.Index == 0
}

// isInCurrentGeneration is false once a disaster recovery has accepted the loss of what term has committed.
func (s *soleReplicas) isInCurrentGeneration(groupID identity.GroupID, term raft.Term) bool {
	group, _ := s.GetView().GetGroup(groupID)
	return term.GetGeneration() >= group.Origin.Generation
}

func (s *soleReplicas) hasOutdatedReplica() bool {
	for group := range s.GetView().SoleVoterGroupsOnNode(s.GetNodeID()) {
		if s.isOutdated(group.ID) {
			return true
		}
	}
	return false
}

// lacksSoleData reports whether another process of this node may have the only copy of committed records.
// A move of a sole replica to this node counts too, because it takes effect before the metadata records that.
func (s *soleReplicas) lacksSoleData() bool {
	view, nodeID := s.GetView(), s.GetNodeID()
	if !view.HasSoleVoters() {
		return false
	}
	for group := range view.SoleVoterGroupsOnNode(nodeID) {
		isSoleHost := s.isSoleVoter(group.ID) || group.Move.Add.NodeID == nodeID && !group.Move.Remove.IsZero()
		if status, _ := s.host.GetStatus(group.ID); isSoleHost && !group.IsCreating && status.LastPosition.Index == 0 {
			return true
		}
	}
	return s.hasOutdatedReplica()
}
