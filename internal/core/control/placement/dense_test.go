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
				planCount, operationCount := 0, 0
				for isEmpty := false; !isEmpty; planCount++ {
					startTime := time.Now()
					plan := PlanChanges(c.getInput())
					total, longest, isEmpty = total+time.Since(startTime), max(longest, time.Since(startTime)), plan.IsEmpty()
					operationCount += len(plan.Operations)
					c.applyOperations(plan.Operations...)
					c.reportGroups(1)
				}
				b.Logf("%s: %d plans with %d operations in %v, the longest in %v", name, planCount, operationCount, total, longest)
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
