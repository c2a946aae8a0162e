package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// After a change of the controller leader, the old and the new one list each other as
// watchers for some seconds.
func TestOverlappingPollsEndInACycleOfWatchers(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5})
	c.WaitUntilBalanced()
	previous := c.WaitForLeader(identity.ControllerGroupID)
	previousID, previousTerm := previous.Agent.GetNodeID(), previous.Agent.GetLeader(identity.ControllerGroupID).Term
	nextID := previousID%5 + 1
	_, err := c.Submit(controller.Request{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: identity.ControllerGroupID, NodeID: nextID}})
	require.NoError(t, err)
	c.WaitUntil("the leader changes", func() bool { return c.FindLeader(identity.ControllerGroupID) == c.FindNode(nextID) })
	c.Simulator.RunFor(100 * time.Millisecond)

	finishedCount := 0
	_, highest := measureTraffic(c, func() {
		for _, pollID := range []controller.PollID{{Term: previousTerm, Count: 1000}, {Term: previousTerm + 1, Count: 1}} {
			poll := controller.Poll{ID: pollID, Timeout: 8 * time.Second}
			poll.Forward(previous.Transport, []identity.NodeID{previousID}, func([]controller.NodeHealth) { finishedCount++ })
		}
		c.WaitUntil("both polls end", func() bool { return finishedCount == 2 })
	})
	require.Less(t, highest.frameCount, uint64(50))
}
