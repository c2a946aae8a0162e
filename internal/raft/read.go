package raft

import (
	"math"
	"time"

	"github.com/churnlog/churnlog/internal/identity"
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
func (g *Group) advanceReadRounds() (isNewRound bool) {
	l, reads := g.leadership, &g.leadership.reads
	if isNewRound = reads.isRequested; isNewRound {
		g.lastReadRound++
		reads.startedRound, reads.isRequested = g.lastReadRound, false
	}
	if reads.confirmedRound < reads.startedRound {
		// A round may be older than the process of a recovering voter, so only a majority confirms it.
		round := computeQuorumValue(g.getConfiguration(), math.MaxUint64, func(replicaID identity.ReplicaID) (uint64, bool) {
			if replicaID == g.config.Self.ReplicaID {
				return reads.startedRound, g.hardState.IsRecovering
			}
			f := l.findFollower(replicaID)
			return f.readRound, f.isRecovering
		})
		reads.confirmedRound = max(reads.confirmedRound, round)
	}
	return isNewRound
}
