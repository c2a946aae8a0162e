package raft

import (
	"iter"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Role is a replica's part in its current term. A learner is a RoleFollower.
type Role uint8

// The roles.
const (
	RoleFollower Role = iota
	RolePreCandidate
	RoleCandidate
	RoleLeader
)

// GetRole returns the replica's role.
func (g *Group) GetRole() Role {
	switch {
	case g.leadership != nil:
		return RoleLeader
	case g.candidacy == nil:
		return RoleFollower
	case g.candidacy.kind == MessagePreVote:
		return RolePreCandidate
	default:
		return RoleCandidate
	}
}

// GetDurableIndex returns the end of the part of the log that is on this replica's disk.
func (r *localState) GetDurableIndex() Index { return r.writes.durableIndex }

// GetTerm returns the current term, which may not be durable yet.
func (r *localState) GetTerm() Term { return r.hardState.Term }

// GetLeader returns the leader of the current term, or zero if it is unknown or suspected.
func (g *Group) GetLeader() identity.Member { return g.leader }

// IsRecovering returns HardState.IsRecovering.
func (r *localState) IsRecovering() bool { return r.hardState.IsRecovering }

// IsServing reports whether the replica is a leader that has committed an entry of its term.
func (g *Group) IsServing() bool {
	return g.leadership != nil && g.leadership.isServing()
}

// IsTransferring reports whether the replica is a leader that refuses proposals for a transfer.
func (g *Group) IsTransferring() bool {
	return g.leadership != nil && g.leadership.transfer.refusesProposals
}

// GetTransferDeadline returns when the leader gives up its transfer. IsTransferring must be true.
func (g *Group) GetTransferDeadline() time.Time { return g.leadership.transfer.deadline }

// GetCommitIndex returns the highest index that the replica knows to be committed.
func (r *localState) GetCommitIndex() Index { return r.commitIndex }

// GetLastIndex returns the index of the last entry, or 0 for an empty replica.
func (r *localState) GetLastIndex() Index { return r.log.getLastIndex() }

// GetLastPosition returns the position of the last entry, or zero for an empty replica.
func (r *localState) GetLastPosition() Position { return r.log.getLastPosition() }

// GetEntriesAfter returns the entries in memory that follow index. The result aliases the log.
func (r *localState) GetEntriesAfter(index Index) []Entry {
	lastIndex := r.log.getLastIndex()
	return r.log.getEntries(min(max(index, r.log.base.Index), lastIndex), lastIndex)
}

// GetConfiguration returns the configuration in effect, which may be uncommitted.
func (r *localState) GetConfiguration() Configuration { return *r.getConfiguration() }

// GetCommittedConfiguration returns the configuration at the commit index.
func (r *localState) GetCommittedConfiguration() Configuration {
	return r.log.getConfigurationAt(r.commitIndex)
}

// GetLogBytes returns the memory that the entries occupy, with a fixed overhead for each.
func (r *localState) GetLogBytes() int64 { return r.log.countBytes(0, r.log.getLastIndex()) }

// CountLogBytes is GetLogBytes for the entries in (afterIndex, lastIndex].
func (r *localState) CountLogBytes(afterIndex, lastIndex Index) int64 {
	return r.log.countBytes(afterIndex, lastIndex)
}

// CountHealthyVoters counts the healthy voters of a leader, and the leader unless it is recovering. It is 0 on other replicas.
func (g *Group) CountHealthyVoters() int {
	if g.leadership == nil {
		return 0
	}
	count := 0
	if !g.IsRecovering() {
		count++
	}
	for _, f := range g.leadership.followers {
		if f.isVoter && f.isHealthy() {
			count++
		}
	}
	return count
}

// HasHealthyQuorum reports whether the replica leads and forms a quorum with its
// healthy followers on the nodes for which isEligible holds.
func (g *Group) HasHealthyQuorum(isEligible func(identity.NodeID) bool) bool {
	return g.leadership != nil &&
		g.leadership.hasQuorumWith(g.getConfiguration(), func(f *follower) bool { return f.isHealthy() && isEligible(f.member.NodeID) })
}

// FollowerStatus is what a leader knows about another member in the current session.
type FollowerStatus struct {
	Member  identity.Member
	IsVoter bool
	// IsHealthy means that it responds, has reached the tail of the log and is not recovering.
	IsHealthy bool
	// IsCatchingUp means that it needs entries that the leader has compacted.
	IsCatchingUp bool
	// MatchIndex is the last entry that it has synced, or 0 before it has reported one.
	MatchIndex Index
	// CatchUpMissCount counts the installations of this catch-up that ended before the leader's log.
	CatchUpMissCount int
}

// Followers yields the other members in configuration order, or nothing unless the replica leads.
func (g *Group) Followers() iter.Seq[FollowerStatus] {
	return func(yield func(FollowerStatus) bool) {
		if g.leadership == nil {
			return
		}
		for _, f := range g.leadership.followers {
			status := FollowerStatus{
				Member:           f.member,
				IsVoter:          f.isVoter,
				IsHealthy:        f.isHealthy(),
				IsCatchingUp:     f.isCatchingUp,
				MatchIndex:       f.matchIndex,
				CatchUpMissCount: f.catchUpMissCount,
			}
			if !yield(status) {
				return
			}
		}
	}
}
