package raft

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderEpochNeverDecreases(t *testing.T) {
	terms := []Term{7, 1<<32 - 1, Generation(1).GetFirstTerm(), Generation(511).GetFirstTerm(), Generation(512).GetFirstTerm(), math.MaxUint64}
	var epochs []int32
	for _, term := range terms {
		epochs = append(epochs, term.GetLeaderEpoch())
	}
	require.Equal(t, []int32{7, 1<<22 - 1, 1<<22 + 1, 511<<22 + 1, math.MaxInt32, math.MaxInt32}, epochs)
}

func TestGenerationThatIsNotLaterChangesNothing(t *testing.T) {
	c := newIdleCluster(t, 3)
	g := c.nodes[1].group
	voters := g.GetConfiguration().Voters
	origin := Origin{Generation: 2, Log: LogSummary{Last: g.GetCommittedPosition(), Committed: g.GetCommittedPosition()}}
	g.Freeze(c.Now())
	require.NoError(t, g.EnterGeneration(origin, voters, 0, c.Now()))
	g.observeTerm(g.GetTerm()+1, c.Now())
	g.appendEntry(EntryCommand, []byte("acknowledged"))

	expected := g.CaptureState()
	for _, origin.Generation = range []Generation{1, 2} {
		require.ErrorContains(t, g.EnterGeneration(origin, voters, 0, c.Now()), "the replica is in generation 2")
		require.Equal(t, expected, g.CaptureState())
	}
}
