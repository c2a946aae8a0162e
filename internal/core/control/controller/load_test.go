package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
)

func TestNodeWithSlowAppendsLeadsLessUnderEveryControllerLeader(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, layout{nodeCount: 4, partitionCount: 16, replicaCount: 3})
	node := f.listControllerFollowers()[2]
	countLeaders := func() (count int) {
		for _, groupID := range f.topic.Groups {
			if f.FindLeader(groupID) == node {
				count++
			}
		}
		return count
	}
	workload := f.StartWorkload(f.topic.Groups)
	node.SetDelay(3 * time.Millisecond) // too little for the health state slow
	f.WaitUntil("the node has shed leaders", func() bool { return countLeaders() <= 2 })
	require.Empty(t, f.listProblems())
	f.Simulator.RunFor(controller.ReportInterval) // the node learns its strain
	f.WaitUntilBalanced()
	expectedTerms := f.listTerms()
	f.transferControllerLeadership()
	f.Simulator.RunFor(12 * time.Second)
	require.Equal(t, expectedTerms, f.listTerms())
	workload.Finish()
}
