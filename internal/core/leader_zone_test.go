package core_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestLeadersStayInTheZoneOfTheirTopicWhileItHasAReplica(t *testing.T) {
	t.Parallel()
	nodeCount := 0
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 6, Configure: func(config *core.Config) {
		config.Zone = fmt.Sprint("zone-", nodeCount%3)
		nodeCount++
	}})
	zoned := cluster.CreateTopic("zoned", 12, metadata.TopicSettings{ReplicaCount: 3, LeaderZone: "zone-1"})
	other := cluster.CreateTopic("other", 24, metadata.TopicSettings{ReplicaCount: 3})
	countLeaders := func(topic metadata.Topic) map[string]int {
		cluster.WaitUntilBalanced()
		counts := map[string]int{}
		for _, groupID := range topic.Groups {
			counts[cluster.WaitForLeader(groupID).Config.Zone]++
		}
		return counts
	}
	setZone := func(zone string) error {
		_, err := cluster.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: zoned.ID, LeaderZone: &zone}})
		return err
	}
	require.Equal(t, map[string]int{"zone-1": 12}, countLeaders(zoned))
	require.Len(t, countLeaders(other), 3)
	cluster.Nodes[1].Rebuild()
	require.Equal(t, map[string]int{"zone-1": 12}, countLeaders(zoned))

	cluster.Nodes[4].Kill()
	for _, groupID := range zoned.Groups {
		require.NoError(t, cluster.WaitForLeader(groupID).Append(groupID, "value").Err)
	}
	cluster.Nodes[4].Start()
	require.Equal(t, map[string]int{"zone-1": 12}, countLeaders(zoned))

	require.ErrorContains(t, setZone("zone-3"), `one of ["zone-0" "zone-1" "zone-2"]`)
	require.NoError(t, setZone("zone-2"))
	require.Equal(t, map[string]int{"zone-2": 12}, countLeaders(zoned))
	require.NoError(t, setZone(""))
	require.Equal(t, map[string]int{"zone-0": 4, "zone-1": 4, "zone-2": 4}, countLeaders(zoned))
}
