package placement

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func TestDrainMovesAllLeadersAtOnceAndReplicasInTwoRounds(t *testing.T) {
	c := newTestCluster(t, 1, 8, 1)
	c.createTopic(400, 5)
	c.setState(3, metadata.NodeDraining)

	requireBlocked(t, c.executePlan(), CauseMoveLimit)
	require.Zero(t, c.countLeaders(3))
	require.Equal(t, c.limits.MaxOutgoingMoves, c.countOpenMoves())
	require.True(t, c.executePlan().IsEmpty(), "open moves count toward the limit")

	c.reportGroups(1)
	c.executePlan()
	c.reportGroups(1)
	require.Zero(t, c.view.CountReplicas(3))
	require.Zero(t, c.settle())
	require.False(t, c.view.IsNodeRetired(3))
}

func TestRemovalWaitsForReplacementWhenNodeCountEqualsReplicaCount(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	c.createTopic(10, 5)
	c.setState(2, metadata.NodeRemoving)
	require.Zero(t, c.settle())
	require.Equal(t, 5, c.countControllerVoters())
	blockers := c.executePlan().Blockers
	require.Len(t, blockers, 1)
	require.Equal(t, `topic-14/0 and 9 more cannot move off node "host-2" (ID 2): `+string(CauseNoTarget), blockers[0].String())

	c.addNode("zone-0")
	require.Equal(t, 11, c.settle())
	require.True(t, c.view.IsNodeRetired(2))
}

func TestReplacementReceivesReplicasWithoutWaitingForTimeout(t *testing.T) {
	for _, nodeCount := range []int{5, 8, 12} {
		c := newTestCluster(t, 1, nodeCount, 1)
		c.createTopic(400, 5)
		replicaCount := c.view.CountReplicas(2)
		replacement := c.replaceNode(2)
		require.InDelta(t, replicaCount, c.settle(), 1)
		require.InDelta(t, replicaCount, c.view.CountReplicas(replacement), 1)
		require.True(t, c.view.IsNodeRetired(2))
	}
}

func TestReplacedMajorityStaysUntilItsQuorumReturns(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	c.createTopic(4, 5)
	for id := range identity.NodeID(3) {
		c.replaceNode(id + 1)
	}
	require.Zero(t, c.settle())
	requireBlocked(t, c.executePlan(), CauseNoQuorum)
	require.Equal(t, 8, c.view.CountNodes())

	c.restoreNode(1)
	require.Equal(t, 15, c.settle())
	require.Equal(t, 5, c.view.CountNodes())
}

func TestControllerGroupFollowsClusterSize(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.createTopic(6, 1)
	for nodeCount := 2; nodeCount <= 7; nodeCount++ {
		c.addNode("zone-0")
		c.settle()
		require.Equal(t, min(nodeCount, 5), c.countControllerVoters())
	}
	for id := identity.NodeID(1); id < 7; id++ {
		c.setState(id, metadata.NodeRemoving)
		c.settle()
		require.True(t, c.view.IsNodeRetired(id))
		require.Equal(t, min(c.view.CountNodes(), 5), c.countControllerVoters())
	}
}

func TestDeadNodeIsRepairedRefilledOrRetired(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.createTopic(60, 5)
	replicaCount := c.view.CountReplicas(4)
	c.stopNode(4, testDeadNodeTimeout-1)
	require.True(t, c.executePlan().IsEmpty())
	c.stopNode(4, testDeadNodeTimeout)
	require.Equal(t, replicaCount, c.settle())

	c.restoreNode(4)
	c.settle()
	c.requireEven(c.view.CountReplicas, 1)

	c.stopNode(4, 23*time.Hour)
	c.settle()
	require.False(t, c.view.IsNodeRetired(4))
	c.stopNode(4, 24*time.Hour)
	c.settle()
	require.True(t, c.view.IsNodeRetired(4))
}

func TestDeadEmptyNodeDoesNotBlockControllerGroup(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	c.stopNode(c.addNode("zone-0"), time.Minute)
	require.Equal(t, Plan{InternalReplicaCount: 3}, c.executePlan())
}

func TestRepairStartsWithMostEndangeredGroups(t *testing.T) {
	c := newTestCluster(t, 1, 8, 1)
	c.createTopic(80, 5)
	c.limits.MaxOutgoingMoves = 3
	c.stopNode(1, time.Hour)
	c.stopNode(7, time.Hour)
	c.executePlan()
	require.GreaterOrEqual(t, c.countOpenMoves(), 3)
	require.Zero(t, c.countGroups(func(g metadata.Group) bool {
		_, hasFirst := g.FindMember(1)
		_, hasSecond := g.FindMember(7)
		return g.IsMoving() && (!hasFirst || !hasSecond)
	}))
}

func TestOutageDelaysAndThenLimitsRepair(t *testing.T) {
	for name, downNodes := range map[string][]identity.NodeID{"whole zone": {1, 5, 9}, "over a third": {1, 2, 7, 8, 11}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 12, 4)
			c.createTopic(120, 5)
			setDowntime := func(downtime time.Duration) {
				for _, id := range downNodes {
					c.stopNode(id, downtime)
				}
			}
			setDowntime(testDeadNodeTimeout + c.limits.OutageDelay - 1)
			blockers := c.executePlan().Blockers
			require.Equal(t, CauseOutage, blockers[len(blockers)-1].Cause)
			require.Zero(t, c.countOpenMoves())

			setDowntime(testDeadNodeTimeout + c.limits.OutageDelay)
			c.executePlan()
			c.executePlan()
			require.Equal(t, c.limits.MaxOutageRepairs, c.countOpenMoves())
			c.settle()
			for _, blocker := range c.executePlan().Blockers {
				require.Equal(t, CauseNoQuorum, blocker.Cause)
			}
		})
	}
}

