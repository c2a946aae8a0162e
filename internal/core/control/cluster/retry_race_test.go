package cluster_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRetryDoesNotUndoAChangeThatCommitsDuringItsPreparation(t *testing.T) {
	const linkDelay = 10 * time.Millisecond
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	topic := c.CreateTopic("events", 1, metadata.TopicSettings{})
	c.WaitUntilBalanced()
	leader := c.WaitForLeader(identity.ControllerGroupID)
	for _, node := range c.Nodes {
		c.Fabric.SetDelay(node.HostName, leader.HostName, linkDelay)
	}
	followerID := leader.Agent.GetNodeID()%3 + 1
	for index, pair := range [][2]controller.Request{
		{
			{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: new(time.Minute)}},
			{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: new(time.Duration(0))}},
		},
		{
			{StartMaintenance: &controller.StartMaintenance{NodeID: followerID, TTL: time.Hour}},
			{EndMaintenance: &controller.EndMaintenance{NodeID: followerID}},
		},
	} {
		for retryDelay := linkDelay / 2; retryDelay < 5*linkDelay; retryDelay += linkDelay {
			retry, reversal := pair[0], pair[1]
			retry.FirstViewVersion = c.GetView().Version
			_, err := c.Submit(retry)
			require.NoError(t, err)
			c.Simulator.RunFor(time.Second)

			leader.Agent.Submit(reversal, func(_ *metadata.View, err error) { assert.NoError(t, err, index) })
			c.Simulator.RunFor(retryDelay)
			_, err = coretest.Await(leader, func(done func(*metadata.View, error)) { leader.Agent.Submit(retry, done) })
			assert.True(t, errors.Is(err, controller.ErrSuperseded) || errors.Is(err, metadata.ErrStale), "pair %d after %s: %v", index, retryDelay, err)
			c.Simulator.RunFor(time.Second)
		}
	}
}

func TestDeletionOfAVanishedTopicRevokesAnAbandonedCreation(t *testing.T) {
	const delay = 400 * time.Millisecond
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	c.WaitUntilBalanced()
	leader := c.WaitForLeader(identity.ControllerGroupID)
	follower := c.FindNode(leader.Agent.GetNodeID()%3 + 1)
	c.Fabric.SetDelay(follower.HostName, leader.HostName, delay)
	submitAndAbandon(t, c, follower, delay*3/2,
		controller.Request{CreateTopic: &controller.CreateTopic{ID: identity.Token{2}, Name: "events", PartitionCount: 1}},
		controller.Request{DeleteTopic: &controller.DeleteTopic{ID: identity.Token{1}}, DeletedTopicName: "events"})
	_, exists := c.GetView().GetTopic("events")
	require.False(t, exists, "the abandoned creation took effect")
}
