package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (c *testCluster) requireEvenTopics(leaderTolerance int) {
	c.t.Helper()
	for row := range c.view.Topics() {
		c.requireEven(func(id identity.NodeID) int {
			return c.countGroups(func(g metadata.Group) bool {
				_, isMember := g.FindMember(id)
				return isMember && g.TopicID == row.ID
			})
		}, 1)
		c.requireEven(func(id identity.NodeID) int {
			return c.countGroups(func(g metadata.Group) bool { return g.PreferredLeader == id && g.TopicID == row.ID })
		}, leaderTolerance)
	}
	c.requireEven(c.view.CountReplicas, 1)
	c.requireEven(c.countLeaders, leaderTolerance)
}

func TestReplicasAndLeadersStayEvenWithinEachTopic(t *testing.T) {
	// Leadership passes only between the voters of a group, so on many nodes a difference of 2 can remain.
	for shape, leaderTolerance := range map[clusterShape]int{{3, 1, 24, 3}: 1, {3, 1, 24, 1}: 1, {6, 1, 24, 3}: 2, {8, 1, 50, 5}: 1, {12, 1, 100, 5}: 2, {12, 1, 6, 3}: 2} {
		t.Run(shape.String(), func(t *testing.T) {
			c := newTestCluster(t, 1, shape.nodeCount, shape.zoneCount)
			for range 4 {
				c.createTopic(shape.groupCount, shape.replicaCount)
				require.Empty(t, c.executePlan().Operations)
			}
			c.requireEvenTopics(leaderTolerance)
			id := c.addNode("zone-0")
			moveCount := c.settle()
			require.InEpsilon(t, c.view.CountReplicas(id), moveCount, 0.1)
			for range 5 {
				c.requireEvenTopics(leaderTolerance)
				c.rebuildNode(c.pickNode())
			}
		})
	}
}
