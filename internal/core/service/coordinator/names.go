package coordinator

import (
	"cmp"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// The functions of this file relate names to Raft groups, and are safe for concurrent use.

// ListShards returns the Raft groups of the shards, or nil before they are created.
func ListShards(view *metadata.View) []identity.GroupID {
	topic, _ := view.GetTopic(metadata.CoordinatorTopicName)
	return topic.Groups
}

// FindShard returns the Raft group of a consumer group's shard, or 0 before it is created.
func FindShard(view *metadata.View, groupName string) identity.GroupID {
	shardIDs := ListShards(view)
	if len(shardIDs) == 0 {
		return 0
	}
	return shardIDs[xxhash.Sum64String(groupName)%uint64(len(shardIDs))]
}

// TopicPartition is a partition as clients name it.
type TopicPartition struct {
	Topic     string
	Partition int32
}

// Compare orders by topic and then by partition.
func (p TopicPartition) Compare(other TopicPartition) int {
	return cmp.Or(cmp.Compare(p.Topic, other.Topic), cmp.Compare(p.Partition, other.Partition))
}

// NameOffsets returns offsets by the names of their partitions, without those of deleted
// topics. It fails with metadata.ErrStale if a partition is newer than view.
func NameOffsets(view *metadata.View, offsets []Offset) (map[TopicPartition]Offset, error) {
	named := make(map[TopicPartition]Offset, len(offsets))
	for _, offset := range offsets {
		partition, exists := view.GetGroup(offset.PartitionID)
		if offset.PartitionID > view.LastGroupID || partition.IsCreating {
			return nil, fmt.Errorf("partition ID %d is newer than view version %d: %w", offset.PartitionID, view.Version, metadata.ErrStale)
		}
		if topic, _ := view.GetTopicByID(partition.TopicID); exists && !topic.IsDeleting {
			named[TopicPartition{topic.Name, partition.Partition}] = offset
		}
	}
	return named, nil
}
