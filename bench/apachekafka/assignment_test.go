package apachekafka

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainSpreadsReplicasAndPrefersAnExistingFollowerAsLeader(t *testing.T) {
	assignments := []Assignment{{"events", 0, []int32{0, 1}}, {"events", 1, []int32{1, 0}}, {"events", 2, []int32{1, 2}}}
	moves, err := planDrain(assignments, []int32{0, 1, 2, 3, 4}, 0)
	require.NoError(t, err)
	require.Equal(t, []Move{
		{Assignment{"events", 0, []int32{0, 1}}, []int32{1, 3}},
		{Assignment{"events", 1, []int32{1, 0}}, []int32{1, 4}},
	}, moves)
	require.Equal(t, []Move{
		{Assignment{"events", 0, []int32{1, 3}}, []int32{0, 1}},
		{Assignment{"events", 1, []int32{1, 4}}, []int32{1, 0}},
	}, reverseMoves(moves))
}

func TestDrainNeedsASpareBroker(t *testing.T) {
	_, err := planDrain([]Assignment{{"events", 7, []int32{0, 1}}}, []int32{0, 1}, 0)
	require.ErrorContains(t, err, `partition 7 of topic "events" already has a replica on each of the brokers [0 1]`)
}
