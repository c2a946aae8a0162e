package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestTermsOfARecreatedTopicExceedThoseOfItsPredecessor(t *testing.T) {
	t.Parallel()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	var lastTerm raft.Term
	for range 3 {
		topic := cluster.CreateTopic("events", 1, metadata.TopicSettings{})
		groupID := topic.Groups[0]
		getTerm := func() raft.Term { return cluster.WaitForLeader(groupID).Agent.GetLeader(groupID).Term }
		require.Greater(t, getTerm(), lastTerm)
		for range 6 {
			leader := cluster.WaitForLeader(groupID)
			leader.Kill()
			leader.Start()
			cluster.WaitUntilBalanced()
		}
		lastTerm = getTerm()
		_, err := cluster.Submit(controller.Request{DeleteTopic: &metadata.DeleteTopic{ID: topic.ID}})
		require.NoError(t, err)
		cluster.WaitUntil("the name is free", func() bool {
			_, exists := cluster.GetView().GetTopic("events")
			return !exists
		})
	}
}
