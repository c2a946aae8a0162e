package placement

import "github.com/churnlog/churnlog/internal/core/control/metadata"

// resizeTopic returns the replica count that topic should have, and plans its change. Only nodes
// in service raise it, and only an operator's drain or removal lowers it.
func (p *clusterModel) resizeTopic(topic metadata.Topic) int {
	if !topic.FollowsNodeCount() {
		return topic.Settings.ReplicaCount
	}
	count := 0
	for _, n := range p.nodes {
		count += int(penalizeIf(n.isInService()))
	}
	count = min(max(count, topic.Settings.ReplicaCount), metadata.DefaultReplicaCount, p.view.CountActiveNodes())
	if count < topic.GetMinReplicaCount() || count == topic.Settings.ReplicaCount {
		return topic.Settings.ReplicaCount
	}
	p.builder.emitOperation(metadata.Operation{ResizeTopic: &metadata.ResizeTopic{ID: topic.ID, ReplicaCount: count}})
	return count
}