func TestObsoleteMovesAreAborted(t *testing.T) {
	var topicID identity.Token
	addNode := func(c *testCluster) { c.addNode("zone-0") }
	for name, test := range map[string]struct{ start, cancel func(*testCluster) }{
		"undrain": {
			func(c *testCluster) { c.setState(2, metadata.NodeDraining) },
			func(c *testCluster) { c.setState(2, metadata.NodeActive) },
		},
		"dead node returns": {func(c *testCluster) { c.stopNode(2, time.Hour) }, func(c *testCluster) { c.restoreNode(2) }},
		"target dies":       {addNode, func(c *testCluster) { c.stopNode(7, c.limits.MoveTargetTimeout) }},
		"target drains":     {addNode, func(c *testCluster) { c.setState(7, metadata.NodeDraining) }},
		"target fills": {addNode, func(c *testCluster) {
			c.statuses[7] = NodeStatus{IsLive: true, DiskUsedBytes: 94, DiskCapacityBytes: 100}
		}},
		"growth reverted": {func(c *testCluster) { c.setReplicaCount(topicID, 4) }, func(c *testCluster) { c.setReplicaCount(topicID, 3) }},
		"shrink reverted": {func(c *testCluster) { c.setReplicaCount(topicID, 2) }, func(c *testCluster) { c.setReplicaCount(topicID, 3) }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 6, 1)
			topicID = c.createTopic(30, 3)
			test.start(c)
			c.executePlan()
			// Moves that rebalance the original nodes remain valid.
			isObsolete := func(g metadata.Group) bool {
				return g.IsMoving() && (g.MoveReason != metadata.ReasonRebalance || g.Move.Add.NodeID == 7)
			}
			require.Positive(t, c.countGroups(isObsolete))
			require.True(t, c.executePlan().IsEmpty())

			test.cancel(c)
			c.executePlan()
			for g := range c.view.Groups() {
				require.Equal(t, isObsolete(g), g.Move.IsAborting)
			}
			c.settle()
			c.requireOptimalGroups()
		})
	}
}

func TestMovesSurviveRestartOfTheirTarget(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.createTopic(30, 3)
	id := c.addNode("zone-0")
	c.executePlan()
	c.stopNode(id, 10*time.Second)
	require.True(t, c.executePlan().IsEmpty())
}

func TestReplicaCountChangeTakesFewMoves(t *testing.T) {
	c := newTestCluster(t, 1, 9, 3)
	topicID := c.createTopic(90, 3)
	for _, replicaCount := range []int{5, 3, 1} {
		c.setReplicaCount(topicID, replicaCount)
		require.InDelta(t, 180, c.settle(), 10)
		c.requireOptimalGroups()
		c.requireEven(c.view.CountReplicas, 1)
	}
}

func TestFullDisksReceiveNothing(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	c.createTopic(10, 5)
	for id := range identity.GroupID(10) {
		c.loads[id+2] = GroupLoad{SizeBytes: 100}
	}
	id := c.addNode("zone-0")
	c.statuses[id] = NodeStatus{IsLive: true, DiskUsedBytes: 500, DiskCapacityBytes: 1000}
	c.setState(1, metadata.NodeDraining)
	requireBlocked(t, c.executePlan(), CauseDiskFull)
	c.executePlan()
	require.Equal(t, 4, c.view.CountReplicas(id), "three partitions and the empty controller group")

	c.statuses[id] = NodeStatus{IsLive: true, DiskUsedBytes: 900, DiskCapacityBytes: 1000}
	_, err := PlaceGroups(c.getInput(), identity.Token{}, 1, 5)
	require.ErrorIs(t, err, ErrInsufficientNodes)
	require.ErrorContains(t, err, "at most 85% of their disks")
}

func TestCreatingGroupIsReplacedWhenMemberIsUnreachable(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.startTopic(12, 5)
	c.stopNode(6, c.limits.CreationTimeout-1)
	require.True(t, c.executePlan().IsEmpty())

	c.stopNode(5, c.limits.CreationTimeout)
	c.stopNode(6, c.limits.CreationTimeout)
	requireBlocked(t, c.executePlan(), CauseNoTarget)

	c.restoreNode(5)
	c.executePlan()
	require.Zero(t, c.view.CountReplicas(6))
	require.Equal(t, 13, c.view.CountGroups())
	require.Zero(t, c.settle())
}

func TestDrainStartsWithTheLargestGroupsAndSpreadsTheirBytes(t *testing.T) {
	c := clusterShape{12, 1, 400, 5}.buildCluster(t)
	for g := range c.view.Groups() {
		c.loads[g.ID] = GroupLoad{SizeBytes: int64(24e6 * c.random.ExpFloat64())}
	}
	delete(c.loads, identity.ControllerGroupID)
	c.setState(9, metadata.NodeDraining)
	receivedBytes, totalBytes, minOpenedBytes := map[identity.NodeID]int64{}, int64(0), int64(math.MaxInt64)
	for c.view.CountReplicas(9) > 0 {
		c.executePlan()
		limitBytes := minOpenedBytes
		for g := range c.view.GroupsOnNode(9) {
			if sizeBytes := c.loads[g.ID].SizeBytes; g.IsMoving() {
				require.Less(t, sizeBytes, limitBytes)
				receivedBytes[g.Move.Add.NodeID] += sizeBytes
				totalBytes, minOpenedBytes = totalBytes+sizeBytes, min(minOpenedBytes, sizeBytes)
			}
		}
		c.reportGroups(1)
	}
	require.Less(t, float64(slices.Max(slices.Collect(maps.Values(receivedBytes))))/float64(totalBytes), 0.12)
}
