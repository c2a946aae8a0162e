package raft

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// SetMove records the group's latest move, which the replica carries out whenever
// it leads. An earlier version is ignored, and an abort cannot be withdrawn.
func (r *localState) SetMove(move Move, _ time.Time) {
	if move.Version > r.move.Version || move.Version == r.move.Version && move.IsAborting {
		r.move = move
	}
}

// EndangersQuorum reports whether a move must wait that removes no voter that is down, and results in
// voterCount voters of which downCount are down. One more failure would stop that configuration,
// although the present one might survive it, and a joint configuration cannot be aborted.
func EndangersQuorum(voterCount, downCount int) bool {
	return downCount > 0 && 2*(voterCount-downCount-1) <= voterCount
}

// advanceMove appends the next configuration of the move, if the group is ready for it.
func (l *leadership) advanceMove() {
	// Consecutive configurations have intersecting quorums. These two conditions ensure
	// that no log can hold a competing successor that is still able to commit.
	latest := l.local.log.getLatestConfiguration()
	if !l.isServing() || latest.index > l.local.commitIndex || !latest.hasNextStep(l.local.move) {
		return
	}
	// This check precedes the plan, which allocates, because a catch-up can take minutes.
	if learner := l.findFollower(l.local.move.Add.ReplicaID); learner != nil && !learner.isVoter &&
		!l.local.move.IsAborting && (!learner.isHealthy() || !l.local.isNearTail(learner)) {
		return
	}
	// A leader that is being removed waits in the joint configuration for a transfer.
	if findMember(latest.Voters, l.local.config.Self.ReplicaID) < 0 {
		return
	}
	next := latest.planNextStep(l.local.move)
	// A joint configuration cannot be aborted, so it must be able to commit.
	if next.IsJoint() && (!l.hasQuorumWith(&next, (*follower).isHealthy) || l.local.endangersQuorum(&next)) {
		return
	}
	l.local.appendEntry(EntryConfiguration, codec.Marshal(next))
	l.deriveFollowers()
}

// HasOpenMove reports whether the latest configuration has a successor.
func (r *localState) HasOpenMove() bool { return r.log.getLatestConfiguration().hasNextStep(r.move) }

// endangersQuorum leaves growth to placement, which knows the final size.
func (r *localState) endangersQuorum(joint *Configuration) bool {
	if r.move.Remove.IsZero() || r.config.IsNodeDown(r.move.Remove.NodeID) {
		return false
	}
	downCount := 0
	for _, voter := range joint.Voters {
		if r.config.IsNodeDown(voter.NodeID) && voter != r.move.Add {
			downCount++
		}
	}
	return EndangersQuorum(len(joint.Voters), downCount)
}

// hasNextStep reports whether c has a successor. A joint configuration determines
// its successor, so a leader leaves it even if move is outdated.
func (c *indexedConfiguration) hasNextStep(move Move) bool {
	return c.IsJoint() || move.Version > c.MoveVersion ||
		move.Version != 0 && move.Version == c.MoveVersion && c.MoveOutcome == MoveOpen
}

// planNextStep returns the successor of c, which must have one.
func (c *indexedConfiguration) planNextStep(move Move) Configuration {
	if c.IsJoint() {
		return Configuration{Voters: c.Voters, MoveVersion: c.MoveVersion, MoveOutcome: MoveCompleted}
	}
	isAdding := !move.Add.IsZero() && !c.IsVoter(move.Add.ReplicaID)
	voters := slices.DeleteFunc(slices.Clone(c.Voters), func(voter identity.Member) bool {
		return voter.ReplicaID == move.Remove.ReplicaID
	})
	if isAdding {
		voters = append(voters, move.Add)
	}
	switch {
	case move.IsAborting || len(voters) == 0:
		return Configuration{Voters: c.Voters, MoveVersion: move.Version, MoveOutcome: MoveAborted}
	case isAdding && findMember(c.Learners, move.Add.ReplicaID) < 0:
		return Configuration{Voters: c.Voters, Learners: []identity.Member{move.Add}, MoveVersion: move.Version}
	default:
		return Configuration{Voters: voters, OutgoingVoters: c.Voters, MoveVersion: move.Version}
	}
}
