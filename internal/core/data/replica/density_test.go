package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

func TestNoTaskVisitsAllReplicasOfADenseNode(t *testing.T) {
	t.Parallel()
	const groupCount, maxStepChangeCount, maxIdleVisitCount = 13_000, 128, 4096
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
	node := cluster.Nodes[0]
	previous := node.Host.GetStats()
	runCheckedUntil := func(condition func() bool) {
		require.True(t, cluster.Simulator.RunUntil(time.Minute, func() bool { // after each task
			current := node.Host.GetStats()
			require.InDelta(t, previous.ReplicaCount, current.ReplicaCount, maxStepChangeCount)
			require.InDelta(t, previous.MaintenanceVisitCount, current.MaintenanceVisitCount, replica.MaxScanStepCount)
			previous = current
			return condition()
		}))
	}
	runCheckedFor := func(duration time.Duration) {
		endTime := cluster.Simulator.Now().Add(duration)
		runCheckedUntil(func() bool { return cluster.Simulator.Now().After(endTime) })
	}
	submit := func(request controller.Request) {
		node.Loop.Post(func() { node.Agent.Submit(request, func(*metadata.View, error) {}) })
	}
	topicID := identity.NewToken(cluster.Random)
	creation := &controller.CreateTopic{ID: topicID, Name: "events", PartitionCount: groupCount, Settings: metadata.TopicSettings{ReplicaCount: 1}}
	submit(controller.Request{CreateTopic: creation})
	runCheckedUntil(func() bool { return previous.LeaderCount > groupCount })
	runCheckedFor(5 * time.Second)

	const passCount = 8
	visitCount := previous.MaintenanceVisitCount
	runCheckedFor(passCount * time.Second)
	require.InDelta(t, passCount*groupCount/4, previous.MaintenanceVisitCount-visitCount, maxIdleVisitCount, "idle replicas take turns")

	topic, _ := node.Agent.GetView().GetTopicByID(topicID)
	require.NoError(t, node.Append(topic.Groups[7], "value").Err)
	previous = node.Host.GetStats()
	require.Positive(t, previous.StoredBytes)
	submit(controller.Request{DeleteTopic: &metadata.DeleteTopic{ID: topicID}})
	runCheckedUntil(func() bool { return previous.ReplicaCount == 1 })
	require.Zero(t, previous.StoredBytes)
	require.Equal(t, 1, previous.LeaderCount)
}
