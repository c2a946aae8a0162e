package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

func TestShardsDoNotDisplacePartitions(t *testing.T) {
	c := clusterShape{8, 1, 16, 3}.buildCluster(t)
	placements, err := PlaceInternalGroups(c.getInput(), metadata.CoordinatorShardCount)
	require.NoError(t, err)
	c.applyOperations(metadata.Operation{CreateCoordinators: &metadata.CreateCoordinators{Placements: placements}})
	c.reportGroups(1)
	require.Empty(t, c.executePlan().Operations)

	for range 40 {
		c.rebuildNode(c.pickNode())
		partitionCounts := c.summarizeNodes(func(nodeID identity.NodeID) int {
			return c.countGroups(func(row metadata.Group) bool {
				_, isMember := row.FindMember(nodeID)
				return isMember && row.Kind == statemachine.KindPartition
			})
		})
		require.LessOrEqual(t, partitionCounts.max, partitionCounts.mean+2)
	}
}
