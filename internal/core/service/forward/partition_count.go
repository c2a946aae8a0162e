package forward

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// addedPartitionsMethod reports whether the callee's view has more partitions for any topic. A former leader answers too.
var addedPartitionsMethod = LeaderMethod[[]topicSize, bool]{Name: "forward.has_added_partitions", IsRepeatable: func(*[]topicSize) bool { return true }}

type topicSize struct {
	Name           string `cbor:"1,keyasint"`
	PartitionCount int    `cbor:"2,keyasint"`
}

// DetectAddedPartitions asks a member whether any of topics, which must not be empty, has gained partitions.
// It serves a retired node, whose view does not advance. done runs exactly once, in a later task.
func (r *Router) DetectAddedPartitions(topics []metadata.Topic, timeout time.Duration, done func(hasAdded bool, err error)) {
	sizes := make([]topicSize, len(topics))
	for index, topic := range topics {
		sizes[index] = topicSize{topic.Name, len(topic.Groups)}
	}
	addedPartitionsMethod.Call(r, topics[0].Groups[0], sizes, timeout, done)
}

func (r *Router) compareTopicSizes(_ identity.GroupID, sizes *[]topicSize, respond func(bool, error)) {
	view := r.config.Cluster.GetView()
	if view == nil || r.config.Cluster.IsRetired() {
		respond(false, errcode.ErrNotLeader)
		return
	}
	respond(slices.ContainsFunc(*sizes, func(size topicSize) bool {
		topic, _ := view.GetTopic(size.Name)
		return len(topic.Groups) > size.PartitionCount
	}), nil)
}
