package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const gibibyte = 1 << 30

func (c *testCluster) sumLoads(id identity.NodeID) (total GroupLoad) {
	for g := range c.view.GroupsOnNode(id) {
		if g.Move.Add.NodeID != id {
			total.SizeBytes, total.BytesPerSecond = total.SizeBytes+c.loads[g.ID].SizeBytes, total.BytesPerSecond+c.loads[g.ID].BytesPerSecond
		}
	}
	return total
}

// setDisks makes the usage of each node follow its replicas. otherBytes may be nil.
func (c *testCluster) setDisks(getCapacity func(identity.NodeID) int64, otherBytes map[identity.NodeID]int64) {
	c.updateStatuses = func() {
		for row := range c.view.Nodes() {
			status := c.statuses[row.ID]
			status.DiskUsedBytes, status.DiskCapacityBytes = otherBytes[row.ID]+c.sumLoads(row.ID).SizeBytes, getCapacity(row.ID)
			c.statuses[row.ID] = status
		}
	}
}

func (c *testCluster) getDiskPercent(id identity.NodeID) int {
	return int(100 * c.statuses[id].DiskUsedBytes / c.statuses[id].DiskCapacityBytes)
}

func TestDisksOfDifferentSizesFillEvenly(t *testing.T) {
	for _, shape := range []clusterShape{{4, 1, 48, 3}, {12, 3, 200, 3}, {60, 3, 600, 5}} {
		t.Run(shape.String(), func(t *testing.T) {
			c := shape.buildCluster(t)
			c.setDisks(func(id identity.NodeID) int64 { return 700*gibibyte - 450*gibibyte*penalizeIf(id%4 == 0) }, nil)
			totalBytes := float64(shape.nodeCount) * (700 - 450/4) * gibibyte
			grow := func(percent int) {
				for g := range c.view.Groups() {
					noise := 0.95 + 0.1*c.random.Float64()
					c.loads[g.ID] = GroupLoad{SizeBytes: int64(noise * totalBytes * float64(percent) / 100 / float64(shape.groupCount*shape.replicaCount))}
				}
				delete(c.loads, identity.ControllerGroupID)
			}
			for percent := range 66 {
				grow(percent)
				if moveCount := c.settle(); percent <= 18 {
					require.Zero(t, moveCount, "nothing runs out")
				}
				require.LessOrEqual(t, c.summarizeNodes(c.getDiskPercent).max, max(50, percent+16))
			}
			lateMoveCount := 0
			for round := range 40 {
				grow(65)
				lateMoveCount += c.settle() * int(penalizeIf(round >= 20))
			}
			require.LessOrEqual(t, lateMoveCount, shape.nodeCount/30, "noise relieves a node near a threshold only once")
			c.requireOptimalGroups()
		})
	}
}

func TestOtherPartitionsLeaveTheNodesThatOneFills(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.createTopic(1, 3)
	c.createTopic(60, 3)
	const largeID = identity.GroupID(2)
	expected, _ := c.view.GetGroup(largeID)
	c.setDisks(func(identity.NodeID) int64 { return 100 * gibibyte }, nil)
	for percent := range int64(90) {
		c.loads[largeID] = GroupLoad{SizeBytes: percent * gibibyte}
		c.settle()
	}
	actual, _ := c.view.GetGroup(largeID)
	require.Equal(t, expected.Voters, actual.Voters, "it would fill any other disk too")
	for _, voter := range actual.Voters {
		require.Len(t, c.listPartitionsOn(voter.NodeID), 1)
	}
}

func (c *testCluster) listPartitionsOn(id identity.NodeID) (groups []metadata.Group) {
	for g := range c.view.GroupsOnNode(id) {
		if g.ID != identity.ControllerGroupID {
			groups = append(groups, g)
		}
	}
	return groups
}

func TestOtherFilesMoveReplicasOnlyOffAFullDisk(t *testing.T) {
	for otherPercent, isEmptied := range map[int64]bool{70: false, 90: true} {
		c := clusterShape{6, 1, 30, 3}.buildCluster(t)
		c.setLoads(GroupLoad{SizeBytes: 1 << 20})
		c.setDisks(func(identity.NodeID) int64 { return 100 * gibibyte }, map[identity.NodeID]int64{6: otherPercent * gibibyte})
		require.Equal(t, isEmptied, c.settle() > 0)
		require.Equal(t, isEmptied, len(c.listPartitionsOn(6)) == 0)
	}
}

func TestEquallyFullDisksMoveNothing(t *testing.T) {
	for percent := int64(50); percent <= 100; percent += 5 {
		c := clusterShape{6, 1, 60, 3}.buildCluster(t)
		c.setLoads(GroupLoad{SizeBytes: gibibyte})
		c.setDisks(func(identity.NodeID) int64 { return 31 * gibibyte * 100 / percent }, nil)
		require.Zero(t, c.settle())
	}
}

func TestSteadyWriteLoadIsBalancedAndABurstIsNot(t *testing.T) {
	c := clusterShape{6, 1, 60, 3}.buildCluster(t)
	setRates := func(steadyTime time.Duration) {
		for id := identity.GroupID(2); id < 62; id += 6 {
			c.loads[id] = GroupLoad{SizeBytes: 400 << 20, BytesPerSecond: 4e6 * (0.9 + 0.2*c.random.Float64()), SteadyTime: steadyTime}
		}
	}
	getWriteLoad := func(id identity.NodeID) int { return int(c.sumLoads(id).BytesPerSecond) }
	setRates(15 * time.Second)
	require.Zero(t, c.settle())
	require.Zero(t, c.summarizeNodes(getWriteLoad).min)

	lateMoveCount := 0
	for round := range 100 {
		setRates(time.Minute)
		lateMoveCount += c.settle() * int(penalizeIf(round >= 50))
	}
	writeLoads := c.summarizeNodes(getWriteLoad)
	require.Less(t, float64(writeLoads.max), 1.35*float64(writeLoads.mean))
	require.Zero(t, lateMoveCount)
	c.requireEven(c.view.CountReplicas, 1)
}

func TestBytesAndWriteLoadThatDisagreeDoNotUndoEachOther(t *testing.T) {
	for seed := range uint64(10) {
		c := newTestCluster(t, seed, 9, 3)
		c.createTopic(45, 3)
		for g := range c.view.Groups() {
			c.loads[g.ID] = GroupLoad{SizeBytes: int64(c.random.ExpFloat64() * 20 * gibibyte), SteadyTime: 24 * time.Hour}
			if c.random.IntN(3) == 0 {
				c.loads[g.ID] = GroupLoad{BytesPerSecond: c.random.ExpFloat64() * 20e6, SteadyTime: 24 * time.Hour}
			}
		}
		require.Less(t, c.settle(), 45)
	}
}
