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
