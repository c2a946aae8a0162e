package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// electionTimer decides when the next pre-vote starts. It is zero while a leader is known.
type electionTimer struct {
	// Invariant: deadline is set if and only if the replica is a voter that knows no
	// leader. Nothing else would wake a group that has lost its leader.
	deadline time.Time
	// earliestDeadline enforces Limits.CandidacyDelay.
	earliestDeadline time.Time
	// preVoteCount and electionCount are the attempts so far, for backoff.
	preVoteCount, electionCount int
}

// SuspectLeader makes a follower forget its leader, and so grant pre-votes. The
// voters start theirs one after another, in the order of getTurn.
func (g *Group) SuspectLeader(now time.Time) {
	if g.GetRole() != RoleFollower {
		return
	}
	suspectID := g.leader.ReplicaID
	g.leader = identity.Member{}
	g.expediteElection(suspectID, now)
}

// scheduleElection sets the deadline, if the replica is a voter.
func (g *Group) scheduleElection(deadline time.Time) {
	if !g.CanCampaign() {
		deadline = time.Time{}
	} else if deadline.Before(g.election.earliestDeadline) {
		deadline = g.election.earliestDeadline
	}
	g.election.deadline = deadline
}

// delayCandidacy leaves the next election to the other voters.
func (g *Group) delayCandidacy(now time.Time) {
	const electionRoundTripCount = 5 // the wait of awaitOtherCandidates, a pre-vote and a vote
	g.election.earliestDeadline = now.Add(g.config.Limits.CandidacyDelay + electionRoundTripCount*g.GetQuorumRoundTripTime())
}

// scheduleFirstElection leaves time for an existing leader, or the preferred one, to make contact.
func (g *Group) scheduleFirstElection(now time.Time) {
	if configuration := g.getConfiguration(); len(configuration.Voters) == 1 && !configuration.IsJoint() {
		g.scheduleElection(now)
	} else {
		g.scheduleElection(now.Add(g.config.Limits.StartupDelay + g.getStagger(0)))
	}
}

// expediteElection resets the pre-vote backoff and advances the deadline to this voter's turn.
func (g *Group) expediteElection(skippedID identity.ReplicaID, now time.Time) {
	g.election.preVoteCount = 0
	g.scheduleElection(sched.GetEarlier(g.election.deadline, now.Add(g.getStagger(skippedID))))
	g.Tick(now)
}

// awaitOtherCandidates leaves time for the winner of an election, or an earlier voter, to make contact.
func (g *Group) awaitOtherCandidates(now time.Time) {
	roundTripTime := g.GetQuorumRoundTripTime()
	stagger := time.Duration(g.config.countEarlierVoters(g.getConfiguration().Voters, 0)) * roundTripTime
	g.scheduleElection(now.Add(g.config.addJitter(g.config.Limits.Retry.Initial+roundTripTime) + stagger))
}

// awaitElectionResult leaves time for the election of the current term to finish. candidateRoundTripTime
// is the round trip to the candidate, whose quorum is at most that much further away than this replica's.
func (g *Group) awaitElectionResult(candidateRoundTripTime time.Duration, now time.Time) {
	transitTime := 2 * (candidateRoundTripTime + g.GetQuorumRoundTripTime())
	g.scheduleElection(now.Add(transitTime + g.config.addJitter(g.config.Limits.Election.getDelay(g.election.electionCount))))
	g.election.electionCount++
}

// getStagger returns one ElectionStagger and one round trip for each voter whose turn is earlier.
func (g *Group) getStagger(skippedID identity.ReplicaID) time.Duration {
	return time.Duration(g.config.getTurn(g.getConfiguration().Voters, skippedID)) * (g.config.Limits.ElectionStagger + g.GetQuorumRoundTripTime())
}

// getTurn returns the index of this voter among those other than skippedID. After the loss of that voter, the order is
// rotated by Config.SuccessionOffset.
func (c *Config) getTurn(voters []identity.Member, skippedID identity.ReplicaID) int {
	index := c.countEarlierVoters(voters, skippedID)
	if index >= len(voters)-1 || findMember(voters, skippedID) < 0 { // this replica or the lost one is no voter
		return index
	}
	return (index + c.SuccessionOffset) % (len(voters) - 1)
}

func (c *Config) countEarlierVoters(voters []identity.Member, skippedID identity.ReplicaID) (count int) {
	for _, voter := range voters {
		if voter.ReplicaID == c.Self.ReplicaID {
			break
		}
		if voter.ReplicaID != skippedID {
			count++
		}
	}
	return count
}

// addJitter returns a random duration in [delay, 2*delay].
func (c *Config) addJitter(delay time.Duration) time.Duration {
	return delay + time.Duration(c.Random.Int64N(int64(delay)+1))
}
