package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// A rebuilt node can receive a request for its predecessor before its first view.
func TestNodeWithoutAViewAnswersAForwardedRequest(t *testing.T) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	node := cluster.AddNode("added")
	node.Start()
	require.True(t, cluster.Simulator.RunUntil(coretest.Timeout, func() bool { return node.Agent.GetNodeID() != 0 }))
	node.CutOffExceptFrom()
	method := forward.Method[map[int]any, struct{}]{Name: "coordinator.execute"}
	_, err := coretest.Await(node, func(done func(struct{}, error)) {
		method.Call(node.Router, node.Agent.GetNodeID(), map[int]any{1: 2, 2: coordinator.Request{ViewVersion: 1}}, time.Second, done)
	})
	require.NoError(t, err)
	require.Nil(t, node.Agent.GetView())
}
