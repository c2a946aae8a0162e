package admin

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func checkPartitionIndex(index int32, topicName string, partitionCount int) error {
	if index < 0 || int(index) >= partitionCount {
		return fmt.Errorf("%w: partition is %d, and topic %q has partitions 0 to %d", errcode.ErrInvalidArgument, index, topicName, partitionCount-1)
	}
	return nil
}

// selectPartition returns the group of a partition that is neither being created nor deleted.
func selectPartition(view *metadata.View, topic metadata.Topic, index *int32) (metadata.Group, error) {
	if index == nil {
		return metadata.Group{}, fmt.Errorf("%w: partition is required", errcode.ErrInvalidArgument)
	}
	if err := checkPartitionIndex(*index, topic.Name, len(topic.Groups)); err != nil {
		return metadata.Group{}, err
	}
	switch group, _ := view.GetGroup(topic.Groups[*index]); {
	case topic.IsDeleting:
		return group, fmt.Errorf("%w: %q is being deleted", metadata.ErrTopicNotFound, topic.Name)
	case group.IsCreating:
		return group, fmt.Errorf("partition %d of topic %q is being created: %w", *index, topic.Name, errcode.ErrUnavailable)
	default:
		return group, nil
	}
}
