package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func countVotersOn(g metadata.Group, nodeIDs ...identity.NodeID) (count int) {
	for _, nodeID := range nodeIDs {
		if member, isMember := g.FindMember(nodeID); isMember && member != g.Move.Add {
			count++
		}
	}
	return count
}

func TestOnlyGroupsThatTheNextFailureWouldStopAreRepairedEarly(t *testing.T) {
	c := newTestCluster(t, 1, 13, 1)
	c.createTopic(39, 3)
	c.createTopic(39, 5)
	c.stopNode(2, c.limits.RiskTimeout-1)
	require.True(t, c.executePlan().IsEmpty())

	for _, lostIDs := range [][]identity.NodeID{{2}, {2, 3}} {
		c.stopNode(lostIDs[len(lostIDs)-1], c.limits.RiskTimeout)
		c.executePlan()
		for g := range c.view.Groups() {
			isAtRisk := countVotersOn(g, lostIDs...) == len(g.Voters)/2
			require.Equal(t, isAtRisk, g.MoveReason == metadata.ReasonRepair, "group %d with voters %v", g.ID, g.Voters)
		}
		c.settleSafely()
	}
	require.Positive(t, c.view.CountReplicas(2))
}

func TestDenseNodeIsRepairedAfterTheDurationOfItsRepairOrASecondFailure(t *testing.T) {
	for _, hasSecondFailure := range []bool{false, true} {
		c := newTestCluster(t, 1, 6, 1)
		c.createTopic(12_000, 3)
		countRepairs := func() int {
			c.executePlan()
			return c.countGroups(func(g metadata.Group) bool { return g.MoveReason == metadata.ReasonRepair })
		}
		repairTime := time.Duration(c.view.CountReplicas(2)) * moveOverhead
		require.Greater(t, repairTime, c.limits.RiskTimeout)
		c.stopNode(2, repairTime-1)
		require.Zero(t, countRepairs())

		if hasSecondFailure {
			c.stopNode(3, time.Second)
		} else {
			c.stopNode(2, repairTime)
		}
		require.Positive(t, countRepairs())
	}
}

func TestRepairByRiskKeepsTheDiskLimit(t *testing.T) {
	c := newTestCluster(t, 1, 4, 1)
	c.createTopic(8, 3)
	for id := range identity.NodeID(3) {
		c.statuses[id+1] = NodeStatus{IsLive: true, DiskUsedBytes: 86, DiskCapacityBytes: 100}
	}
	c.stopNode(4, c.limits.RiskTimeout)
	require.True(t, c.executePlan().IsEmpty())
}

func TestRepairByRiskAbortsAMoveThatCannotEndTheRisk(t *testing.T) {
	c := newTestCluster(t, 1, 9, 1)
	c.createTopic(45, 3)
	c.setState(1, metadata.NodeDraining)
	c.executePlan()
	c.stopNode(2, c.limits.RiskTimeout)
	c.executePlan()
	isStuck := func(g metadata.Group) bool {
		return len(g.Voters) == 3 && g.Move.Remove.NodeID == 1 && countVotersOn(g, 2) == 1
	}
	require.Positive(t, c.countGroups(isStuck))
	require.Zero(t, c.countGroups(func(g metadata.Group) bool { return isStuck(g) && !g.Move.IsAborting }))
}

func TestLaggingVoterIsReplacedUnlessManyNodesLag(t *testing.T) {
	for _, laggingIDs := range [][]identity.NodeID{{2}, {2, 5}} {
		c := newTestCluster(t, 1, 8, 1)
		c.createTopic(16, 3)
		for _, nodeID := range laggingIDs {
			status := NodeStatus{IsLive: true, WasLagging: true}
			for g := range c.view.GroupsOnNode(nodeID) {
				status.LaggingGroupIDs = []identity.GroupID{g.ID}
			}
			c.statuses[nodeID] = status
		}
		c.settle()
		g, _ := c.view.GetGroup(c.statuses[2].LaggingGroupIDs[0])
		require.Len(t, g.Voters, 3)
		require.Equal(t, len(laggingIDs)-1, countVotersOn(g, 2))
	}
}

func TestLostNodesNeverAccumulateIntoAnOutage(t *testing.T) {
	c := newTestCluster(t, 1, 12, 1)
	c.createTopic(12, 5)
	for range 60 { // the machines that were lost earlier in the day
		c.stopNode(c.addNode("zone-0"), time.Hour)
	}
	for id := range identity.NodeID(5) {
		c.stopNode(id+1, c.limits.RiskTimeout)
		c.settleSafely()
		require.Empty(t, c.executePlan().OutageNodeIDs)
	}
}

func TestDrainTakesOnlyItsOwnGroupsOffARestartingNode(t *testing.T) {
	c := clusterShape{9, 1, 72, 3}.buildScatteredCluster(t)
	expectedCount := c.countGroups(func(g metadata.Group) bool { return countVotersOn(g, 8) == 1 && countVotersOn(g, 9) == 0 })
	c.statuses[8] = NodeStatus{Downtime: time.Minute, IsExpectedBack: true}
	c.setState(9, metadata.NodeDraining)
	c.executePlan()
	c.settleSafely()
	require.Equal(t, expectedCount, c.view.CountReplicas(8))
}
