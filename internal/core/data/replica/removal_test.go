package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

func TestRemovedReplicaHoldsNoRequestAfterItLosesItsLeader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target, removed := f.AddNode("target"), f.followers[0]
		_, err := f.Submit(controller.Request{RemoveNode: &controller.RemoveNode{NodeID: removed.Agent.GetNodeID()}})
		require.NoError(t, err)
		target.Start()
		target.WaitUntilReady()
		dropMessages(target) // keeps the move open
		f.Simulator.RunFor(time.Second)
		require.NotEmpty(t, f.getStatus(removed).Configuration.Learners)

		dropMessages(removed)
		removed.Host.HandlePeerDown(f.leader.Agent.GetNodeID())
		startTime := f.Simulator.Now()
		require.ErrorIs(t, removed.Append(f.groupID, "refused").Err, errcode.ErrNotLeader)
		require.Less(t, f.Simulator.Now().Sub(startTime), time.Millisecond)
	})
}
