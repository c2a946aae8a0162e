package raft

import "slices"

// IsSteady reports whether g only replicates commands, as of its last output. Until an input other than Propose,
// AcknowledgeWrite and a message for which IsRoutine holds, those inputs and TakeOutput then keep the role, the term, the
// configuration and the read quorum digest. Of the dependencies in Config they use only Peers, Limits and HasLazyFollowers, which they only read.
// So a host may run them for several steady groups at the same time.
func IsSteady(g *Group) bool {
	if g.leader.IsZero() || g.hardState.IsRecovering || g.withheldVote != nil || g.log.getLatestConfiguration().index > g.commitIndex || g.HasOpenMove() {
		return false
	}
	l := g.leadership
	return l == nil || g.IsServing() && l.transfer.target == nil && l.hasResponsiveQuorum()
}

// IsRoutine reports whether message keeps g steady: an append of commands from its leader, or a response in an established session.
func IsRoutine(g *Group, message *Message) bool {
	switch {
	case message.Term != g.hardState.Term:
		return false
	case message.Kind == MessageAppend:
		return g.leadership == nil && message.From == g.leader && !slices.ContainsFunc(message.Entries, func(entry Entry) bool { return entry.Kind != EntryCommand })
	case message.Kind == MessageAppendResponse:
		f := g.leadership.findFollower(message.From.ReplicaID)
		return f != nil && f.hasResponded && f.proof == proofComplete
	default:
		return false
	}
}

// AwaitsFollowers reports whether g, which is steady, is a leader on which AcknowledgeWrite has no effect before the next response.
func AwaitsFollowers(g *Group) bool {
	return g.leadership != nil && len(g.getConfiguration().Voters) > 1 && !isFollowerAhead(g)
}

// MayCommit reports whether the next output is likely to have committed entries.
func MayCommit(g *Group) bool {
	return g.commitIndex > g.appliedIndex || g.leadership != nil && (len(g.leadership.followers) == 0 || isFollowerAhead(g))
}

func isFollowerAhead(g *Group) bool {
	return slices.ContainsFunc(g.leadership.followers, func(f *follower) bool { return f.matchIndex > g.commitIndex })
}
