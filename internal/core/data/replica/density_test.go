package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestBusyNodeSpreadsItsMaintenanceOverTheInterval(t *testing.T) {
	t.Parallel()
	const groupCount, passCount, window = 1200, 3, 100 * time.Millisecond
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1})
	node := cluster.Nodes[0]
	topic := cluster.CreateTopic("events", groupCount, metadata.TopicSettings{ReplicaCount: 1})
	batch := recordbatchtest.EncodeValues("value")
	runBusyWindow := func() (visitCount uint64) {
		var proposals []*replica.Proposal
		for _, groupID := range topic.Groups[:200] {
			proposals = append(proposals, cluster.NewAppend(groupID, batch))
		}
		previousCount := node.Host.GetStats().MaintenanceVisitCount
		node.Loop.Post(func() { node.Host.Propose(proposals, coretest.RequestTimeout, func() {}) })
		cluster.Simulator.RunFor(window)
		return node.Host.GetStats().MaintenanceVisitCount - previousCount
	}
	for range 2 * time.Second / window {
		runBusyWindow()
	}

	var totalCount uint64
	for range passCount * time.Second / window {
		visitCount := runBusyWindow()
		require.Less(t, visitCount, uint64(groupCount/4), "visits within %v", window)
		totalCount += visitCount
	}
	require.Equal(t, uint64(passCount*node.Host.GetStats().ReplicaCount), totalCount, "each pass visits every replica")
}

func TestNoTaskVisitsAllReplicasOfADenseNode(t *testing.T) {
	t.Parallel()
	const groupCount, maxStepChangeCount, maxIdleVisitCount = 8200, 128, 4096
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
	require.InDelta(t, passCount*groupCount/3, previous.MaintenanceVisitCount-visitCount, maxIdleVisitCount, "idle replicas take turns")

	topic, _ := node.Agent.GetView().GetTopicByID(topicID)
	require.NoError(t, node.Append(topic.Groups[7], "value").Err)
	previous = node.Host.GetStats()
	require.Positive(t, previous.StoredBytes)
	submit(controller.Request{DeleteTopic: &metadata.DeleteTopic{ID: topicID}})
	runCheckedUntil(func() bool { return previous.ReplicaCount == 1 })
	require.Zero(t, previous.StoredBytes)
	require.Equal(t, 1, previous.LeaderCount)
}

func TestLeaderlessPartitionsTakeTurnsAtElections(t *testing.T) {
	t.Parallel()
	const groupCount, electionsPerSecond, electionBurstCount = 4000, 5000, 1024
	preVoteCount := 0
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2, Configure: func(config *core.Config) {
		config.Instrumentation.OnOutput = func(trace replica.Trace) {
			if slices.ContainsFunc(trace.Output.Messages, func(message raft.Message) bool { return message.Kind == raft.MessagePreVote }) {
				preVoteCount++
			}
		}
	}})
	cluster.CreateTopic("events", groupCount, metadata.TopicSettings{ReplicaCount: 2})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	preVoteCount = 0
	for _, node := range cluster.Nodes {
		node.Start()
	}
	const duration = 100 * time.Millisecond
	cluster.Simulator.RunFor(raft.DefaultLimits().StartupDelay + duration)
	require.Greater(t, preVoteCount, electionBurstCount)
	require.Less(t, preVoteCount, len(cluster.Nodes)*(electionBurstCount+int(electionsPerSecond*duration.Seconds())))
	cluster.WaitUntilHealthy()
	require.Less(t, preVoteCount, groupCount*5/4, "a replica whose group has a leader by its turn starts no election")
}
