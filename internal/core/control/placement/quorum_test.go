package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// requireSafeMoves checks each move that was opened after baseVersion, keeps a down voter and removes none:
// the resulting voters must keep a majority if one more of them fails.
func (c *testCluster) requireSafeMoves(baseVersion uint64) {
	c.t.Helper()
	isDown := func(member identity.Member) bool { return !c.statuses[member.NodeID].IsLive }
	for g := range c.view.Groups() {
		if !g.IsMoving() || g.Move.IsAborting || g.Move.Version <= baseVersion || !g.Move.Remove.IsZero() && isDown(g.Move.Remove) {
			continue
		}
		voters := slices.DeleteFunc(slices.Collect(g.Members()), func(member identity.Member) bool { return member == g.Move.Remove })
		voterCount := len(voters)
		downCount := voterCount - len(slices.DeleteFunc(voters, isDown))
		if g.Move.Remove.IsZero() {
			voterCount = c.view.GetTargetReplicaCount(g) // the end of the growth
		}
		if liveCount := voterCount - downCount; downCount > 0 {
			require.Greater(c.t, 2*(liveCount-1), voterCount, "group %d would have %d live voters of %d", g.ID, liveCount, voterCount)
		}
	}
}

// settleSafely is settle with requireSafeMoves after each plan.
func (c *testCluster) settleSafely() {
	c.t.Helper()
	for range 500 {
		baseVersion := c.view.Version
		isEmpty := c.executePlan().IsEmpty()
		if c.requireSafeMoves(baseVersion); c.reportGroups(0.7) == 0 && isEmpty {
			return
		}
	}
	c.t.Fatal("placement did not converge")
}

func TestDrainReplacesADownVoterBeforeTheLiveOne(t *testing.T) {
	c := newTestCluster(t, 1, 7, 1)
	c.createTopic(70, 3)
	c.stopNode(2, time.Second)
	c.setState(3, metadata.NodeDraining)
	replicaCount := c.view.CountReplicas(2)
	c.settleSafely()
	require.Equal(t, replicaCount, c.view.CountReplicas(2), "a restart moves nothing")
	require.Contains(t, c.executePlan().Blockers[0].String(), "another voter is down")

	c.stopNode(2, time.Minute)
	c.settleSafely()
	require.Zero(t, c.view.CountReplicas(3))
}

func TestRebalancingLeavesGroupsWithoutASpareVoterAlone(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.createTopic(60, 3)
	c.stopNode(2, time.Minute)
	addedID := c.addNode("zone-0")
	c.settleSafely()
	require.Positive(t, c.view.CountReplicas(addedID))
}

func TestInternalGroupDropsADownVoterBeforeTheDrainedOne(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	c.createTopic(10, 3)
	c.stopNode(5, time.Minute)
	c.setState(1, metadata.NodeDraining)
	c.settleSafely()
	require.Zero(t, c.view.CountReplicas(1))
	require.Equal(t, 3, c.countControllerVoters())

	c.restoreNode(5)
	c.settleSafely()
	require.Equal(t, 4, c.countControllerVoters())
}

func TestMoveIsAbortedOnceItWouldEndangerTheQuorum(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	topicID := c.createTopic(5, 5)
	c.setState(3, metadata.NodeDraining)
	c.setReplicaCount(topicID, 3)
	c.executePlan()
	c.setState(3, metadata.NodeActive)
	for _, downtime := range []time.Duration{c.limits.MoveTargetTimeout - 1, c.limits.MoveTargetTimeout} {
		require.Zero(t, c.countGroups(func(g metadata.Group) bool { return g.Move.IsAborting }), "a restart discards no move")
		c.stopNode(4, downtime)
		c.stopNode(5, downtime)
		c.executePlan()
	}
	c.requireSafeMoves(0)
	c.settleSafely()
	require.Equal(t, 1, c.view.CountReplicas(5), "only the controller group")
}

func TestGroupGrowsToFiveBesideADownVoter(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	topicID := c.createTopic(5, 3)
	replicaCount := c.view.CountReplicas(2)
	c.stopNode(2, time.Minute)
	c.setReplicaCount(topicID, 5)
	c.settleSafely()
	require.Equal(t, replicaCount, c.countGroups(func(g metadata.Group) bool { return len(g.Voters) == 5 }))
}

func TestEarlyReplacementTakesOverTheInternalReplicasOfADeadNode(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		c := newTestCluster(t, 1, nodeCount, 1)
		c.createTopic(6, 3)
		c.addNode("zone-0")
		c.settle()
		c.stopNode(2, testDeadNodeTimeout)
		c.settleSafely()
		require.Zero(t, c.view.CountReplicas(2))
		require.Equal(t, nodeCount, c.countControllerVoters())
		require.Empty(t, c.executePlan().Blockers)
	}
}

func TestInternalGroupsSurviveTheLossOfAnyZone(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.createTopic(6, 3)
	for _, step := range []struct {
		zone          string
		expectedCount int
	}{{"zone-0", 3}, {"zone-1", 5}} {
		c.addNode(step.zone)
		c.settleSafely()
		require.Equal(t, step.expectedCount, c.countControllerVoters())
		c.requireOptimalGroups()
	}
	c.setState(c.view.LastNodeID, metadata.NodeRemoving)
	c.settleSafely()
	require.Equal(t, 3, c.countControllerVoters())
	c.requireOptimalGroups()
}

func TestInternalGroupsSurviveTheLossOfTheOnlyZoneWithSeveralNodes(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.addNode("zone-0")
	c.addNode("zone-0")
	c.settle()
	knownbug.ExpectFailure(t, "uneven-zones-stop-internal-groups", "zone-0 has a majority", func(t require.TestingT) {
		require.Equal(t, 3, c.countControllerVoters(), "zone-0 has a majority")
	})
}
