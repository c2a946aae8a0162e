package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// readRounds is the ReadIndex state of one term.
type readRounds struct {
	isRequested                  bool
	startedRound, confirmedRound uint64
}

// StartRead returns a round that starts at the next TakeOutput, so every response
// that confirms it is sent after this call. Once Output.ConfirmedReadRound reaches
// the round in the same term, the applied state holds every entry that was
// committed before this call. It fails unless IsServing.
func (g *Group) StartRead(time.Time) (round uint64, ok bool) {
	if !g.IsServing() {
		return 0, false
	}
	g.leadership.reads.isRequested = true
	return g.lastReadRound + 1, true
}

// advanceReadRounds starts the requested round and confirms those that a quorum has
// echoed. A round needs no stored read index: the output that confirms it hands out
// everything up to the commit index, which is at least what it was at the start.
func (l *leadership) advanceReadRounds() (isNewRound bool) {
	reads := &l.reads
	if isNewRound = reads.isRequested; isNewRound {
		l.local.lastReadRound++
		reads.startedRound, reads.isRequested = l.local.lastReadRound, false
	}
	if reads.confirmedRound < reads.startedRound {
		round := l.computeReadRound(reads.startedRound, func(f *follower) uint64 { return f.readRound })
		reads.confirmedRound = max(reads.confirmedRound, round)
	}
	return isNewRound
}

// HasReadQuorum reports whether a read may be served from the applied state without a
// round of this group. isConfirmed holds for a node if, at some time after the read
// arrived, its replica was still in the leader's term or had yet to respond in this session.
func (g *Group) HasReadQuorum(isConfirmed func(identity.NodeID) bool) bool {
	return g.IsServing() && g.leadership.computeReadRound(1, func(f *follower) uint64 {
		if f.hasResponded && isConfirmed(f.member.NodeID) {
			return 1
		}
		return 0
	}) == 1
}

// computeReadRound returns the highest round that a quorum has confirmed.
func (l *leadership) computeReadRound(leaderRound uint64, getRound func(*follower) uint64) uint64 {
	return computeQuorumValue(l.local.getConfiguration(), minRecoveringReadRound, func(replicaID identity.ReplicaID) (uint64, diskProof) {
		if replicaID == l.local.config.Self.ReplicaID {
			return leaderRound, l.getOwnProof()
		}
		f := l.findFollower(replicaID)
		return getRound(f), f.proof
	})
}
