package consumergroup

import (
	"cmp"
	"slices"
	"sort"
)

// The names of the assignors.
const (
	// AssignorUniform balances the partitions of all topics, and moves as few as it can.
	AssignorUniform = "uniform"
	// AssignorRange gives the partitions with one index to one member, if their topics have the same size and subscribers.
	AssignorRange = "range"
)

// maxBalancePassCount bounds the work for overlapping subscriptions. Equal ones need one pass.
const maxBalancePassCount = 32

// assignors return the partitions of each member, in any order.
var assignors = map[string]func(*assignorInput) [][]Partition{AssignorUniform: assignUniformly, AssignorRange: assignRanges}

func assignRanges(input *assignorInput) [][]Partition {
	targets := make([][]Partition, len(input.members))
	for _, class := range input.listClasses() {
		for _, topic := range class.topics {
			remaining := topic.partitions
			for rank := 0; len(remaining) > 0; rank++ {
				memberIndex, memberCount := class.memberIndexes[rank], len(class.memberIndexes)-rank
				count := (len(remaining) + memberCount - 1) / memberCount
				targets[memberIndex], remaining = append(targets[memberIndex], remaining[:count]...), remaining[count:]
			}
		}
	}
	return targets
}

// classAssignment is the distribution of the partitions of one topicClass.
type classAssignment struct {
	memberIndexes []int
	// held is parallel to memberIndexes. A member gives up its last partitions first.
	held       [][]Partition
	unassigned []Partition
}

// assignUniformly keeps the current targets, fills the least loaded members, and then moves
// partitions while one has a subscriber with two partitions less than its owner.
func assignUniformly(input *assignorInput) [][]Partition {
	owners, loads := map[partitionKey]int{}, make([]int, len(input.members))
	for memberIndex := range input.members {
		for _, p := range input.members[memberIndex].Target {
			owners[p.getKey()] = memberIndex
		}
	}
	var assignments []*classAssignment
	for _, class := range input.listClasses() {
		assignments = append(assignments, newClassAssignment(class, owners, loads))
	}
	// The topics with the fewest subscribers have the fewest choices.
	slices.SortStableFunc(assignments, func(a, b *classAssignment) int { return cmp.Compare(len(a.memberIndexes), len(b.memberIndexes)) })
	for _, assignment := range assignments {
		assignment.levelLoads(loads, false)
	}
	for passCount, hasMoved := 0, true; hasMoved && passCount < maxBalancePassCount; passCount++ {
		hasMoved = false
		for _, assignment := range assignments {
			hasMoved = assignment.levelLoads(loads, true) || hasMoved
		}
	}
	targets := make([][]Partition, len(input.members))
	for _, assignment := range assignments {
		for rank, memberIndex := range assignment.memberIndexes {
			targets[memberIndex] = append(targets[memberIndex], assignment.held[rank]...)
		}
	}
	return targets
}

func newClassAssignment(class topicClass, owners map[partitionKey]int, loads []int) *classAssignment {
	a := &classAssignment{memberIndexes: class.memberIndexes, held: make([][]Partition, len(class.memberIndexes))}
	ranks := make(map[int]int, len(class.memberIndexes))
	for rank, memberIndex := range class.memberIndexes {
		ranks[memberIndex] = rank
	}
	for _, topic := range class.topics {
		for _, p := range topic.partitions {
			memberIndex, hasOwner := owners[p.getKey()]
			if rank, isSubscriber := ranks[memberIndex]; hasOwner && isSubscriber {
				a.held[rank] = append(a.held[rank], p)
				loads[memberIndex]++
			} else {
				a.unassigned = append(a.unassigned, p)
			}
		}
	}
	for _, held := range a.held { // so that a new member gets a part of each topic
		slices.SortStableFunc(held, func(x, y Partition) int { return cmp.Compare(x.Index, y.Index) })
	}
	return a
}

// levelLoads distributes a.unassigned, and with mayMove also a.held, so that the loads of the subscribers are as
// equal as they can be. It reports whether a member has got a partition.
func (a *classAssignment) levelLoads(loads []int, mayMove bool) bool {
	// A member's quota is the number of partitions of the class that it will have.
	quotas, fixedLoads, movableCount := make([]int, len(a.held)), make([]int, len(a.held)), len(a.unassigned)
	for rank, memberIndex := range a.memberIndexes {
		if fixedLoads[rank], quotas[rank] = loads[memberIndex], len(a.held[rank]); mayMove {
			fixedLoads[rank], quotas[rank], movableCount = fixedLoads[rank]-quotas[rank], 0, movableCount+quotas[rank]
		}
	}
	countFill := func(level int) (count int) {
		for _, load := range fixedLoads {
			count += max(level-load, 0)
		}
		return count
	}
	level := sort.Search(slices.Min(fixedLoads)+movableCount+1, func(level int) bool { return countFill(level+1) > movableCount })
	extraCount := movableCount - countFill(level)
	for rank, load := range fixedLoads {
		quotas[rank] += max(level-load, 0)
	}
	hasExtra := make([]bool, len(quotas))
	for _, mustHoldIt := range []bool{true, false} { // an extra partition stays where it is, if it can
		for rank := 0; rank < len(quotas) && extraCount > 0; rank++ {
			if fixedLoads[rank] <= level && !hasExtra[rank] && (!mustHoldIt || len(a.held[rank]) > quotas[rank]) {
				quotas[rank], hasExtra[rank], extraCount = quotas[rank]+1, true, extraCount-1
			}
		}
	}
	return a.applyQuotas(quotas, loads)
}

func (a *classAssignment) applyQuotas(quotas, loads []int) (hasMoved bool) {
	var receivers []int
	for rank, quota := range quotas {
		loads[a.memberIndexes[rank]] += quota - len(a.held[rank])
		if quota < len(a.held[rank]) {
			a.unassigned, a.held[rank] = append(a.unassigned, a.held[rank][quota:]...), a.held[rank][:quota]
		} else if quota > len(a.held[rank]) {
			receivers = append(receivers, rank)
		}
	}
	remaining := SortPartitions(a.unassigned)
	for a.unassigned, hasMoved = nil, len(remaining) > 0; len(remaining) > 0; { // in turns, which spreads each topic
		for _, rank := range receivers {
			a.held[rank], remaining = append(a.held[rank], remaining[0]), remaining[1:]
		}
		receivers = slices.DeleteFunc(receivers, func(rank int) bool { return len(a.held[rank]) == quotas[rank] })
	}
	return hasMoved
}
