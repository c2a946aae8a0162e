package metadata

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// CoordinatorTopicName is the internal topic whose partitions are the shards of consumer groups.
	CoordinatorTopicName = internalPrefix + "consumer_groups"
	// CoordinatorShardCount is the number of partitions with which that topic is created.
	CoordinatorShardCount = 16
)

// CreateCoordinators adds the topic CoordinatorTopicName, unless it exists.
type CreateCoordinators struct {
	// Placements lists the nodes of each shard, preferred leader first.
	Placements [][]identity.NodeID `cbor:"1,keyasint"`
}

func (o *CreateCoordinators) apply(t *transaction) error {
	if _, exists := t.GetTopic(CoordinatorTopicName); exists {
		return nil
	}
	topic := Topic{Name: CoordinatorTopicName, ID: identity.Token(t.ClusterID), Settings: TopicSettings{ReplicaCount: InternalReplicaCount}}
	topic.ID[0]++ // the controller's topic has the ClusterID itself
	if _, exists := t.GetTopicByID(topic.ID); exists || topic.ID == (identity.Token{}) || len(o.Placements) == 0 {
		return fmt.Errorf("%w: create %d coordinator shards with topic ID %x", errcode.ErrInvalidArgument, len(o.Placements), topic.ID)
	}
	for partition, nodeIDs := range o.Placements {
		if err := t.checkInitialVoters(nodeIDs, topic); err != nil {
			return fmt.Errorf("create coordinator shard %d: %w", partition, err)
		}
	}
	for partition, nodeIDs := range o.Placements {
		topic.Groups = append(topic.Groups, t.createGroup(statemachine.KindCoordinator, topic.ID, int32(partition), nodeIDs))
	}
	t.writeTopic(topic)
	return nil
}

// checkInitialVoters lets a group of an internal topic start with fewer voters than its
// setting, because it grows with the cluster.
func (v *View) checkInitialVoters(nodeIDs []identity.NodeID, topic Topic) error {
	if topic.IsInternal() {
		return v.checkPlacement(nodeIDs, min(max(len(nodeIDs), 1), topic.Settings.ReplicaCount))
	}
	return v.checkPlacement(nodeIDs, topic.Settings.ReplicaCount)
}
