package raft

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// leadership is the state of a leader. It lasts for at most one term.
type leadership struct {
	local *localState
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

func (l *leadership) isServing() bool { return l.local.commitIndex >= l.firstIndex }

func (l *leadership) getOwnProof() diskProof {
	if l.local.hardState.IsRecovering {
		return l.initialProof // endRecovery clears the record before the flag
	}
	return proofComplete
}

// hasResponsiveQuorum is cheap while all followers respond.
func (l *leadership) hasResponsiveQuorum() bool {
	isUnresponsive := func(f *follower) bool { return !f.isResponsive() }
	return !slices.ContainsFunc(l.followers, isUnresponsive) || l.hasQuorumWith(l.local.getConfiguration(), (*follower).isResponsive)
}

func (l *leadership) getDeadline() time.Time {
	deadline := sched.GetEarlier(l.commitDeadline, l.transfer.deadline)
	for _, f := range l.followers {
		deadline = sched.GetEarlier(deadline, sched.GetEarlier(f.retryDeadline, f.pauseDeadline))
	}
	return deadline
}

func (l *leadership) expireLeaderTimers(now time.Time) {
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
			f.recordTimeout(l.local.config.GetRoundTripTime(f.member.NodeID), now)
		}
	}
}

func (g *Group) becomeLeader() {
	ballots := g.candidacy.ballots
	g.leader, g.candidacy, g.election = g.config.Self, nil, electionTimer{}
	g.leadership = &leadership{local: &g.localState, firstIndex: g.log.getLastIndex() + 1, initialProof: g.getOwnProof()}
	g.leadership.deriveFollowers()
	g.leadership.appendFirstEntry(ballots)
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

func (r *localState) appendEntry(kind EntryKind, data []byte) Position {
	entry := Entry{Index: r.log.getLastIndex() + 1, Term: r.hardState.Term, Kind: kind, Data: data}
	r.log.appendEntry(entry)
	return entry.getPosition()
}

// advanceLeader takes all of a leader's decisions. Each depends only on the current
// state and not on the input that led to it, so no order of inputs can skip one.
func (g *Group) advanceLeader(now time.Time, output *Output) {
	l := g.leadership
	l.advanceCommitIndex(now)
	if min(g.commitIndex, g.writes.durableIndex) >= l.firstIndex {
		g.endRecovery()
	}
	if !l.hasResponsiveQuorum() {
		if l.hasQuorumWith(g.getConfiguration(), (*follower).isAnswering) {
			// Votes would arrive although entries do not, so the longer log would win again.
			g.delayCandidacy(now)
		}
		g.stepDown(now)
		return
	}
	l.advanceReplication(now, output)
}

func (l *leadership) advanceReplication(now time.Time, output *Output) {
	l.advanceTransfer(now)
	if l.transfer.target == nil {
		l.advanceMove()
		l.appendRecoveryEntry()
	}

	isNewReadRound := l.advanceReadRounds()
	output.ConfirmedReadRound = l.reads.confirmedRound
	isCommitDue := sched.IsDue(l.commitDeadline, now)
	isLazy := l.local.config.HasLazyFollowers != nil && l.local.config.HasLazyFollowers() && !l.local.HasOpenMove()
	for _, f := range l.followers {
		l.local.expediteCommit(f)
		l.replicateTo(f, isNewReadRound, isCommitDue && l.local.isCommitIndexUnsent(f), isLazy, now, output)
	}
	switch {
	case !slices.ContainsFunc(l.followers, l.local.isCommitIndexUnsent):
		l.commitDeadline = time.Time{}
	case !l.commitDeadline.IsZero():
	case isLazy:
		l.commitDeadline = now.Add(l.local.config.Limits.LazyCommitDelay)
	default:
		l.commitDeadline = now.Add(l.local.config.Limits.CommitDelay)
	}
}

func (r *localState) isCommitIndexUnsent(f *follower) bool {
	return f.sentCommitIndex < r.commitIndex && f.hasResponded && !f.isCatchingUp
}

func (l *leadership) advanceCommitIndex(now time.Time) {
	if l.local.commitIndex == l.local.log.getLastIndex() {
		return
	}
	latest := l.local.log.getLatestConfiguration()
	index := computeQuorumValue(&latest.Configuration, l.getMinRecoveringIndex(), func(replicaID identity.ReplicaID) (Index, diskProof) {
		if replicaID == l.local.config.Self.ReplicaID {
			return l.local.writes.durableIndex, l.getOwnProof()
		}
		f := l.findFollower(replicaID)
		return f.matchIndex, f.proof
	})
	// A quorum commits only entries of this term. It also commits nothing before the
	// entry that defines it, so every commit is on a quorum of the committed configuration.
	if index <= l.local.commitIndex || index < l.firstIndex || index < latest.index {
		return
	}
	if l.local.commitIndex < latest.index {
		l.commitDeadline = now
	}
	l.local.commitIndex = index
}

// hasQuorumWith reports whether the leader and the followers for which isCounted
// holds are a quorum of configuration, whose voters must all be current members.
func (l *leadership) hasQuorumWith(configuration *Configuration, isCounted func(*follower) bool) bool {
	return hasQuorum(configuration, func(replicaID identity.ReplicaID) (bool, diskProof) {
		if replicaID == l.local.config.Self.ReplicaID {
			return true, l.getOwnProof()
		}
		f := l.findFollower(replicaID)
		return isCounted(f), f.proof
	})
}
