package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// planningTimeout is reached only by an infinite loop.
const planningTimeout = 30 * time.Second

func requireTermination(t *testing.T, name string, run func()) {
	t.Helper()
	done := make(chan struct{})
	go func() {
		defer close(done)
		run()
	}()
	select {
	case <-done:
	case <-time.After(planningTimeout):
		t.Fatalf("%s did not return within %s", name, planningTimeout)
	}
}

func TestNewTopicAvoidsAZoneThatOpenMovesWillFill(t *testing.T) {
	c := newTestCluster(t, 1, 6, 2)
	c.createTopic(6, 3)
	for g := range c.view.Groups() {
		c.loads[g.ID] = GroupLoad{SizeBytes: 100}
	}
	addedID := c.addNode("zone-2")
	c.executePlan()
	c.statuses[addedID] = NodeStatus{IsLive: true, DiskUsedBytes: 560, DiskCapacityBytes: 1000}
	var placements [][]identity.NodeID
	var err error
	requireTermination(t, "PlaceGroups", func() { placements, err = PlaceGroups(c.getInput(), identity.Token{}, 7, 3) })
	require.NoError(t, err)
	for _, nodeIDs := range placements {
		require.NotContains(t, nodeIDs, addedID)
	}
}

func TestPlanningEndsAndIsSafeWithFullDisksZonesDeadNodesAndOpenMoves(t *testing.T) {
	for seed := range uint64(68) {
		zoneCount := 1 + int(seed%4)
		c := newTestCluster(t, seed, 5+int(seed%17), zoneCount)
		topicIDs := []identity.Token{c.createTopic(1+c.random.IntN(40), 1+c.random.IntN(5))}
		for range 40 {
			for g := range c.view.Groups() {
				c.loads[g.ID] = GroupLoad{SizeBytes: c.random.Int64N(8 << 30), BytesPerSecond: 4e6 * c.random.ExpFloat64()}
			}
			nodeID := c.pickNode().ID
			status := c.statuses[nodeID]
			status.DiskUsedBytes, status.DiskCapacityBytes = (70+c.random.Int64N(31))<<30, 100<<30
			c.statuses[nodeID] = status
			requireTermination(t, fmt.Sprint("planning with seed ", seed), func() {
				PlanChanges(c.getInput())
				for replicaCount := 1; replicaCount <= 5; replicaCount++ {
					_, _ = PlaceGroups(c.getInput(), identity.Token{}, 10, replicaCount) // too few nodes are a valid result
				}
			})
			topicIDs = c.injectRandomEvent(zoneCount+1, topicIDs)
			baseVersion := c.view.Version
			c.executePlan()
			c.requireSafeMoves(baseVersion)
			c.reportGroups(c.random.Float64() / 2)
		}
	}
}
