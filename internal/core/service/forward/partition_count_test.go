package forward_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

func TestRetiredNodeDetectsAddedPartitions(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.RemoveNode(f.outsider.Agent.GetNodeID())
	f.WaitUntil("the node knows of its retirement", func() bool { return f.outsider.IsRetired })
	topics := slices.DeleteFunc(slices.Collect(f.outsider.Agent.GetView().Topics()), metadata.Topic.IsInternal)
	listAddedPartitions := func() (added forward.AddedPartitions) {
		isDone := false
		f.outsider.Router.ListAddedPartitions(topics, time.Second, func(result forward.AddedPartitions, err error) {
			require.NoError(t, err)
			added, isDone = result, true
		})
		f.WaitUntil("a member has answered", func() bool { return isDone })
		return added
	}
	require.Empty(t, listAddedPartitions())
	_, err := f.Submit(controller.Request{AlterTopic: &metadata.AlterTopic{ID: topics[0].ID, PartitionCount: new(len(topics[0].Groups) + 1)}})
	require.NoError(t, err)
	f.Simulator.RunFor(100 * time.Millisecond)
	groups := listAddedPartitions()[topics[0].Name]
	require.Len(t, groups, 1)
	require.EqualValues(t, len(topics[0].Groups), groups[0].Partition)
	require.Equal(t, f.WaitForLeader(groups[0].ID).Agent.GetNodeID(), f.outsider.Agent.GetLeader(groups[0].ID).NodeID)
}
