package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

type clusterShape struct{ nodeCount, zoneCount, groupCount, replicaCount int }

var testShapes = []clusterShape{
	{6, 1, 6, 3}, {8, 1, 400, 5}, {12, 3, 400, 5}, {10, 3, 100, 3}, {13, 2, 50, 5}, {120, 1, 400, 5}, {120, 3, 400, 5},
}

func (s clusterShape) String() string {
	return fmt.Sprintf("%d nodes,%d zones,%dx%d", s.nodeCount, s.zoneCount, s.groupCount, s.replicaCount)
}

func (s clusterShape) buildCluster(t testing.TB) *testCluster {
	c := newTestCluster(t, 1, s.nodeCount, s.zoneCount)
	for remaining := s.groupCount; remaining > 0; remaining -= metadata.MaxPartitionCount {
		c.createTopic(min(remaining, metadata.MaxPartitionCount), s.replicaCount)
	}
	return c
}

// buildScatteredCluster returns a cluster in which each node follows every other.
func (s clusterShape) buildScatteredCluster(t testing.TB) *testCluster {
	c, placements := newTestCluster(t, 1, s.nodeCount, s.zoneCount), make([][]identity.NodeID, s.groupCount)
	for index := range placements {
		placements[index] = []identity.NodeID{identity.NodeID(1 + index%s.nodeCount)}
		for followerIndex := range s.replicaCount - 1 {
			distance := 1 + (index/s.nodeCount+followerIndex)%(s.nodeCount-1)
			placements[index] = append(placements[index], identity.NodeID(1+(index+distance)%s.nodeCount))
		}
	}
	c.applyOperations(metadata.Operation{CreateTopic: &metadata.CreateTopic{
		ID: identity.NewToken(c.random), Name: "scattered", Placements: placements,
		Settings: c.view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: s.replicaCount}),
	}})
	c.reportGroups(1)
	return c
}

func runWithEachShape(t *testing.T, test func(*testing.T, *testCluster)) {
	for _, shape := range testShapes {
		t.Run(shape.String(), func(t *testing.T) { test(t, shape.buildCluster(t)) })
	}
}

func TestNewTopicsNeedNoRebalancing(t *testing.T) {
	runWithEachShape(t, func(t *testing.T, c *testCluster) {
		c.requireOptimalGroups()
		require.Empty(t, c.executePlan().Operations)
	})
}

func TestRestartsChangeNothing(t *testing.T) {
	runWithEachShape(t, func(t *testing.T, c *testCluster) {
		c.rebuildNode(c.pickNode())
		for step := range 21 {
			for row := range c.view.Nodes() {
				if c.restoreNode(row.ID); c.random.IntN(20) < step {
					c.statuses[row.ID] = NodeStatus{Downtime: time.Duration(c.random.Int64N(int64(testDeadNodeTimeout))), IsExpectedBack: true}
				}
			}
			require.Empty(t, c.executePlan().Operations)
		}
	})
}

func TestRebuildsTakeFewMovesAndKeepPeerCountsLow(t *testing.T) {
	runWithEachShape(t, func(t *testing.T, c *testCluster) {
		totalCount, minTotalCount := 0, 0
		for range 20 {
			moveCount, minMoveCount := c.rebuildNode(c.pickNode())
			totalCount, minTotalCount = totalCount+moveCount, minTotalCount+minMoveCount
			require.Positive(t, c.view.CountReplicas(c.view.LastNodeID))
		}
		c.requireOptimalGroups()
		peers := c.summarizeNodes(c.countPeers)
		t.Logf("moves %d, minimum %d, replicas %+v, leaders %+v, peers %+v",
			totalCount, minTotalCount, c.summarizeNodes(c.view.CountReplicas), c.summarizeNodes(c.countLeaders), peers)
		require.InEpsilon(t, minTotalCount, totalCount, 0.1)
		require.LessOrEqual(t, peers.mean, c.limits.SoftPeerLimit)
		c.requireEven(c.countLeaders, 2)
	})
}

func TestNewNodeReceivesItsShareWithinLimits(t *testing.T) {
	c := newTestCluster(t, 1, 7, 1)
	firstTopicID := c.createTopic(200, 5)
	c.createTopic(200, 5)
	id := c.addNode("zone-0")
	c.executePlan()
	require.Equal(t, c.limits.MaxIncomingMoves, c.countOpenMoves())
	require.Equal(t, 250-c.limits.MaxIncomingMoves, c.settle())
	require.LessOrEqual(t, c.leaderChangeCount, 60)
	c.requireEven(c.view.CountReplicas, 1)
	c.requireEven(c.countLeaders, 0)
	require.InDelta(t, 125, c.countGroups(func(g metadata.Group) bool {
		_, isMember := g.FindMember(id)
		return isMember && g.TopicID == firstTopicID
	}), 25)
}

