package raft

import (
	"fmt"
	"math"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// Generation counts the disaster recoveries of a group. It is the upper half of a Term.
// Two generations can commit different entries at one index, so their replicas exchange
// no message.
type Generation uint32

const (
	generationShift = 32
	// epochGenerationShift divides the 31 bits of a leader epoch in the same way.
	epochGenerationShift = 22
)

// GetGeneration returns the generation to which t belongs.
func (t Term) GetGeneration() Generation { return Generation(t >> generationShift) }

// GetFirstTerm returns the term of the entry that starts g. That term has no leader.
func (g Generation) GetFirstTerm() Term { return Term(g)<<generationShift + 1 }

// GetLeaderEpoch returns t as a Kafka leader epoch. It never decreases with t, and stops
// increasing after 4,194,303 elections in one generation or after 511 generations.
func (t Term) GetLeaderEpoch() int32 {
	electionCount := min(t&(1<<generationShift-1), 1<<epochGenerationShift-1)
	return int32(min(Term(t.GetGeneration())<<epochGenerationShift|electionCount, math.MaxInt32))
}

// GetEpochGeneration returns the generation of a result of Term.GetLeaderEpoch.
func GetEpochGeneration(leaderEpoch int32) Generation {
	return Generation(leaderEpoch >> epochGenerationShift)
}

// ComputeSkippedTermCount returns the argument of EnterGeneration for a fork that starts at now. It grows faster than
// the elections of an earlier fork, and wraps every 194 days, which leaves half of the generation's leader epochs.
func ComputeSkippedTermCount(now time.Time) uint32 {
	const secondsPerTerm = 8
	return uint32(now.Unix()/secondsPerTerm) % (1 << (epochGenerationShift - 1))
}

// Origin is the log with which a generation starts. It is zero for generation 0.
type Origin struct {
	Generation Generation
	// MoveVersion is that of the generation's first configuration.
	MoveVersion uint64
	Log         LogSummary
}

// LogSummary describes the log of one replica. It is zero for an empty log.
type LogSummary struct {
	Last      Position `cbor:"1,keyasint"`
	Committed Position `cbor:"2,keyasint"`
}

// Includes reports whether the log is known to hold the committed entry at position.
// A later last entry alone is no proof: it may have displaced an entry that was
// committed afterward, in a term that neither log has reached.
func (s LogSummary) Includes(committed Position) bool {
	return committed.Index <= s.Committed.Index || committed.Term == s.Last.Term && committed.Index <= s.Last.Index
}

// GetCommittedPosition returns the position of the entry at the commit index.
func (r *localState) GetCommittedPosition() Position { return r.log.getPosition(r.commitIndex) }

// NewInitialCheckpoint returns the checkpoint of a generation that starts with an empty log.
func (o Origin) NewInitialCheckpoint(voters []identity.Member) Checkpoint {
	if o.Generation == 0 {
		return NewInitialCheckpoint(voters)
	}
	return Checkpoint{Position: Position{Index: 1, Term: o.Generation.GetFirstTerm()}, Configuration: o.newConfiguration(voters)}
}

func (o Origin) newConfiguration(voters []identity.Member) Configuration {
	return Configuration{Voters: voters, MoveVersion: o.MoveVersion, MoveOutcome: MoveCompleted}
}

// Freeze makes the replica drop all messages and start no election, until EnterGeneration succeeds.
func (g *Group) Freeze(now time.Time) {
	g.isFrozen, g.withheldVote, g.upstream.catchUp = true, nil, nil
	g.stepDown(now)
}

// EnterGeneration moves a frozen replica to the generation of origin. It fails, and changes
// nothing, if that generation is not later than the replica's own, or if the replica may have
// committed an entry that the log of origin lacks.
//
// A replica that has that whole log appends the configuration of voters to it, unless
// voters is empty. The arguments determine the entry, so any number of replicas may do so.
// The first election follows skippedTermCount terms without a leader. Replicas need not agree on that.
func (g *Group) EnterGeneration(origin Origin, voters []identity.Member, skippedTermCount uint32, now time.Time) error {
	if current := g.hardState.Term.GetGeneration(); origin.Generation <= current {
		return fmt.Errorf("enter generation %d: the replica is in generation %d", origin.Generation, current)
	}
	last := origin.Log.Last
	if !origin.Log.Includes(g.GetCommittedPosition()) {
		return fmt.Errorf("enter generation %d: its log ends at index %d and may lack entries up to the commit index %d",
			origin.Generation, last.Index, g.commitIndex)
	}
	g.isFrozen = false
	g.enterTerm(origin.Generation.GetFirstTerm())
	if len(voters) > 0 && last.Index > 0 && g.log.hasPosition(last) {
		g.truncateLog(last.Index)
		g.appendEntry(EntryConfiguration, codec.Marshal(origin.newConfiguration(voters)))
	}
	if skippedTermCount > 0 {
		g.enterTerm(origin.Generation.GetFirstTerm() + Term(skippedTermCount))
	}
	g.expediteElection(0, now)
	return nil
}

// CanCampaign reports whether the replica is a voter in a configuration of its generation.
func (r *localState) CanCampaign() bool {
	return r.isInGeneration(r.log.getLastPosition().Term) && r.getConfiguration().IsVoter(r.config.Self.ReplicaID)
}

// isInGeneration reports whether the replica takes part in the generation of term.
func (r *localState) isInGeneration(term Term) bool {
	return !r.isFrozen && term.GetGeneration() == r.hardState.Term.GetGeneration()
}
