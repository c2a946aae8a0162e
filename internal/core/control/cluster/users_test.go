package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestCrashRevivesNoDeletedUser(t *testing.T) {
	for name, learnDeletion := range map[string]func(*testing.T, *coretest.Cluster, *coretest.Node){
		"from its source": func(_ *testing.T, c *coretest.Cluster, _ *coretest.Node) { c.Simulator.RunFor(100 * time.Millisecond) },
		"for a login, on a slow disk": func(t *testing.T, _ *coretest.Cluster, node *coretest.Node) {
			_, err := coretest.Await(node, node.Agent.SyncUsers)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2})
			node := c.Nodes[1]
			_, err := c.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: node.Agent.GetNodeID()}})
			require.NoError(t, err)
			view, err := c.Submit(controller.Request{CreateUser: &metadata.CreateUser{Name: "former", Role: account.RoleAdmin}})
			require.NoError(t, err)
			c.Simulator.RunFor(5 * time.Second)
			require.Empty(t, node.Host.ListStatuses())

			user, _ := view.GetUser("former")
			node.DelayQueues(50*time.Millisecond, "storage-documents")
			_, err = c.Submit(controller.Request{DeleteUser: &metadata.DeleteUser{Name: user.Name, Version: user.Version}})
			require.NoError(t, err)
			learnDeletion(t, c, node)
			node.PowerOff()
			node.Start()
			_, exists := node.Agent.GetView().GetUser("former")
			require.False(t, exists)
		})
	}
}