func TestIncomingBytesLimitOpenMoves(t *testing.T) {
	c := clusterShape{7, 1, 100, 5}.buildCluster(t)
	for g := range c.view.Groups() {
		c.loads[g.ID] = GroupLoad{SizeBytes: 10 << 30}
	}
	c.addNode("zone-0")
	c.executePlan()
	require.Equal(t, 2, c.countOpenMoves())
}

func TestNodeLeadsNothingWhileItCopies(t *testing.T) {
	c := clusterShape{7, 1, 200, 5}.buildCluster(t)
	for g := range c.view.Groups() {
		c.loads[g.ID] = GroupLoad{SizeBytes: minBusyIncomingBytes}
	}
	id := c.addNode("zone-0")
	for c.executePlan(); c.countOpenMoves() > 0; c.executePlan() {
		require.Zero(t, c.countLeaders(id))
		c.reportGroups(0.3)
	}
	c.settle()
	c.requireEven(c.countLeaders, 1)
}

func TestNewZoneReceivesOneReplicaOfEveryGroup(t *testing.T) {
	c := clusterShape{8, 2, 200, 3}.buildCluster(t)
	c.addNode("zone-2")
	c.addNode("zone-2")
	// Zone spread dictates the source zone of 201 moves, so the counts need some more.
	require.Less(t, c.settle(), 201*4/3)
	c.requireOptimalGroups()
}

// drawZipfShares returns each partition's share of the traffic when Zipf keys with
// s = 1.1 are hashed to partitions. The first key has 12%.
func (c *testCluster) drawZipfShares() []float64 {
	shares, remainder := make([]float64, c.view.CountGroups()-1), 1.0
	for key := 1; key <= 1000; key++ {
		share := 0.124 * math.Pow(float64(key), -1.1)
		shares[c.random.IntN(len(shares))] += share
		remainder -= share
	}
	for i := range shares {
		shares[i] += remainder / float64(len(shares))
	}
	return shares
}

func (c *testCluster) setNoisyLoad(shares []float64, bytesPerSecond, totalBytes float64) {
	for i, share := range shares {
		c.loads[identity.GroupID(i+2)] = GroupLoad{
			BytesPerSecond: bytesPerSecond * share * (0.8 + 0.4*c.random.Float64()),
			SizeBytes:      int64(totalBytes * share * (0.9 + 0.2*c.random.Float64())),
		}
	}
}

func TestSkewedNoisyLoadMovesNoReplicaAndReturnsNoLeader(t *testing.T) {
	runWithEachShape(t, func(t *testing.T, c *testCluster) {
		for range 5 {
			shares := c.drawZipfShares()
			leaderHistories := map[identity.GroupID][]identity.NodeID{}
			leaderChangeCount, changingRoundCount := 0, 0
			for range 40 {
				c.setNoisyLoad(shares, 60e6, 7e9)
				require.Zero(t, c.settle())
				leaderChangeCount += c.leaderChangeCount
				changingRoundCount += min(c.leaderChangeCount, 1)
				for g := range c.view.Groups() {
					history := slices.Compact(append(leaderHistories[g.ID], g.PreferredLeader))
					require.Equal(t, len(history)-1, slices.Index(history, g.PreferredLeader), "leaders of group %d", g.ID)
					leaderHistories[g.ID] = history
				}
			}
			require.LessOrEqual(t, leaderChangeCount, len(shares)/2)
			require.LessOrEqual(t, changingRoundCount, 6, "rounds that changed a leader")
		}
	})
}

func TestLeadersOfHotPartitionsPassNoLeadershipBackAndForth(t *testing.T) {
	c := clusterShape{5, 1, 40, 3}.buildCluster(t)
	shares := slices.Repeat([]float64{0.3 / 40}, 40)
	for _, partition := range []int{0, 2, 3} {
		shares[partition] = 0.33
	}
	lateChangeCount := 0
	for index := range 400 {
		c.setNoisyLoad(shares, 60e6, 7e9)
		if c.settle(); index >= 300 {
			lateChangeCount += c.leaderChangeCount
		}
	}
	require.Zero(t, lateChangeCount)
}

