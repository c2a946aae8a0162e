package raft

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// leadership is the state of a leader. It lasts for at most one term.
type leadership struct {
	// followers are the other members of the latest configuration, in its order.
	followers []*follower
	// firstIndex is the entry that starts the term.
	firstIndex Index
	// initialProof is the leader's own proof at its election.
	initialProof diskProof
	// commitDeadline is set while some follower has not been sent the commit index.
	commitDeadline time.Time
	reads          readRounds
	transfer       transfer
}

// findFollower returns nil if replicaID is no other member, or if l is nil.
func (l *leadership) findFollower(replicaID identity.ReplicaID) *follower {
	if l == nil {
		return nil
	}
	for _, f := range l.followers {
		if f.member.ReplicaID == replicaID {
			return f
		}
	}
	return nil
}

func (l *leadership) getDeadline() time.Time {
	deadline := sched.GetEarlier(l.commitDeadline, l.transfer.deadline)
	for _, f := range l.followers {
		deadline = sched.GetEarlier(deadline, sched.GetEarlier(f.retryDeadline, f.pauseDeadline))
	}
	return deadline
}

func (g *Group) expireLeaderTimers(now time.Time) {
	l := g.leadership
	if sched.IsDue(l.transfer.deadline, now) {
		l.transfer = transfer{}
	}
	for _, f := range l.followers {
		if sched.IsDue(f.pauseDeadline, now) {
			f.pauseDeadline, f.isMessageDue = time.Time{}, true
		}
		if sched.IsDue(f.retryDeadline, now) {
			f.retryDeadline, f.isMessageDue = time.Time{}, true
			f.retryCount++
			f.recordTimeout(g.config.GetRoundTripTime(f.member.NodeID), now)
		}
	}
}

func (g *Group) becomeLeader() {
	ballots := g.candidacy.ballots
	g.leader, g.candidacy, g.election = g.config.Self, nil, electionTimer{}
	g.leadership = &leadership{firstIndex: g.log.getLastIndex() + 1, initialProof: g.getOwnProof()}
	g.deriveFollowers()
	g.appendFirstEntry(ballots)
}

// Propose appends command, which must not change afterwards. It fails unless the
// replica is the leader and IsTransferring is false. The command took effect if
// and only if the returned position, term included, is committed.
func (g *Group) Propose(command []byte) (Position, bool) {
	if g.leadership == nil || g.IsTransferring() {
		return Position{}, false
	}
	return g.appendEntry(EntryCommand, command), true
}

func (g *Group) appendEntry(kind EntryKind, data []byte) Position {
	entry := Entry{Index: g.log.getLastIndex() + 1, Term: g.hardState.Term, Kind: kind, Data: data}
	g.log.appendEntry(entry)
	return entry.getPosition()
}

// advanceLeader takes all of a leader's decisions. Each depends only on the current
// state and not on the input that led to it, so no order of inputs can skip one.
func (g *Group) advanceLeader(now time.Time, output *Output) {
	l := g.leadership
	g.advanceCommitIndex(now)
	if min(g.commitIndex, g.writes.durableIndex) >= l.firstIndex {
		g.endRecovery()
	}
	isUnresponsive := func(f *follower) bool { return !f.isResponsive() }
	if slices.ContainsFunc(l.followers, isUnresponsive) && !g.hasQuorumWith(g.getConfiguration(), (*follower).isResponsive) {
		if g.hasQuorumWith(g.getConfiguration(), (*follower).isAnswering) {
			// Votes would arrive although entries do not, so the longer log would win again.
			g.delayCandidacy(now)
		}
		g.stepDown(now)
		return
	}
	g.advanceTransfer(now)
	if l.transfer.target == nil {
		g.advanceMove()
		g.appendRecoveryEntry()
	}

	isNewReadRound := g.advanceReadRounds()
	output.ConfirmedReadRound = l.reads.confirmedRound
	isCommitDue := sched.IsDue(l.commitDeadline, now)
	isLazy := g.config.HasLazyFollowers != nil && g.config.HasLazyFollowers() && !g.HasOpenMove()
	for _, f := range l.followers {
		g.expediteCommit(f)
		g.replicateTo(f, isNewReadRound, isCommitDue && g.isCommitIndexUnsent(f), isLazy, now, output)
	}
	switch {
	case !slices.ContainsFunc(l.followers, g.isCommitIndexUnsent):
		l.commitDeadline = time.Time{}
	case !l.commitDeadline.IsZero():
	case isLazy:
		l.commitDeadline = now.Add(g.config.Limits.LazyCommitDelay)
	default:
		l.commitDeadline = now.Add(g.config.Limits.CommitDelay)
	}
}

func (g *Group) isCommitIndexUnsent(f *follower) bool {
	return f.sentCommitIndex < g.commitIndex && f.hasResponded && !f.isCatchingUp
}

func (g *Group) advanceCommitIndex(now time.Time) {
	if g.commitIndex == g.log.getLastIndex() {
		return
	}
	l, latest := g.leadership, g.log.getLatestConfiguration()
	index := computeQuorumValue(&latest.Configuration, l.getMinRecoveringIndex(), func(replicaID identity.ReplicaID) (Index, diskProof) {
		if replicaID == g.config.Self.ReplicaID {
			return g.writes.durableIndex, g.getOwnProof()
		}
		f := l.findFollower(replicaID)
		return f.matchIndex, f.proof
	})
	// A quorum commits only entries of this term. It also commits nothing before the
	// entry that defines it, so every commit is on a quorum of the committed configuration.
	if index <= g.commitIndex || index < l.firstIndex || index < latest.index {
		return
	}
	if g.commitIndex < latest.index {
		l.commitDeadline = now
	}
	g.commitIndex = index
}

// hasQuorumWith reports whether the leader and the followers for which isCounted
// holds are a quorum of configuration, whose voters must all be current members.
func (g *Group) hasQuorumWith(configuration *Configuration, isCounted func(*follower) bool) bool {
	return hasQuorum(configuration, func(replicaID identity.ReplicaID) (bool, diskProof) {
		if replicaID == g.config.Self.ReplicaID {
			return true, g.getOwnProof()
		}
		f := g.leadership.findFollower(replicaID)
		return isCounted(f), f.proof
	})
}
