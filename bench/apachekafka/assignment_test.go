package apachekafka

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainSpreadsReplicasAndPrefersAnExistingFollowerAsLeader(t *testing.T) {
	assignments := []assignment{{"events", 0, []int32{0, 1}}, {"events", 1, []int32{1, 0}}, {"events", 2, []int32{2, 3}}, {"events", 3, []int32{2, 4}}}
	moves, err := newPlacement(assignments, []int32{0, 1, 2, 3, 4}).planDrain(0)
	require.NoError(t, err)
	require.Equal(t, []reassignment{{assignments[0], []int32{1, 3}}, {assignments[1], []int32{1, 4}}}, moves)
}

func TestDrainGivesReplicasAndLeadershipsToAnEmptyBroker(t *testing.T) {
	assignments := []assignment{{"events", 0, []int32{0, 1}}, {"events", 1, []int32{2, 0}}, {"events", 2, []int32{1, 2}}}
	moves, err := newPlacement(assignments, []int32{0, 1, 2, 3}).planDrain(0)
	require.NoError(t, err)
	require.Equal(t, []reassignment{{assignments[0], []int32{3, 1}}, {assignments[1], []int32{2, 3}}}, moves)
}

func TestDrainNeedsASpareBroker(t *testing.T) {
	_, err := newPlacement([]assignment{{"events", 7, []int32{0, 1}}}, []int32{0, 1}).planDrain(0)
	require.ErrorContains(t, err, `partition 7 of topic "events" already has a replica on each of the brokers [0 1]`)
}

func TestRefillGivesAnEmptyBrokerItsShareOfReplicasAndLeaderships(t *testing.T) {
	brokerIDs := []int32{0, 1, 2, 3, 4, 5}
	var assignments []assignment
	for partition := range int32(60) {
		assignments = append(assignments, assignment{"events", partition, []int32{partition % 5, (partition + 1) % 5, (partition + 2) % 5}})
	}
	for _, move := range newPlacement(assignments, brokerIDs).planRefill() {
		assignments[move.partition].replicas = move.targetReplicas
	}
	refilled := newPlacement(assignments, brokerIDs)
	for _, id := range brokerIDs {
		require.InDelta(t, 30, refilled.replicaCounts[id], 1, "replicas of broker %d", id)
		require.InDelta(t, 10, refilled.leaderCounts[id], 2, "leaderships of broker %d", id)
	}
	require.Empty(t, refilled.planRefill())
}

func TestSeveralBrokersLeaveAndReturnWithOnePlanEach(t *testing.T) {
	brokerIDs := []int32{0, 1, 2, 3, 4, 5}
	var assignments []assignment
	for partition := range int32(60) {
		assignments = append(assignments, assignment{"events", partition, []int32{partition % 6, (partition + 1) % 6, (partition + 2) % 6}})
	}
	requireCounts := func(moves []reassignment, expectedCounts ...int) {
		for _, move := range moves {
			assignments[move.partition].replicas = move.targetReplicas
		}
		actual := newPlacement(assignments, brokerIDs)
		for id, expected := range expectedCounts {
			require.InDelta(t, expected, actual.replicaCounts[int32(id)], float64(expected)/8, "replicas of broker %d", id)
		}
	}
	moves, err := newPlacement(assignments, brokerIDs).planDrain(4, 5)
	require.NoError(t, err)
	requireCounts(moves, 45, 45, 45, 45, 0, 0)
	requireCounts(newPlacement(assignments, brokerIDs).planRefill(), 30, 30, 30, 30, 30, 30)
}
