package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// placeTopic returns the creation of a topic of 10 partitions, and the number of group loads that placer has read for it.
func (c *testCluster) placeTopic(placer *Placer) (creation metadata.Operation, readCount int) {
	input, id := c.getInput(), identity.NewToken(c.random)
	input.GetGroupLoad = func(identity.GroupID) GroupLoad {
		readCount++
		return GroupLoad{}
	}
	placements, err := placer.PlaceGroups(input, id, 10, 3)
	require.NoError(c.t, err)
	return metadata.Operation{CreateTopic: &metadata.CreateTopic{
		ID: id, Name: fmt.Sprintf("topic-%x", id), Placements: placements, Settings: c.view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: 3}),
	}}, readCount
}

func TestConcurrentCreationsReadTheClusterOnceAndStayBalanced(t *testing.T) {
	for _, shape := range []clusterShape{{7, 1, minReusedGroupCount, 3}, {40, 3, minReusedGroupCount, 3}} {
		c, totalReadCount := shape.buildCluster(t), 0
		var placer Placer
		for range 10 {
			var creations []metadata.Operation
			for range 8 {
				creation, readCount := c.placeTopic(&placer)
				creations, totalReadCount = append(creations, creation), totalReadCount+readCount
			}
			c.reportGroups(1)
			c.applyOperations(creations...)
		}
		require.Equal(t, shape.groupCount+1, totalReadCount)
		c.reportGroups(1)
		require.Zero(t, c.settle(), shape)
	}
}

func TestPlacerNoticesThatANodeIsNoTarget(t *testing.T) {
	for name, change := range map[string]func(*testCluster){
		"drain":   func(c *testCluster) { c.setState(3, metadata.NodeDraining) },
		"failure": func(c *testCluster) { c.stopNode(3, 0) },
		"disk":    func(c *testCluster) { c.statuses[3] = NodeStatus{IsLive: true, IsDiskExhausted: true} },
	} {
		c := clusterShape{5, 1, minReusedGroupCount, 3}.buildCluster(t)
		var placer Placer
		c.placeTopic(&placer)
		change(c)
		creation, _ := c.placeTopic(&placer)
		for _, nodeIDs := range creation.CreateTopic.Placements {
			require.NotContains(t, nodeIDs, identity.NodeID(3), name)
		}
	}
}
