package raft

import "time"

// Step handles a message. It reports whether it dropped the message because that
// names an earlier incarnation or session. A malformed message is dropped too. Step
// retains nothing of message except the data of its entries.
func (g *Group) Step(message *Message, now time.Time) (isStale bool) {
	if !message.isWellFormed() {
		return false
	}
	if verdict := g.checkIdentity(message); verdict != identityCurrent {
		return verdict == identityStale
	}
	if message.Kind == MessagePreVote {
		// The sender's term may stem from an election that nobody won, so it deposes no
		// leader. The term of its last entry is one in which a leader was elected.
		g.observeTerm(message.Position.Term, now)
	} else {
		g.observeTerm(message.Term, now)
	}

	switch message.Kind {
	case MessageAppend, MessageCatchUp, MessageTimeoutNow:
		g.handleAppend(message, now)
	case MessageAppendResponse:
		g.leadership.handleAppendResponse(message, now)
	case MessagePreVote:
		g.handlePreVote(message, now)
	case MessageVote:
		g.handleVote(message, now)
	case MessagePreVoteResponse, MessageVoteResponse:
		g.handleVoteResponse(message, now)
	case MessageReadProbe, MessageReadProbeResponse: // they name no group
	}
	return false
}

type identityVerdict uint8

const (
	identityCurrent identityVerdict = iota
	// identityStale marks a message that names an earlier incarnation or session.
	identityStale
	// identitySurplus marks a vote for an election that has ended, which is routine.
	identitySurplus
)

// checkIdentity decides whether message is between the current incarnations of both
// replicas and belongs to their current session. It is the only such check, and it
// runs before any state changes, the term included.
func (g *Group) checkIdentity(message *Message) identityVerdict {
	if message.GroupID != g.config.GroupID || message.To.ReplicaID != g.config.Self.ReplicaID || message.ToBootID != g.config.BootID ||
		!g.isInGeneration(message.Term) {
		return identityStale
	}
	var isCurrent bool
	switch message.Kind {
	case MessageAppendResponse:
		f := g.leadership.findFollower(message.From.ReplicaID)
		isCurrent = f != nil && message.FromBootID == f.bootID && message.SessionID == f.sessionID
	case MessagePreVoteResponse, MessageVoteResponse:
		if g.candidacy == nil || message.SessionID != g.candidacy.sessionID {
			return identitySurplus
		}
		b := g.candidacy.findBallot(message.From.ReplicaID)
		isCurrent = b != nil && message.FromBootID == b.bootID
	default:
		// The local configuration may be outdated, so the sender of a request need not be in it.
		isSuperseded := message.Kind.isAppend() && message.Term == g.hardState.Term && message.SessionID < g.upstream.sessionID
		isCurrent = !isSuperseded && message.FromBootID == g.config.Peers.GetBootID(message.From.NodeID)
	}
	if !isCurrent {
		return identityStale
	}
	return identityCurrent
}
