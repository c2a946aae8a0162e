package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// newDenseCluster has topicCount topics of 25 partitions with three replicas.
func newDenseCluster(tb testing.TB, nodeCount, zoneCount, topicCount int) *testCluster {
	c, placer := newTestCluster(tb, 1, nodeCount, zoneCount), &Placer{}
	for index := range topicCount {
		creation := &metadata.CreateTopic{
			ID: identity.NewToken(c.random), Name: fmt.Sprint("dense-", index), Settings: c.view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: 3}),
		}
		var err error
		creation.Placements, err = placer.PlaceGroups(c.getInput(), creation.ID, 25, 3)
		require.NoError(tb, err)
		c.applyOperations(metadata.Operation{CreateTopic: creation})
	}
	c.reportGroups(1)
	return c
}

// BenchmarkDenseRebuild reports the plans of each phase, if all their moves finish at once.
func BenchmarkDenseRebuild(b *testing.B) {
	for _, shape := range [][2]int{{10, 1}, {12, 3}, {30, 3}} {
		b.Run(fmt.Sprintf("%d nodes", shape[0]), func(b *testing.B) {
			c := newDenseCluster(b, shape[0], shape[1], 2000)
			runPhase := func(name string) {
				var total, longest time.Duration
				planCount, operationCount, moveCount := 0, 0, 0
				for isEmpty := false; !isEmpty; planCount++ {
					startTime := time.Now()
					plan := PlanChanges(c.getInput())
					total, longest, isEmpty = total+time.Since(startTime), max(longest, time.Since(startTime)), plan.IsEmpty()
					operationCount, moveCount = operationCount+len(plan.Operations), moveCount+len(plan.ListPendingMoves())-len(plan.BlockedMoves)
					c.applyOperations(plan.Operations...)
					c.reportGroups(1)
				}
				b.Logf("%s: %d plans with %d operations (%d moves) in %v, the longest in %v", name, planCount, operationCount, moveCount, total, longest)
			}
			for b.Loop() {
				runPhase("creation")
				node := c.pickNode()
				c.setState(node.ID, metadata.NodeDraining)
				runPhase("drain")
				c.setState(node.ID, metadata.NodeRemoving)
				runPhase("removal")
				c.joinNode(metadata.Join{Name: node.Name, Zone: node.Zone})
				runPhase("refill")
			}
		})
	}
}

func TestSampleVisitsABoundedNumberOfGroups(t *testing.T) {
	countVisits := func(groupCount, acceptInterval int) (visitCount int) {
		isFound := sampleGroups(make([]*group, groupCount), 1, func(*group) bool {
			visitCount++
			return visitCount%acceptInterval == 0
		})
		require.Equal(t, acceptInterval <= groupCount, isFound)
		return visitCount
	}
	require.Equal(t, groupSampleSize, countVisits(50_000, 1))
	require.Equal(t, groupScanLimit, countVisits(50_000, 100))
	require.Equal(t, 40_000, countVisits(50_000, 40_000), "a sample ends only when it has a group")
	require.Equal(t, 1000, countVisits(1000, 1001))
}

func TestDrainOfManySmallTopicsConverges(t *testing.T) {
	const topicCount = 100
	c := newDenseCluster(t, 10, 1, topicCount)
	node := c.pickNode()
	replicaCount, moveCount := c.view.CountReplicas(node.ID), 0
	c.setState(node.ID, metadata.NodeDraining)
	for plan := PlanChanges(c.getInput()); !plan.IsEmpty(); plan = PlanChanges(c.getInput()) {
		for _, operation := range plan.Operations {
			if operation.OpenMove != nil {
				moveCount++
			}
		}
		require.LessOrEqual(t, moveCount, replicaCount*11/10)
		c.applyOperations(plan.Operations...)
		c.reportGroups(1)
	}
	require.Zero(t, c.view.CountReplicas(node.ID))
}
