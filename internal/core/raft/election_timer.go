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
	// preVoteCount and electionCount are the attempts so far, for backoff.
	preVoteCount, electionCount int
}

// SuspectLeader makes a follower forget its leader, and so grant pre-votes. The
// voters start theirs one after another, in configuration order.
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
	}
	g.election.deadline = deadline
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

// awaitElectionResult leaves time for the election of the current term to finish.
func (g *Group) awaitElectionResult(now time.Time) {
	g.scheduleElection(now.Add(g.addJitter(g.config.Limits.Election.getDelay(g.election.electionCount))))
	g.election.electionCount++
}

// getStagger returns one ElectionStagger for each voter before this one, other than skippedID.
func (g *Group) getStagger(skippedID identity.ReplicaID) time.Duration {
	var stagger time.Duration
	for _, voter := range g.getConfiguration().Voters {
		if voter.ReplicaID == g.config.Self.ReplicaID {
			break
		}
		if voter.ReplicaID != skippedID {
			stagger += g.config.Limits.ElectionStagger
		}
	}
	return stagger
}

// addJitter returns a random duration in [delay, 2*delay].
func (g *Group) addJitter(delay time.Duration) time.Duration {
	return delay + time.Duration(g.config.Random.Int64N(int64(delay)+1))
}
