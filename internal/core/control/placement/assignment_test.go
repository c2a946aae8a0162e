package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func newAssignableCluster(t *testing.T, seed uint64, nodeCount, zoneCount int) *testCluster {
	previous := testVersions
	t.Cleanup(func() { testVersions = previous })
	testVersions = version.Range{Min: version.V4, Max: version.V4}
	return newTestCluster(t, seed, nodeCount, zoneCount)
}

// assignTopic gives every partition the same nodes.
func (c *testCluster) assignTopic(topicID identity.Token, nodeIDs ...identity.NodeID) (err error) {
	topic, _ := c.view.GetTopicByID(topicID)
	alteration := &metadata.AlterTopic{ID: topicID}
	if len(nodeIDs) > 0 {
		alteration.ReplicaCount = new(len(nodeIDs))
	}
	for index := range topic.Groups {
		alteration.Assignments = append(alteration.Assignments, metadata.Assignment{Partition: int32(index), Nodes: nodeIDs})
	}
	c.view, _, err = c.view.ApplyCommand(c.view.NewCommand(metadata.Operation{AlterTopic: alteration}))
	return err
}

// countAssignedGroups requires that each assignment is in effect, and that it survives the encoding of the view.
func (c *testCluster) countAssignedGroups() int {
	decoded, err := metadata.DecodeView(c.view.Encode())
	require.NoError(c.t, err)
	return c.countGroups(func(g metadata.Group) bool {
		actual, _ := decoded.GetGroup(g.ID)
		require.Equal(c.t, g, actual)
		require.False(c.t, g.IsReassigning(), "%+v", g)
		require.True(c.t, g.AssignedNodes == nil || g.PreferredLeader == g.AssignedNodes[0], "%+v", g)
		return g.AssignedNodes != nil
	})
}

func TestAssignmentCopiesOnlyToItsNodesAndOutranksBalance(t *testing.T) {
	c := newAssignableCluster(t, 1, 9, 1)
	topicID := c.createTopic(200, 3)
	for _, nodeIDs := range [][]identity.NodeID{{7, 8, 9}, {2, 3, 4, 5, 9}, {3, 2, 4, 5, 9}, {1}} {
		expectedCopyCount := 0
		for _, nodeID := range nodeIDs {
			expectedCopyCount += c.countGroups(func(g metadata.Group) bool {
				_, isMember := g.FindMember(nodeID)
				return g.TopicID == topicID && !isMember
			})
		}
		require.NoError(t, c.assignTopic(topicID, nodeIDs...))
		c.settle()
		require.Equal(t, 200, c.countAssignedGroups())
		require.InDelta(t, expectedCopyCount, c.copyCount, metadata.InternalReplicaCount, "only the controller group may move too")
	}
	require.NoError(t, c.assignTopic(topicID))
	c.settle()
	c.requireEven(c.view.CountReplicas, 1)
}

func TestAssignmentEndsForTheSafetyOfItsPartition(t *testing.T) {
	for name, cause := range map[string]func(*testCluster, identity.Token){
		"drain":         func(c *testCluster, _ identity.Token) { c.setState(2, metadata.NodeDraining) },
		"risk":          func(c *testCluster, _ identity.Token) { c.stopNode(2, time.Minute) },
		"replica count": func(c *testCluster, topicID identity.Token) { c.setReplicaCount(topicID, 5) },
		"full disk": func(c *testCluster, _ identity.Token) {
			c.updateStatuses = func() {
				for row := range c.view.Nodes() {
					c.statuses[row.ID] = NodeStatus{IsLive: true, DiskCapacityBytes: 100, DiskUsedBytes: 95 * penalizeIf(row.ID == 2)}
				}
			}
		},
	} {
		c := newAssignableCluster(t, 1, 6, 1)
		topicID := c.createTopic(4, 3)
		require.NoError(t, c.assignTopic(topicID, 2, 3, 4))
		c.settle()
		cause(c, topicID)
		c.settleSafely()
		require.Zero(t, c.countAssignedGroups(), name)
	}
}

func TestAssignmentWaitsForItsNodeAndItsCancellationAbortsTheMove(t *testing.T) {
	c := newAssignableCluster(t, 1, 3, 1)
	topicID := c.createTopic(1, 3)
	addedID := c.addNode("zone-0")
	c.settle()
	group, _ := c.view.GetGroup(c.view.LastGroupID)
	nodeIDs := slices.DeleteFunc([]identity.NodeID{1, 2, 3, addedID}, func(id identity.NodeID) bool { return id == group.Voters[0].NodeID })
	targetID := nodeIDs[slices.IndexFunc(nodeIDs, func(id identity.NodeID) bool { _, isMember := group.FindMember(id); return !isMember })]
	require.NoError(t, c.assignTopic(topicID, nodeIDs...))
	c.stopNode(targetID, time.Second)
	requireBlocked(t, c.executePlan(), CauseAssignedNodeUnfit)
	c.restoreNode(targetID)
	c.executePlan()
	require.NoError(t, c.assignTopic(topicID))
	group, _ = c.view.GetGroup(group.ID)
	require.True(t, group.Move.IsAborting)
}

func TestUnsafeAssignmentIsRefused(t *testing.T) {
	c := newAssignableCluster(t, 1, 6, 3)
	topicID := c.createTopic(2, 3)
	c.setState(6, metadata.NodeDraining)
	for message, nodeIDs := range map[string][]identity.NodeID{"twice": {1, 2, 2}, "draining": {1, 2, 6}, "ID 9": {1, 2, 9}, "spread": {1, 2, 4}} {
		err := c.assignTopic(topicID, nodeIDs...)
		require.ErrorIs(t, err, metadata.ErrInvalidAssignment)
		require.ErrorContains(t, err, message)
	}
	c.statuses[1] = NodeStatus{IsLive: true, MaxReplicaCount: c.view.CountReplicas(1) + 1}
	require.NoError(t, CheckNewGroups(c.getInput(), [][]identity.NodeID{{1}, {2}}))
	require.ErrorIs(t, CheckNewGroups(c.getInput(), [][]identity.NodeID{{1}, {1}}), ErrMemoryLimit)
	c.stopNode(2, 0)
	require.ErrorIs(t, CheckNewGroups(c.getInput(), [][]identity.NodeID{{2}}), ErrInsufficientNodes)
}

func TestAssignmentsConvergeSafelyAfterRandomEvents(t *testing.T) {
	assignedCount := 0
	for seed := range uint64(150) {
		zoneCount := 1 + int(seed%3)
		c := newAssignableCluster(t, seed, 5+int(seed%7), zoneCount)
		topicIDs := []identity.Token{c.createTopic(1+c.random.IntN(20), 3)}
		for range 20 {
			topicIDs = c.injectRandomEvent(zoneCount, topicIDs)
			nodeIDs := []identity.NodeID{c.pickNode().ID, c.pickNode().ID, c.pickNode().ID}
			_ = c.assignTopic(topicIDs[c.random.IntN(len(topicIDs))], nodeIDs[:c.random.IntN(4)]...) // a refusal is a valid result
			baseVersion := c.view.Version
			c.executePlan()
			c.requireSafeMoves(baseVersion)
			c.reportGroups(c.random.Float64())
		}
		for row := range c.view.Nodes() {
			c.restoreNode(row.ID)
		}
		c.settleSafely()
		assignedCount += c.countAssignedGroups()
	}
	require.Positive(t, assignedCount)
}
