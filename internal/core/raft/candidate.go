package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// candidacy is a pre-vote or an election that this replica runs.
type candidacy struct {
	// kind is MessagePreVote or MessageVote.
	kind      MessageKind
	sessionID identity.SessionID
	// ballots has one element per voter, this replica included.
	ballots []ballot
	// isDeferred keeps a pre-vote from starting an election until its next attempt.
	isDeferred bool
}

type ballot struct {
	voter identity.Member
	// bootID is the voter's process when the candidacy began. No later process may
	// answer, because it might have forgotten entries that make this log outdated.
	bootID    identity.BootID
	lineageID identity.LineageID
	state     ballotState
	proof     diskProof
}

type ballotState uint8

const (
	ballotPending ballotState = iota
	ballotGranted
	ballotRefused
)

// findBallot returns nil if replicaID is no voter.
func (c *candidacy) findBallot(replicaID identity.ReplicaID) *ballot {
	for index := range c.ballots {
		if c.ballots[index].voter.ReplicaID == replicaID {
			return &c.ballots[index]
		}
	}
	return nil
}

// Campaign starts a pre-vote at once if the replica is a voter, knows no leader
// and is not a candidate.
func (g *Group) Campaign(now time.Time) {
	if g.leader.IsZero() && g.CanCampaign() && g.GetRole() != RoleCandidate {
		g.startPreVote(now)
	}
}

func (g *Group) startPreVote(now time.Time) {
	// A repeated pre-vote keeps its session, so responses slower than the retry interval still count.
	if g.GetRole() != RolePreCandidate {
		g.candidacy = &candidacy{kind: MessagePreVote, sessionID: g.issueSessionID()}
	}
	g.candidacy.isDeferred = false
	g.scheduleElection(now.Add(g.config.addJitter(g.config.Limits.Retry.getDelay(g.election.preVoteCount))))
	g.election.preVoteCount++
	g.requestVotes(now)
}

func (g *Group) startElection(now time.Time) {
	g.enterTerm(g.hardState.Term + 1)
	g.hardState.Vote = Vote{ReplicaID: g.config.Self.ReplicaID, BootID: g.config.BootID}
	g.candidacy = &candidacy{kind: MessageVote, sessionID: g.issueSessionID()}
	g.awaitElectionResult(0, now)
	g.requestVotes(now)
}

// requestVotes opens a ballot for each voter and asks those that are reachable.
func (g *Group) requestVotes(now time.Time) {
	c, configuration := g.candidacy, g.getConfiguration()
	c.ballots = append(c.ballots[:0], ballot{voter: g.config.Self, state: ballotGranted, proof: g.getOwnProof()})
	for _, member := range configuration.ListMembers() {
		if member.ReplicaID == g.config.Self.ReplicaID || !configuration.IsVoter(member.ReplicaID) {
			continue
		}
		b := ballot{voter: member, bootID: g.config.Peers.GetBootID(member.NodeID), lineageID: g.config.Peers.GetLineageID(member.NodeID)}
		if b.bootID == 0 {
			b.state = ballotRefused
		} else {
			request := g.newMessage(c.kind, member, b.bootID, c.sessionID)
			request.Position = g.log.getLastPosition()
			g.outbox = append(g.outbox, request)
		}
		c.ballots = append(c.ballots, b)
	}
	g.countBallots(now)
}

func (g *Group) handleVoteResponse(response *Message, now time.Time) {
	if g.candidacy == nil {
		return // the term of response ended it
	}
	b := g.candidacy.findBallot(response.From.ReplicaID)
	switch {
	case !response.IsRejected:
		b.state, b.proof = ballotGranted, g.getSenderProof(response, b.lineageID)
	case b.state == ballotPending:
		b.state = ballotRefused
	}
	g.countBallots(now)
}

// abandonBallots stops waiting for the votes of nodeID.
func (g *Group) abandonBallots(nodeID identity.NodeID, now time.Time) {
	for index := range g.candidacy.ballots {
		if b := &g.candidacy.ballots[index]; b.voter.NodeID == nodeID && b.state == ballotPending {
			b.state = ballotRefused
		}
	}
	g.countBallots(now)
}

// countBallots ends the candidacy if its result is certain. A lost pre-vote
// continues, because the election timer repeats it.
func (g *Group) countBallots(now time.Time) {
	isWon := g.hasBallotQuorum(false) && g.isElectorateCurrent()
	switch {
	case g.candidacy.kind == MessagePreVote:
		if isWon && !g.candidacy.isDeferred {
			g.startElection(now)
		}
	case isWon && g.writes.isHardStateDurable():
		// The requests travel while the candidate syncs its own vote, which counts only now.
		g.becomeLeader()
	case !g.hasBallotQuorum(true):
		g.stepDown(now)
	}
}

func (g *Group) hasBallotQuorum(countsPending bool) bool {
	return hasQuorum(g.getConfiguration(), func(replicaID identity.ReplicaID) (bool, diskProof) {
		b := g.candidacy.findBallot(replicaID)
		return b.state == ballotGranted || countsPending && b.state == ballotPending, b.proof
	})
}
