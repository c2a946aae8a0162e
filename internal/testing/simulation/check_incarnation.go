package simulation

import (
	"reflect"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// checkIncarnation is the promise that no message from a peer's earlier membership changes its
// progress. It also covers earlier processes and sessions. checkConvergence bounds the catch-up.
const checkIncarnation = "incarnation"

// progress is the state of a replica that a stale message must not change.
type progress struct {
	Term                   raft.Term
	Role                   raft.Role
	Leader                 identity.Member
	IsRecovering           bool
	CommitIndex, LastIndex raft.Index
	Followers              []raft.FollowerStatus
}

func captureProgress(g *raft.Group) progress {
	return progress{g.GetTerm(), g.GetRole(), g.GetLeader(), g.IsRecovering(), g.GetCommitIndex(), g.GetLastIndex(), slices.Collect(g.Followers())}
}

// deliverMessage hands a message to the Host of p, on its loop.
func (s *simulation) deliverMessage(p *process, e *envelope) {
	message := &e.message
	status, _ := p.Host.GetStatus(message.GroupID)
	if r := s.selectRecord(p.machine, status.ReplicaID); r != nil && r.process == p {
		if reason, isStale := r.classifyMessage(message); isStale {
			s.addCount(reason)
			expected := captureProgress(r.group)
			p.Host.HandleMessages(message.From.NodeID, e.encoded)
			if actual := captureProgress(r.group); !reflect.DeepEqual(expected, actual) {
				reportViolation(checkIncarnation, "%s: a message of kind %d from %v changed replica %v of group %d: expected %+v, actual %+v",
					counterNames[reason], message.Kind, message.From, r.member, message.GroupID, expected, actual)
			}
			return
		}
	}
	p.Host.HandleMessages(message.From.NodeID, e.encoded)
}

// classifyMessage decides from the traffic that the simulation has seen whether message is stale for r.
func (r *replicaRecord) classifyMessage(message *raft.Message) (reason counter, isStale bool) {
	isVoteResponse := message.Kind == raft.MessageVoteResponse || message.Kind == raft.MessagePreVoteResponse
	switch {
	case message.To.ReplicaID != r.member.ReplicaID:
		return countStaleRecipient, true
	case r.process.bootID != 0 && message.ToBootID != r.process.bootID:
		return countStaleBoot, true
	case message.Kind != raft.MessageAppendResponse:
		// A vote is synced before it is sent, so it outlasts its process.
		bootID := r.process.Transport.GetBootID(message.From.NodeID)
		return countStaleSender, !isVoteResponse && bootID != 0 && message.FromBootID != bootID
	case !hasMember(r.group.GetConfiguration(), message.From.ReplicaID):
		return countStaleMember, true
	default:
		return countStaleSession, message.SessionID < r.sessionIDs[message.From.ReplicaID]
	}
}

func hasMember(configuration raft.Configuration, replicaID identity.ReplicaID) bool {
	return configuration.IsVoter(replicaID) ||
		slices.ContainsFunc(configuration.Learners, func(learner identity.Member) bool { return learner.ReplicaID == replicaID })
}

// checkReplicaIdentity requires that a ReplicaID belongs to one group and one node for good.
func (r *replicaRecord) checkReplicaIdentity(trace replica.Trace) {
	if trace.Self != r.member || trace.GroupID != r.history.groupID {
		reportViolation(checkIncarnation, "replica %v of group %d was reused as %v of group %d", r.member, r.history.groupID, trace.Self, trace.GroupID)
	}
}
