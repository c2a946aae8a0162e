package placement

import (
	"fmt"
	"math"
)

// A required move may exceed NodeStatus.MaxReplicaCount by 1/memoryReserveDivisor, so that a full cluster survives the loss of nodes.
const memoryReserveDivisor = 4

func (n *node) countFreeReplicas() int {
	if n.MaxReplicaCount == 0 {
		return math.MaxInt32
	}
	return n.MaxReplicaCount - n.countReplicas()
}

// hasMemory reports whether n may get a replica of g.
func (n *node) hasMemory(g *group, usesReserve bool) bool {
	freeCount := n.countFreeReplicas()
	if usesReserve {
		freeCount += n.MaxReplicaCount / memoryReserveDivisor
	}
	return freeCount > 0 || g.isInternal
}

// exceedsMemory is false if the new groups lack nodes whatever their memory.
func (p *creator) exceedsMemory(groupCount, replicaCount int) bool {
	targetCount, freeCount := 0, 0
	for _, n := range p.nodesByCount {
		if n.isTarget {
			targetCount, freeCount = targetCount+1, freeCount+min(max(n.countFreeReplicas(), 0), groupCount)
		}
	}
	return targetCount >= replicaCount && freeCount < groupCount*replicaCount
}

func (p *creator) newMemoryError(unplacedCount int) error {
	var fullest *node
	for _, n := range p.nodesByCount {
		if fullest == nil || n.countFreeReplicas() < fullest.countFreeReplicas() {
			fullest = n
		}
	}
	return fmt.Errorf("%w: %d replicas do not fit, and node %q has room for %d of its %d; add nodes or memory, or delete topics",
		ErrMemoryLimit, unplacedCount, fullest.name, max(fullest.countFreeReplicas(), 0), fullest.MaxReplicaCount)
}
