package controller_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func TestDeletionNeedsNoQuorumOfDeadNodesThatAreBeingRemoved(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		for _, deletesFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("replicaCount=%d,deletesFirst=%t", replicaCount, deletesFirst), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, 1, layout{nodeCount: 6, partitionCount: 6, replicaCount: replicaCount})
				deadVoters := f.getGroup(f.topic.Groups[0]).Voters[:replicaCount/2+1]
				requests := []controller.Request{{DeleteTopic: &controller.DeleteTopic{ID: f.topic.ID}}}
				for _, voter := range deadVoters {
					f.FindNode(voter.NodeID).Kill()
					requests = append(requests, controller.Request{RemoveNode: &controller.RemoveNode{NodeID: voter.NodeID}})
				}
				if !deletesFirst {
					slices.Reverse(requests)
				}
				for _, request := range requests {
					f.Simulator.RunFor(2 * deadNodeTimeout)
					_, exists := f.GetView().GetTopicByID(f.topic.ID)
					require.True(t, exists, "the name was released while a quorum could return")
					f.commitRequest(request)
				}
				f.WaitUntil("the removals finish", func() bool { return f.GetView().CountNodes() == len(f.Nodes)-len(deadVoters) })
				f.CreateTopic("events", 1, metadata.TopicSettings{})
				f.requireConvergence()
			})
		}
	}
}