func TestLeaderOfHotPartitionShedsOthersUntilItCools(t *testing.T) {
	for _, shape := range []clusterShape{{6, 1, 400, 5}, {12, 3, 400, 5}, {120, 3, 400, 5}} {
		t.Run(shape.String(), func(t *testing.T) {
			const hotID, hotRate, otherRate = identity.GroupID(2), 7.4e6, 0.13e6
			c := shape.buildCluster(t)
			hot, _ := c.view.GetGroup(hotID)
			c.setLoads(GroupLoad{BytesPerSecond: otherRate})
			c.loads[hotID] = GroupLoad{BytesPerSecond: hotRate}
			require.Zero(t, c.settle())
			meanLoad := (hotRate + otherRate*float64(shape.groupCount-1)) / float64(shape.nodeCount)
			actualLoad := hotRate + otherRate*float64(c.countLeaders(hot.PreferredLeader)-1)
			t.Logf("%d leader changes, load %.2f times the mean", c.leaderChangeCount, actualLoad/meanLoad)
			require.LessOrEqual(t, actualLoad, max(hotRate, 1.05*meanLoad))

			c.setLoads(GroupLoad{IsUnknown: true})
			require.Empty(t, c.executePlan().Operations, "plan of a new controller leader")
			c.setLoads(GroupLoad{BytesPerSecond: otherRate})
			c.settle()
			c.requireEven(func(id identity.NodeID) int {
				if shape.nodeCount >= MinDedicatedNodeCount && id == c.getLeader(identity.ControllerGroupID) {
					require.Zero(t, c.countLeaders(id), "partitions of the dedicated controller leader")
					return shape.groupCount / shape.nodeCount
				}
				return c.countLeaders(id)
			}, 2)
		})
	}
}

func TestDrainMovesNoHotPartitionToTheLeaderOfAnother(t *testing.T) {
	c := clusterShape{120, 3, 400, 5}.buildCluster(t)
	isHot := func(g metadata.Group) bool { return g.ID%20 == 0 }
	for g := range c.view.Groups() {
		if c.loads[g.ID] = (GroupLoad{BytesPerSecond: 0.05e6}); isHot(g) {
			c.loads[g.ID] = GroupLoad{BytesPerSecond: 4e6}
		}
	}
	hotMoveCount := 0
	for id := range identity.NodeID(30) {
		c.settle()
		c.setState(id+1, metadata.NodeRemoving)
		hotLeaders := map[identity.NodeID]bool{}
		for g := range c.view.Groups() {
			hotLeaders[g.PreferredLeader] = hotLeaders[g.PreferredLeader] || isHot(g)
		}
		c.executePlan()
		for g := range c.view.GroupsOnNode(id + 1) {
			if isHot(g) && g.IsMoving() {
				hotMoveCount++
				require.False(t, hotLeaders[g.Move.Add.NodeID], "target of group %d", g.ID)
			}
		}
	}
	require.Positive(t, hotMoveCount)
}

// At this volume the absolute thresholds do not apply, so noise can push a node over
// the trigger. That must settle the node instead of starting an oscillation.
func TestHeavySkewedLoadStopsMovingDespiteNoise(t *testing.T) {
	runWithEachShape(t, func(t *testing.T, c *testCluster) {
		shares := c.drawZipfShares()
		var changeCounts [2]int
		for i := range 200 {
			c.setNoisyLoad(shares, 2e9, 3e12)
			changeCounts[i/100] += c.settle()
			changeCounts[i/100] += c.leaderChangeCount
		}
		t.Logf("changes in each half: %v", changeCounts)
		require.LessOrEqual(t, changeCounts[1], changeCounts[0]/20)
		c.requireOptimalGroups()
	})
}

