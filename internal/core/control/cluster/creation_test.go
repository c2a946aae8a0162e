package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestNewTopicTakesFewViewsAndNoRetry(t *testing.T) {
	t.Parallel()
	const topicCount = 10
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 30, Configure: configureZones()})
	c.Simulator.RunFor(3 * time.Second)
	initialVersion, startTime := c.GetView().Version, c.Simulator.Now()
	for index := range topicCount {
		c.CreateTopic(fmt.Sprint("topic-", index), 25, metadata.TopicSettings{ReplicaCount: 3})
	}
	require.Less(t, c.GetView().Version-initialVersion, uint64(6*topicCount), "each took ten views with one command per report")
	require.Less(t, c.Simulator.Now().Sub(startTime), topicCount*90*time.Millisecond, "in simulated time; each took 110 ms with a lost pre-vote")
}
