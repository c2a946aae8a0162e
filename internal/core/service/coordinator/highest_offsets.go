package coordinator

import "github.com/churnlog/churnlog/internal/base/identity"

// CollectHighestOffsets returns the highest offset that any consumer group has committed, by partition.
// A recovery compares them with the surviving logs, so it needs no leader of the shard.
func (m *Machine) CollectHighestOffsets() map[identity.GroupID]int64 {
	highest := map[identity.GroupID]int64{}
	for g := range m.visitGroups {
		for _, offset := range g.Offsets {
			highest[offset.PartitionID] = max(highest[offset.PartitionID], offset.Offset)
		}
	}
	return highest
}
