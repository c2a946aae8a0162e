package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (c *testCluster) assessNode(id identity.NodeID, assessment load.Assessment) {
	c.statuses[id] = NodeStatus{IsLive: true, Assessment: assessment}
}

func (c *testCluster) getLeader(groupID identity.GroupID) identity.NodeID {
	g, _ := c.view.GetGroup(groupID)
	return g.PreferredLeader
}

func TestStrainedNodeGivesUpLeadersOnceAndGetsThemBack(t *testing.T) {
	for strain, expectedCount := range map[load.Strain]int{load.Contended: 0, load.Overworked: 16} {
		c := clusterShape{12, 3, 400, 5}.buildCluster(t)
		shares := slices.Repeat([]float64{1.0 / 400}, 400)
		c.assessNode(5, load.Assessment{Strain: strain})
		lateChangeCount := 0
		for round := range 60 {
			c.setNoisyLoad(shares, 60e6, 7e9)
			require.Zero(t, c.settle(), "a quorum hides a slow follower")
			lateChangeCount += c.leaderChangeCount * int(penalizeIf(round >= 30))
		}
		require.Zero(t, lateChangeCount)
		require.InDelta(t, expectedCount, c.countLeaders(5), float64(expectedCount/8))

		c.statuses[5] = NodeStatus{IsLive: true, IsDiskUnknown: true}
		require.Empty(t, c.executePlan().Operations, "plan of a new controller leader")
		c.restoreNode(5)
		c.settle()
		c.requireEven(c.countLeaders, 1)
	}
}

// newHotCluster returns a settled cluster whose first partition is hot.
func newHotCluster(t *testing.T, shape clusterShape) (c *testCluster, hotID identity.GroupID) {
	c, hotID = shape.buildCluster(t), 2
	c.setLoads(GroupLoad{BytesPerSecond: 0.1e6, SizeBytes: 100 << 20})
	c.loads[hotID] = GroupLoad{BytesPerSecond: 8e6, SizeBytes: 8 * gibibyte}
	c.settle()
	return c, hotID
}

func TestHotPartitionLeavesAContendedNodeButNotAnOverworkedOne(t *testing.T) {
	c, hotID := newHotCluster(t, clusterShape{12, 3, 400, 5})
	leaderID := c.getLeader(hotID)
	c.assessNode(leaderID, load.Assessment{Strain: load.Overworked})
	c.settle()
	require.Equal(t, leaderID, c.getLeader(hotID))
	c.assessNode(leaderID, load.Assessment{Strain: load.Contended})
	c.settle()
	require.NotEqual(t, leaderID, c.getLeader(hotID))
}

func TestHotPartitionHasNoLeaderThatReceivesLargeCopies(t *testing.T) {
	c, hotID := newHotCluster(t, clusterShape{4, 1, 200, 3})
	drainedID := identity.NodeID(1)
	for g, _ := c.view.GetGroup(hotID); countVotersOn(g, drainedID) > 0; {
		drainedID++
	}
	// Only the hot partition's leader must receive anything.
	leaderID := c.getLeader(hotID)
	for g := range c.view.GroupsOnNode(drainedID) {
		if countVotersOn(g, leaderID) > 0 {
			c.loads[g.ID] = GroupLoad{}
		}
	}
	c.setState(drainedID, metadata.NodeDraining)
	c.executePlan()
	require.Positive(t, c.countGroups(func(g metadata.Group) bool { return g.Move.Add.NodeID == leaderID }))
	require.NotEqual(t, leaderID, c.getLeader(hotID), "the command that opens the moves also changes the leader")
}

func TestCopiesAvoidHotLeadersAndStrainedNodes(t *testing.T) {
	c, hotID := newHotCluster(t, clusterShape{120, 3, 400, 5})
	for id := identity.NodeID(100); id < 120; id++ {
		c.assessNode(id, load.Assessment{Strain: load.Contended})
	}
	c.setState(50, metadata.NodeDraining)
	c.executePlan()
	require.Positive(t, c.countOpenMoves())
	require.Zero(t, c.countGroups(func(g metadata.Group) bool {
		return g.Move.Add.NodeID == c.getLeader(hotID) || c.statuses[g.Move.Add.NodeID].Strain == load.Contended
	}))
}

func TestControllerLeaderLeadsNoBusyPartition(t *testing.T) {
	for shape, leadsOthers := range map[clusterShape]bool{{6, 1, 120, 3}: true, {60, 3, 400, 5}: false} {
		c := shape.buildCluster(t)
		controllerID := c.getLeader(identity.ControllerGroupID)
		c.setLoads(GroupLoad{BytesPerSecond: 0.1e6})
		var hotID identity.GroupID
		for g := range c.view.GroupsOnNode(controllerID) {
			if g.PreferredLeader == controllerID {
				hotID = g.ID
			}
		}
		c.loads[hotID] = GroupLoad{BytesPerSecond: 8e6}
		c.settle()
		require.NotEqual(t, controllerID, c.getLeader(hotID))
		require.Equal(t, leadsOthers, c.countLeaders(controllerID) > 0)
	}
}

func TestNewNodeFirstGetsTheMostTrafficPerByteAndLeadsIfItHasHeadroom(t *testing.T) {
	c := newTestCluster(t, 1, 7, 1)
	topicIDs := []identity.Token{c.createTopic(200, 3), c.createTopic(200, 3)}
	for g := range c.view.Groups() {
		c.loads[g.ID] = GroupLoad{BytesPerSecond: 0.1e6, SizeBytes: 64 << 20 << (5 * penalizeIf(g.TopicID == topicIDs[0]))}
	}
	id := c.addNode("zone-0")
	c.executePlan()
	require.InEpsilon(t, c.limits.MaxIncomingMoves, c.countGroups(func(g metadata.Group) bool { return g.IsMoving() && g.TopicID == topicIDs[1] }), 0.1)

	c.reportGroups(1)
	c.executePlan()
	require.Zero(t, c.countLeaders(id))
	c.assessNode(id, load.Assessment{HasHeadroom: true, LacksLoopTime: true})
	c.executePlan()
	require.Zero(t, c.countLeaders(id))
	c.assessNode(id, load.Assessment{HasHeadroom: true})
	c.executePlan()
	require.Positive(t, c.countOpenMoves())
	require.GreaterOrEqual(t, c.countLeaders(id), 20)
	c.finishChanges()
	require.InEpsilon(t, 150, c.copyCount, 0.05)
}

func TestRefillOfADenseClusterOpensMoreMovesOfSmallReplicas(t *testing.T) {
	for sizeBytes, expectedFactor := range map[int64]int{1 << 20: smallMoveFactor, 32 << 20: 1} {
		c := newTestCluster(t, 1, 6, 1)
		c.createTopic(2*groupsPerLimit, 1)
		for g := range c.view.Groups() {
			c.loads[g.ID] = GroupLoad{SizeBytes: sizeBytes}
		}
		c.addNode("zone-0")
		c.executePlan()
		c.executePlan()
		require.Equal(t, expectedFactor*2*c.limits.MaxIncomingMoves, c.countOpenMoves())
	}
}
