package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func TestDeletionWaitsForRestartsAndForTheTargetOfAnOpenMove(t *testing.T) {
	c := newTestCluster(t, 1, 8, 1)
	topic, _ := c.view.GetTopicByID(c.createTopic(1, 1))
	group, _ := c.view.GetGroup(topic.Groups[0])
	sourceID := group.Voters[0].NodeID
	c.setState(sourceID, metadata.NodeRemoving)
	c.executePlan()
	group, _ = c.view.GetGroup(group.ID)
	targetID := group.Move.Add.NodeID
	require.NotZero(t, targetID)
	c.applyOperations(metadata.Operation{DeleteTopic: &metadata.DeleteTopic{ID: topic.ID}})
	isDeleted := func() bool {
		c.executePlan()
		_, exists := c.view.GetTopicByID(topic.ID)
		return !exists
	}

	c.stopNode(sourceID, time.Second)
	require.False(t, isDeleted())
	c.stopNode(sourceID, time.Minute)
	c.stopNode(targetID, time.Minute)
	require.False(t, isDeleted(), "the target may have become the only voter")
	c.restoreNode(targetID)
	require.True(t, isDeleted())
}