// With 80 groups the loaded ones are hot, and their relief may leave leader counts uneven.
// On the ring of a new topic they all have the same five voters, of which some must lead 3.
func TestConcentratedLeaderLoadIsSpreadOnceAllLoadsAreKnown(t *testing.T) {
	for _, test := range []struct {
		cluster                          *testCluster
		maxLeaderSpread, maxLoadedSpread int
	}{
		{clusterShape{8, 1, 80, 5}.buildCluster(t), 2, 2},
		{clusterShape{8, 1, 104, 5}.buildCluster(t), 0, 3},
		{clusterShape{8, 1, 96, 5}.buildScatteredCluster(t), 0, 2},
	} {
		c := test.cluster
		for g := range c.view.Groups() {
			if g.PreferredLeader == 3 {
				c.loads[g.ID] = GroupLoad{BytesPerSecond: 10e6}
			}
		}
		c.loads[identity.ControllerGroupID] = GroupLoad{IsUnknown: true}
		require.Empty(t, c.executePlan().Operations)
		delete(c.loads, identity.ControllerGroupID)
		require.Zero(t, c.settle())
		c.requireEven(c.countLeaders, test.maxLeaderSpread)
		c.requireEven(func(id identity.NodeID) int {
			return c.countGroups(func(g metadata.Group) bool { return g.PreferredLeader == id && c.loads[g.ID].BytesPerSecond > 0 })
		}, test.maxLoadedSpread)
	}
}

func TestConcentratedBytesAreSpread(t *testing.T) {
	c := clusterShape{12, 3, 120, 3}.buildCluster(t)
	for g := range c.view.GroupsOnNode(9) {
		c.loads[g.ID] = GroupLoad{SizeBytes: 10 << 30}
	}
	c.settle()
	c.requireOptimalGroups()
	c.requireEven(c.view.CountReplicas, 1)
	gibibytes := c.summarizeNodes(func(id identity.NodeID) (total int) {
		for g := range c.view.GroupsOnNode(id) {
			total += int(c.loads[g.ID].SizeBytes >> 30)
		}
		return total
	})
	require.LessOrEqual(t, gibibytes.max, gibibytes.mean*5/4+10)
}

func TestRandomChurnConvergesDeterministically(t *testing.T) {
	for seed := range uint64(60) {
		zoneCount := 1 + int(seed%4)
		c := newTestCluster(t, seed, 5+int(seed%21), zoneCount)
		topicIDs := []identity.Token{c.createTopic(1+c.random.IntN(60), 1+c.random.IntN(5))}
		c.limits.MaxIncomingMoves, c.limits.MaxOutgoingMoves = 2+c.random.IntN(20), 2+c.random.IntN(20)
		for range 60 {
			topicIDs = c.injectRandomEvent(zoneCount, topicIDs)
			require.Equal(t, PlanChanges(c.getInput()), c.executePlan(), "seed %d", seed)
			c.reportGroups(c.random.Float64())
		}
		for row := range c.view.Nodes() {
			c.restoreNode(row.ID)
		}
		for c.view.CountActiveNodes() < 5 {
			c.addNode("zone-0")
		}
		c.settle()
		require.Empty(t, c.executePlan().Blockers, "seed %d", seed)
		c.requireOptimalGroups()
		if zoneCount == 1 && c.view.CountActiveNodes() <= c.limits.SoftPeerLimit {
			for row := range c.view.Nodes() {
				if row.State == metadata.NodeDraining {
					c.setState(row.ID, metadata.NodeRemoving)
				}
			}
			require.Zero(t, c.settle())
			c.requireEven(c.view.CountReplicas, 1)
		}
	}
}

func (c *testCluster) injectRandomEvent(zoneCount int, topicIDs []identity.Token) []identity.Token {
	row := c.pickNode()
	replicaCount := 1 + c.random.IntN(min(5, c.view.CountActiveNodes()))
	switch event := c.random.IntN(10); {
	case event == 0:
		c.addNode(fmt.Sprint("zone-", c.random.IntN(zoneCount)))
	case event == 1:
		c.stopNode(row.ID, []time.Duration{0, time.Minute, testDeadNodeTimeout, 48 * time.Hour}[c.random.IntN(4)])
	case event == 2 && row.State != metadata.NodeRemoving:
		c.replaceNode(row.ID)
	case event <= 4 && row.State != metadata.NodeRemoving && c.view.CountActiveNodes() > 1:
		c.setState(row.ID, metadata.NodeState(1+c.random.IntN(3)))
	case event == 5:
		c.setReplicaCount(topicIDs[c.random.IntN(len(topicIDs))], replicaCount)
	case event == 6:
		if _, err := PlaceGroups(c.getInput(), identity.Token{}, 1, replicaCount); err == nil {
			topicIDs = append(topicIDs, c.startTopic(1+c.random.IntN(10), replicaCount))
		}
	case event == 7:
		c.setNoisyLoad(c.drawZipfShares(), 1e9, 200e9)
	default:
		c.restoreNode(row.ID)
	}
	return topicIDs
}
