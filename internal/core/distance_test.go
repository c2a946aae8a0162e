package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// getSiteRoundTrip places nodes in three sites, in turn by index.
func getSiteRoundTrip(fromIndex, toIndex int) time.Duration {
	millis := [3][3]int{{0, 30, 80}, {30, 0, 60}, {80, 60, 0}}
	return time.Duration(millis[fromIndex%3][toIndex%3]) * time.Millisecond
}

// setSiteDelays adds a random part of maxJitter to each direction of each route.
func setSiteDelays(cluster *coretest.Cluster, maxJitter time.Duration) {
	for fromIndex, from := range cluster.Nodes {
		for toIndex, to := range cluster.Nodes {
			jitter := time.Duration(cluster.Random.Float64() * float64(maxJitter))
			cluster.Fabric.SetDelay(from.HostName, to.HostName, getSiteRoundTrip(fromIndex, toIndex)/2+jitter)
		}
	}
}

func newDistantCluster(t *testing.T) (*coretest.Cluster, metadata.Topic) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 1<<20, 64<<20
	}})
	setSiteDelays(cluster, 0)
	topic := cluster.CreateTopic("events", 5, metadata.TopicSettings{ReplicaCount: 5})
	cluster.WaitUntilBalanced()
	return cluster, topic
}

func TestPipelinedAppendsTakeOneRoundTripToTheNearestMajority(t *testing.T) {
	const appendCount = 200
	t.Parallel()
	cluster, topic := newDistantCluster(t)
	cluster.Simulator.RunFor(time.Second) // five heartbeats measure the delays, which the links lacked at first
	for _, groupID := range topic.Groups {
		leader := cluster.WaitForLeader(groupID)
		var roundTrips []time.Duration
		for index := range cluster.Nodes {
			roundTrips = append(roundTrips, getSiteRoundTrip(slices.Index(cluster.Nodes, leader), index))
		}
		slices.Sort(roundTrips)
		value := strings.Repeat("v", 10_000)
		for range appendCount {
			proposal := cluster.NewAppend(groupID, recordbatchtest.EncodeValues(value))
			leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {})
			cluster.Simulator.RunFor(100 * time.Microsecond)
		}
		startedAt := cluster.Simulator.Now()
		last := leader.Append(groupID, value)
		require.NoError(t, last.Err)
		require.EqualValues(t, appendCount, last.Result.Value)
		require.InDelta(t, roundTrips[len(roundTrips)/2], cluster.Simulator.Now().Sub(startedAt), float64(3*time.Millisecond))
	}
}

// A lost packet delays a TCP stream by a retransmission timeout, or by three if it is lost twice.
func TestDistanceAndRetransmissionsCauseNoElection(t *testing.T) {
	const maxRetransmissionDelay = 600 * time.Millisecond
	t.Parallel()
	cluster, topic := newDistantCluster(t)
	listTerms := func() (terms []raft.Term) {
		for group := range cluster.GetView().Groups() {
			status, _ := cluster.WaitForLeader(group.ID).Host.GetStatus(group.ID)
			terms = append(terms, status.Term)
		}
		return terms
	}
	expected, workload := listTerms(), cluster.StartWorkload(topic.Groups[:3])
	for range 120 {
		setSiteDelays(cluster, maxRetransmissionDelay)
		cluster.Simulator.RunFor(500 * time.Millisecond)
	}
	workload.Finish()
	require.Equal(t, expected, listTerms())
}
