package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRemovedNodeLearnsOfDeletedUsers(t *testing.T) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4})
	for _, name := range []string{"former", "current"} {
		_, err := cluster.Submit(controller.Request{CreateUser: &metadata.CreateUser{Name: name, Role: account.RoleAdmin}})
		require.NoError(t, err)
	}
	node := cluster.Nodes[3]
	hasUser := func(name string) bool {
		_, exists := node.GetUser(name)
		return exists
	}
	cluster.RemoveNode(node.Agent.GetNodeID())
	cluster.WaitUntil("the node learns of its retirement", func() bool { return node.IsRetired })
	cluster.Simulator.RunFor(time.Second)
	user, _ := node.GetUser("former")
	_, err := cluster.Submit(controller.Request{DeleteUser: &metadata.DeleteUser{Name: user.Name, Version: user.Version}})
	require.NoError(t, err)
	cluster.Simulator.RunFor(250 * time.Millisecond)
	require.False(t, hasUser("former"))
	require.True(t, hasUser("current"))

	node.Kill()
	node.Start()
	require.False(t, hasUser("former"))
}
