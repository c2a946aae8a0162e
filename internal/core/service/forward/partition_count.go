package forward

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// addedPartitionsMethod returns the partitions that the callee's view has beyond the given sizes. A former leader answers too.
var addedPartitionsMethod = LeaderMethod[[]topicSize, []addedPartition]{
	Name: "forward.list_added_partitions", IsRepeatable: func(*[]topicSize) bool { return true },
}

type topicSize struct {
	Name           string `cbor:"1,keyasint"`
	PartitionCount int    `cbor:"2,keyasint"`
}

type addedPartition struct {
	TopicName string         `cbor:"1,keyasint"`
	Group     metadata.Group `cbor:"2,keyasint"`
	Leader    replica.Leader `cbor:"3,keyasint"`
}

// AddedPartitions maps the name of a topic to the groups that the local view lacks, in the order of their partitions.
// They can have members on nodes that the view lacks too.
type AddedPartitions map[string][]metadata.Group

// ListAddedPartitions asks a member for the partitions that topics, which must not be empty, have gained, and records
// their leaders. It serves a retired node, whose view does not advance. done runs exactly once, in a later task.
func (r *Router) ListAddedPartitions(topics []metadata.Topic, timeout time.Duration, done func(AddedPartitions, error)) {
	sizes := make([]topicSize, len(topics))
	for index, topic := range topics {
		sizes[index] = topicSize{topic.Name, len(topic.Groups)}
	}
	addedPartitionsMethod.Call(r, topics[0].Groups[0], sizes, timeout, func(partitions []addedPartition, err error) {
		added := AddedPartitions{}
		for _, partition := range partitions {
			added[partition.TopicName] = append(added[partition.TopicName], partition.Group)
			r.config.Cluster.ObserveLeader(partition.Group.ID, partition.Leader)
		}
		done(added, err)
	})
}

func (r *Router) compareTopicSizes(_ identity.GroupID, sizes *[]topicSize, respond func([]addedPartition, error)) {
	view := r.config.Cluster.GetView()
	if view == nil || r.config.Cluster.IsRetired() {
		respond(nil, errcode.ErrNotLeader)
		return
	}
	var partitions []addedPartition
	for _, size := range *sizes {
		topic, _ := view.GetTopic(size.Name)
		for index := max(size.PartitionCount, 0); index < len(topic.Groups) && !topic.IsDeleting; index++ {
			group, _ := view.GetGroup(topic.Groups[index]) // only a deleting topic has retired groups
			partitions = append(partitions, addedPartition{topic.Name, group, r.config.Cluster.GetLeader(group.ID)})
		}
	}
	respond(partitions, nil)
}
