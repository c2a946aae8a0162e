package raft

import (
	"time"
)

// handlePreVote grants request if the replica knows no leader and could vote for the sender.
func (g *Group) handlePreVote(request *Message, now time.Time) {
	if f := g.leadership.findFollower(request.From.ReplicaID); f != nil {
		f.isMessageDue = true // the sender has forgotten this leader
	}
	if g.leadership == nil && !g.leader.IsZero() && g.hasLeaderStopped(request) {
		g.stepDown(now)
	}
	isGranted := g.leader.IsZero() && request.Term >= g.hardState.Term && request.Position.isAtLeast(g.log.getLastPosition())
	if isGranted {
		g.deferElection(request, now)
	}
	g.outbox = append(g.outbox, g.newResponse(MessagePreVoteResponse, request, !isGranted))
}

// deferElection lets the sender of preVote go first, because two simultaneous candidates
// would split the vote. Between equal logs, the lower ReplicaID keeps its pre-vote.
func (g *Group) deferElection(preVote *Message, now time.Time) {
	hasPrecedence := preVote.Position != g.log.getLastPosition() || preVote.From.ReplicaID < g.config.Self.ReplicaID
	if hasPrecedence && g.GetRole() == RolePreCandidate {
		g.candidacy.isDeferred = true
	}
	if deadline := now.Add(g.config.Limits.ElectionStagger); g.election.deadline.Before(deadline) {
		g.scheduleElection(deadline.Add(g.getStagger(preVote.From.ReplicaID)))
	}
}

// hasLeaderStopped reports whether the follower's leader sent preVote after its
// election, or its process is unreachable.
func (g *Group) hasLeaderStopped(preVote *Message) bool {
	return preVote.From.ReplicaID == g.leader.ReplicaID && preVote.Term >= g.hardState.Term ||
		g.config.Peers.GetBootID(g.leader.NodeID) != g.upstream.bootID
}

// handleVote needs no leader stickiness: the sender won a pre-vote or was chosen by the leader.
func (g *Group) handleVote(request *Message, now time.Time) {
	vote := Vote{ReplicaID: request.From.ReplicaID, BootID: request.FromBootID}
	canVote := g.hardState.Vote == vote || g.hardState.Vote == Vote{} && g.leader.IsZero()
	if request.Term < g.hardState.Term || !canVote || !request.Position.isAtLeast(g.log.getLastPosition()) {
		g.outbox = append(g.outbox, g.newResponse(MessageVoteResponse, request, true))
		return
	}
	if g.hardState.Vote != vote {
		g.hardState.Vote = vote
		g.writes.markHardStateChanged()
		g.candidacy = nil
		g.awaitElectionResult(g.config.getCappedRoundTripTime(request.From.NodeID), now)
	}
	g.withheldVote = new(g.newResponse(MessageVoteResponse, request, false))
	g.releaseVote()
}

// releaseVote sends the withheld vote if it is durable.
func (g *Group) releaseVote() {
	if g.withheldVote != nil && g.writes.isHardStateDurable() {
		g.withheldVote.IsRecovering = g.hardState.IsRecovering // the same write may have changed it
		g.outbox, g.withheldVote = append(g.outbox, *g.withheldVote), nil
	}
}
