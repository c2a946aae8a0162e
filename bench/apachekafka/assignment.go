package apachekafka

import (
	"cmp"
	"fmt"
	"slices"
)

// assignment lists the brokers of one partition. The first is the preferred leader.
type assignment struct {
	topic     string
	partition int32
	replicas  []int32
}

// reassignment changes a partition's brokers from replicas to targetReplicas.
type reassignment struct {
	assignment
	targetReplicas []int32
}

// placement describes a cluster for one plan, which updates the counts as it adds moves.
type placement struct {
	assignments                 []assignment
	brokerIDs                   []int32
	replicaCounts, leaderCounts map[int32]int // by broker ID
}

func newPlacement(assignments []assignment, brokerIDs []int32) *placement {
	p := &placement{assignments, brokerIDs, map[int32]int{}, map[int32]int{}}
	for _, a := range assignments {
		p.leaderCounts[a.replicas[0]]++
		for _, id := range a.replicas {
			p.replicaCounts[id]++
		}
	}
	return p
}

func (p *placement) compareReplicaCounts(leftID, rightID int32) int {
	return cmp.Compare(p.replicaCounts[leftID], p.replicaCounts[rightID])
}

func (p *placement) findEmptyBroker() (id int32, exists bool) {
	id = slices.MinFunc(p.brokerIDs, p.compareReplicaCounts)
	return id, p.replicaCounts[id] == 0
}

// planDrain gives all replicas and leaderships of drainedID to an empty broker. Without one,
// each replica moves to the eligible broker that has the fewest, and is last in its partition,
// so that leadership passes to a follower that is already in sync.
func (p *placement) planDrain(drainedID int32) (moves []reassignment, err error) {
	emptyID, hasEmptyBroker := p.findEmptyBroker()
	for _, a := range p.assignments {
		index := slices.Index(a.replicas, drainedID)
		candidateIDs := subtractIDs(p.brokerIDs, a.replicas)
		switch {
		case index < 0:
		case hasEmptyBroker:
			moves = append(moves, reassignment{a, slices.Concat(a.replicas[:index], []int32{emptyID}, a.replicas[index+1:])})
		case len(candidateIDs) == 0:
			return nil, fmt.Errorf("partition %d of topic %q already has a replica on each of the brokers %v", a.partition, a.topic, p.brokerIDs)
		default:
			targetID := slices.MinFunc(candidateIDs, p.compareReplicaCounts)
			p.replicaCounts[targetID]++
			moves = append(moves, reassignment{a, slices.Concat(a.replicas[:index], a.replicas[index+1:], []int32{targetID})})
		}
	}
	return moves, nil
}

// planRefill moves replicas and leaderships to an empty broker, from the brokers that have at least two more.
func (p *placement) planRefill() (moves []reassignment) {
	emptyID, hasEmptyBroker := p.findEmptyBroker()
	if !hasEmptyBroker {
		return nil
	}
	for _, a := range p.assignments {
		sourceID := slices.MaxFunc(a.replicas, p.compareReplicaCounts)
		if p.replicaCounts[sourceID] <= p.replicaCounts[emptyID]+1 {
			continue
		}
		p.replicaCounts[sourceID]--
		p.replicaCounts[emptyID]++
		remainingIDs := subtractIDs(a.replicas, []int32{sourceID})
		index := len(remainingIDs)
		if p.leaderCounts[a.replicas[0]] > p.leaderCounts[emptyID]+1 {
			index = 0
		}
		targetIDs := slices.Insert(remainingIDs, index, emptyID)
		p.leaderCounts[a.replicas[0]]--
		p.leaderCounts[targetIDs[0]]++
		moves = append(moves, reassignment{a, targetIDs})
	}
	return moves
}

func subtractIDs(ids, excludedIDs []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id int32) bool { return slices.Contains(excludedIDs, id) })
}
