package placement

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func (c *testCluster) listGroupIDs(id identity.NodeID) (groupIDs []identity.GroupID) {
	for g := range c.view.GroupsOnNode(id) {
		groupIDs = append(groupIDs, g.ID)
	}
	return groupIDs
}

func (c *testCluster) listNodesByZone() []metadata.Node {
	return slices.SortedStableFunc(c.view.Nodes(), func(a, b metadata.Node) int { return cmp.Compare(a.Zone, b.Zone) })
}

func (c *testCluster) setLoads(load GroupLoad) {
	for g := range c.view.Groups() {
		c.loads[g.ID] = load
	}
}

// exchangeNodes lets returning nodes join and start to refill, and then removes the leaving ones.
func (c *testCluster) exchangeNodes(returning, leaving []metadata.Node) {
	c.moveCount, c.copyCount, c.leaderChangeCount = 0, 0, 0
	for _, row := range returning {
		c.joinNode(metadata.Join{Name: row.Name, Zone: row.Zone})
		c.executePlan()
	}
	for _, row := range leaving {
		c.setState(row.ID, metadata.NodeRemoving)
		c.executePlan()
	}
	c.finishChanges()
}

func TestConsecutiveRebuildsCopyEachReplicaOnceAndKeepCopysets(t *testing.T) {
	for shape, concurrency := range map[clusterShape]int{{8, 1, 400, 5}: 1, {12, 1, 400, 5}: 1, {12, 3, 400, 5}: 1, {120, 3, 400, 5}: 3} {
		t.Run(shape.String(), func(t *testing.T) {
			c := shape.buildCluster(t)
			c.setNoisyLoad(c.drawZipfShares(), 60e6, 7e9)
			zoneSize := shape.nodeCount / shape.zoneCount
			batches := slices.Collect(slices.Chunk(c.listNodesByZone()[:zoneSize-zoneSize%concurrency], concurrency))
			c.exchangeNodes(nil, batches[0])
			expectedCount, actualCount, initialPeerCount := 0, 0, c.summarizeNodes(c.countPeers).mean
			for index, leaving := range batches[1:] {
				for _, row := range leaving {
					expectedCount += c.view.CountReplicas(row.ID)
				}
				c.exchangeNodes(batches[index], leaving)
				actualCount += c.copyCount
			}
			require.InEpsilon(t, expectedCount, actualCount, 0.05)
			require.LessOrEqual(t, c.summarizeNodes(c.countPeers).mean, initialPeerCount+1)
		})
	}
}

func TestNodeThatJoinsDuringADrainTakesOverTheMovesThatHaveCopiedLittle(t *testing.T) {
	c := clusterShape{12, 1, 100, 5}.buildCluster(t)
	c.setLoads(GroupLoad{SizeBytes: 100})
	groupIDs := c.listGroupIDs(9)
	c.setState(9, metadata.NodeRemoving)
	c.executePlan()
	c.loads[groupIDs[0]], c.loads[groupIDs[1]] = GroupLoad{SizeBytes: 100, CopiedBytes: 51}, GroupLoad{SizeBytes: 100, CopiedBytes: 50}
	c.addNode("zone-0")
	c.executePlan()
	for g := range c.view.GroupsOnNode(9) {
		require.Equal(t, g.ID != groupIDs[0], g.Move.IsAborting, "group %d", g.ID)
	}
	c.settle()
	require.InEpsilon(t, len(groupIDs), c.copyCount, 0.1)
	c.requireEven(c.view.CountReplicas, 1)
}

func TestDrainCompletesARefillThatIsUnderWay(t *testing.T) {
	c := clusterShape{11, 1, 400, 5}.buildCluster(t)
	c.addNode("zone-0")
	c.executePlan()
	c.reportGroups(1)
	c.executePlan()
	expected := c.view.CountReplicas(9)
	c.setState(9, metadata.NodeRemoving)
	c.settle()
	require.InEpsilon(t, expected, c.copyCount, 0.1)
	c.requireEven(c.view.CountReplicas, 1)
}

func TestSuccessionEndsWhenEitherNodeChangesItsState(t *testing.T) {
	const leavingID, successorID = 9, 12
	for name, test := range map[string]struct {
		interrupt                                    func(*testCluster)
		expectedLeavingCount, expectedSuccessorCount int
	}{
		"drain is canceled": {func(c *testCluster) { c.setState(leavingID, metadata.NodeActive) }, 167, 167},
		"successor dies":    {func(c *testCluster) { c.stopNode(successorID, testDeadNodeTimeout) }, 0, 0},
		"successor drains":  {func(c *testCluster) { c.setState(successorID, metadata.NodeDraining) }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			for planCount := range 6 {
				c := clusterShape{11, 1, 400, 5}.buildCluster(t)
				c.addNode("zone-0")
				c.executePlan()
				c.setState(leavingID, metadata.NodeDraining)
				for range planCount {
					c.reportGroups(0.5)
					c.executePlan()
				}
				test.interrupt(c)
				c.settle()
				require.Empty(t, c.executePlan().Blockers)
				require.InDelta(t, test.expectedLeavingCount, c.view.CountReplicas(leavingID), float64(min(1, test.expectedLeavingCount)))
				require.InDelta(t, test.expectedSuccessorCount, c.view.CountReplicas(successorID), float64(min(1, test.expectedSuccessorCount)))
				c.requireOptimalGroups()
			}
		})
	}
}

func TestSuccessorLeadsNothingUntilItIsFilled(t *testing.T) {
	c := clusterShape{7, 1, 200, 5}.buildCluster(t)
	id := c.addNode("zone-0")
	c.executePlan()
	c.reportGroups(0.5)
	c.setState(3, metadata.NodeRemoving)
	for c.executePlan(); c.countGroups(func(g metadata.Group) bool { return g.Move.Add.NodeID == id }) > 0; c.executePlan() {
		require.Empty(t, c.listLedGroups(id))
		c.reportGroups(0.3)
	}
	c.settle()
	c.requireEven(c.countLeaders, 1)
}

// An abort takes milliseconds and a copy minutes, so a plan that aborts the moves of the previous one would never finish a copy.
func TestPlansStopAbortingMovesWhileNoCopyFinishes(t *testing.T) {
	for seed := range uint64(60) {
		zoneCount := 1 + int(seed%3)
		c := newTestCluster(t, seed, 7+int(seed%20), zoneCount)
		for range 1 + c.random.IntN(4) {
			c.createTopic(1+c.random.IntN(80), 1+c.random.IntN(5))
		}
		c.limits.MaxIncomingMoves = 2 + c.random.IntN(40)
		for range 10 {
			if row := c.pickNode(); c.random.IntN(2) == 0 || c.view.CountActiveNodes() < 7 {
				c.addNode(row.Zone)
			} else {
				c.setState(row.ID, metadata.NodeRemoving)
			}
			shares := c.drawZipfShares()
			for planCount := 0; !c.executePlan().IsEmpty(); planCount++ {
				require.Less(t, planCount, 10, "seed %d", seed)
				c.setNoisyLoad(shares, 0, 7e9)
				for g := range c.view.Groups() {
					if g.Move.IsAborting {
						c.applyOperations(metadata.Operation{
							ReportGroup: &metadata.ReportGroup{GroupID: g.ID, MoveVersion: g.Move.Version, MoveOutcome: raft.MoveAborted},
						})
					}
				}
			}
			c.reportGroups(c.random.Float64())
		}
	}
}
