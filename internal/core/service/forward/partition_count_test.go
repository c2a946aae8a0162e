package forward_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func TestRetiredNodeDetectsAddedPartitions(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.RemoveNode(f.outsider.Agent.GetNodeID())
	f.WaitUntil("the node knows of its retirement", func() bool { return f.outsider.IsRetired })
	topics := slices.DeleteFunc(slices.Collect(f.outsider.Agent.GetView().Topics()), metadata.Topic.IsInternal)
	detectAddedPartitions := func() (hasAdded bool) {
		isDone := false
		f.outsider.Router.DetectAddedPartitions(topics, time.Second, func(result bool, err error) {
			require.NoError(t, err)
			hasAdded, isDone = result, true
		})
		f.WaitUntil("a member has answered", func() bool { return isDone })
		return hasAdded
	}
	require.False(t, detectAddedPartitions())
	_, err := f.Submit(controller.Request{AlterTopic: &metadata.AlterTopic{ID: topics[0].ID, PartitionCount: new(len(topics[0].Groups) + 1)}})
	require.NoError(t, err)
	f.Simulator.RunFor(100 * time.Millisecond)
	require.True(t, detectAddedPartitions())
}
