package apachekafka

import (
	"cmp"
	"fmt"
	"slices"
)

// Assignment lists the brokers of one partition. The first is the preferred leader.
type Assignment struct {
	Topic     string  `json:"topic"`
	Partition int32   `json:"partition"`
	Replicas  []int32 `json:"replicas"`
}

// Move changes a partition's brokers from Replicas to TargetReplicas.
type Move struct {
	Assignment
	TargetReplicas []int32 `json:"target_replicas"`
}

// planDrain replaces each replica on drainedID with one on the eligible broker that has the
// fewest. The new replica is last, so leadership passes to a follower that is already in sync.
func planDrain(assignments []Assignment, brokerIDs []int32, drainedID int32) ([]Move, error) {
	replicaCounts := map[int32]int{}
	for _, assignment := range assignments {
		for _, id := range assignment.Replicas {
			replicaCounts[id]++
		}
	}
	var moves []Move
	for _, assignment := range assignments {
		index := slices.Index(assignment.Replicas, drainedID)
		if index < 0 {
			continue
		}
		candidateIDs := subtractIDs(brokerIDs, assignment.Replicas)
		if len(candidateIDs) == 0 {
			return nil, fmt.Errorf("partition %d of topic %q already has a replica on each of the brokers %v", assignment.Partition, assignment.Topic, brokerIDs)
		}
		targetID := slices.MinFunc(candidateIDs, func(left, right int32) int { return cmp.Compare(replicaCounts[left], replicaCounts[right]) })
		replicaCounts[targetID]++
		moves = append(moves, Move{assignment, slices.Concat(assignment.Replicas[:index], assignment.Replicas[index+1:], []int32{targetID})})
	}
	return moves, nil
}

func reverseMoves(moves []Move) (reversed []Move) {
	for _, move := range moves {
		move.Replicas, move.TargetReplicas = move.TargetReplicas, move.Replicas
		reversed = append(reversed, move)
	}
	return reversed
}

func subtractIDs(ids, excludedIDs []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id int32) bool { return slices.Contains(excludedIDs, id) })
}
