package simulation

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// checkMembership is the promise that a change is fully committed or has no effect, that
// removed nodes never count toward a quorum, and that a refusal is retryable.
const checkMembership = "membership"

// checkConfigurationChange requires that next is a step of the move that the metadata has open.
func (s *simulation) checkConfigurationChange(h *history, next raft.Configuration) {
	group, exists := s.view.GetGroup(h.groupID)
	if !exists {
		return
	}
	move, previous, targetVoters := group.Move, h.configuration, listTargetVoters(group)
	expected := raft.Configuration{Voters: group.Voters, MoveVersion: move.Version}
	switch {
	case previous.IsJoint():
		s.addCount(countCompletedMove)
		expected.Voters, expected.MoveOutcome = targetVoters, raft.MoveCompleted
	case move.IsAborting && next.MoveOutcome == raft.MoveAborted:
		s.addCount(countAbortedMove)
		expected.MoveOutcome = raft.MoveAborted
	case !move.Add.IsZero() && len(previous.Learners) == 0:
		expected.Learners = []identity.Member{move.Add}
	default:
		expected.Voters, expected.OutgoingVoters = targetVoters, group.Voters
	}
	hasEnded := previous.MoveVersion == move.Version && previous.MoveOutcome != raft.MoveOpen
	if !group.IsMoving() || hasEnded || !next.Equal(expected) {
		reportViolation(checkMembership, "group %d with move %+v after %+v: expected %+v, actual %+v", h.groupID, move, previous, expected, next)
	}
}

// listTargetVoters returns the voters that group has if its open move completes.
func listTargetVoters(group metadata.Group) []identity.Member {
	return slices.DeleteFunc(slices.Collect(group.Members()), func(member identity.Member) bool { return member == group.Move.Remove })
}

// checkGroupRow requires that the metadata retires no replica that the group still has,
// and that the two agree whenever no move is open.
func (s *simulation) checkGroupRow(group metadata.Group) {
	h := s.histories[group.ID]
	if group.IsCreating {
		return
	}
	hasRetiredMember := slices.ContainsFunc(h.configuration.ListMembers(), func(member identity.Member) bool {
		return s.view.IsReplicaRetired(member.ReplicaID)
	})
	if hasRetiredMember || !group.IsMoving() && !slices.Equal(group.Voters, h.configuration.ListMembers()) {
		reportViolation(checkMembership, "the metadata has %+v, but the group has committed %+v", group, h.configuration)
	}
}

// checkGroupDeletion requires that a group can acknowledge nothing once it is retired.
func (s *simulation) checkGroupDeletion(group metadata.Group) {
	if group.IsCreating {
		s.addCount(countReplacedGroup)
	} else if !s.histories[group.ID].reference.IsSealed() {
		reportViolation(checkMembership, "group %d was retired before it committed its final entry", group.ID)
	}
}

func (s *simulation) checkNodeRetirement(nodeID identity.NodeID) {
	for group := range s.view.Groups() {
		if _, isMember := group.FindMember(nodeID); isMember {
			reportViolation(checkMembership, "node %d was retired while group %d lists it", nodeID, group.ID)
		}
	}
}

// checkRetirementNotice requires that a join never ends in the exit of an earlier incarnation,
// unless that is the same join and the controller leader that retired it had no report from it.
func (p *process) checkRetirementNotice() {
	nodeID, view := p.Agent.GetNodeID(), p.unjoinedView
	if view != nil && view.IsNodeRetired(nodeID) && view.FindRetiredJoin(p.Store.GetIdentity().JoinToken) != nodeID {
		reportViolation(checkMembership, "%s exits as node %d, which was retired before it began to join", p.machine.hostName, nodeID)
	}
}

type vote struct {
	term             raft.Term
	candidate, voter identity.ReplicaID
}

func (r *replicaRecord) recordVote(response *raft.Message) {
	key := vote{response.Term, response.To.ReplicaID, response.From.ReplicaID}
	r.history.votes[key] = max(r.history.votes[key], r.getVoteProof(response.IsRecovering, response.ShutdownPosition))
}

// checkElectionQuorum counts the votes that were really sent to a new leader. Each half of its
// configuration must have given a majority of votes that are not recovering, or all votes, or
// all but one with a majority that is not recovering or has a true shutdown record.
func (s *simulation) checkElectionQuorum(r *replicaRecord) {
	h, term, configuration := r.history, r.group.GetTerm(), r.group.GetConfiguration()
	h.votes[vote{term, r.member.ReplicaID, r.member.ReplicaID}] = r.getVoteProof(r.group.IsRecovering(), r.group.CaptureState().HardState.ShutdownPosition)
	for _, voters := range [][]identity.Member{configuration.Voters, configuration.OutgoingVoters} {
		var voteCounts [voteNotRecovering + 1]int // of those with at least that proof
		for _, voter := range voters {
			for included := range h.votes[vote{term, r.member.ReplicaID, voter.ReplicaID}] + 1 {
				voteCounts[included]++
			}
		}
		switch missingCount := len(voters) - voteCounts[voteWithoutProof]; {
		case missingCount == 0 || 2*voteCounts[voteNotRecovering] > len(voters):
		case missingCount == 1 && len(voters) >= minAllButOneVoterCount && 2*voteCounts[voteWithShutdownRecord] > len(voters):
			s.addCount(countAllButOneElection)
		default:
			reportViolation(checkMembership, "replica %v leads group %d in term %d with %d votes of %v: %d not recovering, %d with a true shutdown record",
				r.member, h.groupID, term, voteCounts[voteWithoutProof], voters,
				voteCounts[voteNotRecovering], voteCounts[voteWithShutdownRecord]-voteCounts[voteNotRecovering])
		}
	}
	if configuration.IsJoint() {
		s.addCount(countJointElection)
	}
	if r.group.IsRecovering() && h.getLastIndex() > 1 {
		s.addCount(countRecoveringElection)
	}
}

func checkRefusal(err error) {
	if !errcode.IsRetryable(err) {
		reportViolation(checkMembership, "a request failed with an error that is not retryable: %v", err)
	}
}
