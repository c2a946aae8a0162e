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

// placement describes a cluster for one plan, which updates it as it adds moves.
type placement struct {
	reassignments               []reassignment // of every partition
	brokerIDs                   []int32
	replicaCounts, leaderCounts map[int32]int // by broker ID
}

func newPlacement(assignments []assignment, brokerIDs []int32) *placement {
	p := &placement{brokerIDs: brokerIDs, replicaCounts: map[int32]int{}, leaderCounts: map[int32]int{}}
	for _, a := range assignments {
		p.reassignments = append(p.reassignments, reassignment{a, a.replicas})
		p.countReplicas(a.replicas, 1)
	}
	return p
}

func (p *placement) countReplicas(ids []int32, increment int) {
	p.leaderCounts[ids[0]] += increment
	for _, id := range ids {
		p.replicaCounts[id] += increment
	}
}

func (p *placement) setTarget(index int, targetIDs []int32) {
	p.countReplicas(p.reassignments[index].targetReplicas, -1)
	p.countReplicas(targetIDs, 1)
	p.reassignments[index].targetReplicas = targetIDs
}

func (p *placement) listMoves() []reassignment {
	return slices.DeleteFunc(slices.Clone(p.reassignments), func(r reassignment) bool { return slices.Equal(r.replicas, r.targetReplicas) })
}

func (p *placement) compareReplicaCounts(leftID, rightID int32) int {
	return cmp.Compare(p.replicaCounts[leftID], p.replicaCounts[rightID])
}

func (p *placement) listEmptyBrokers() []int32 {
	return slices.DeleteFunc(slices.Clone(p.brokerIDs), func(id int32) bool { return p.replicaCounts[id] > 0 })
}

// planDrain gives all replicas and leaderships of each of drainedIDs to an empty broker. Without one,
// each replica moves to the eligible broker that has the fewest, and is last in its partition,
// so that leadership passes to a follower that is already in sync.
func (p *placement) planDrain(drainedIDs ...int32) ([]reassignment, error) {
	remainingIDs, emptyIDs := subtractIDs(p.brokerIDs, drainedIDs), subtractIDs(p.listEmptyBrokers(), drainedIDs)
	for drainIndex, drainedID := range drainedIDs {
		for index, r := range p.reassignments {
			ids := r.targetReplicas
			position, candidateIDs := slices.Index(ids, drainedID), subtractIDs(remainingIDs, ids)
			switch {
			case position < 0:
			case drainIndex < len(emptyIDs):
				p.setTarget(index, slices.Concat(ids[:position], emptyIDs[drainIndex:drainIndex+1], ids[position+1:]))
			case len(candidateIDs) == 0:
				return nil, fmt.Errorf("partition %d of topic %q already has a replica on each of the brokers %v", r.partition, r.topic, p.brokerIDs)
			default:
				p.setTarget(index, slices.Concat(ids[:position], ids[position+1:], []int32{slices.MinFunc(candidateIDs, p.compareReplicaCounts)}))
			}
		}
	}
	return p.listMoves(), nil
}

// planRefill moves replicas and leaderships to the empty brokers, from the brokers that have at least two more.
func (p *placement) planRefill() []reassignment {
	emptyIDs := p.listEmptyBrokers()
	if len(emptyIDs) == 0 {
		return nil
	}
	for index, r := range p.reassignments {
		targetID, sourceID := slices.MinFunc(emptyIDs, p.compareReplicaCounts), slices.MaxFunc(r.replicas, p.compareReplicaCounts)
		if p.replicaCounts[sourceID] <= p.replicaCounts[targetID]+1 {
			continue
		}
		remainingIDs := subtractIDs(r.replicas, []int32{sourceID})
		position := len(remainingIDs)
		if p.leaderCounts[r.replicas[0]] > p.leaderCounts[targetID]+1 {
			position = 0
		}
		p.setTarget(index, slices.Insert(remainingIDs, position, targetID))
	}
	return p.listMoves()
}

func subtractIDs(ids, excludedIDs []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id int32) bool { return slices.Contains(excludedIDs, id) })
}
