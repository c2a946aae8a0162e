package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRemovedNodeLearnsOfChangedACLs(t *testing.T) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4})
	_, err := cluster.Submit(controller.Request{CreateUser: &metadata.CreateUser{Name: "team", Role: account.RoleRestricted}})
	require.NoError(t, err)
	rules := []acl.Rule{{User: "team", ResourceType: acl.Topic, Name: "events", Operation: acl.Read}}
	_, err = cluster.Submit(controller.Request{ChangeACLs: &metadata.ChangeACLs{Added: rules}})
	require.NoError(t, err)
	node := cluster.Nodes[3]
	cluster.RemoveNode(node.Agent.GetNodeID())
	cluster.WaitUntil("the node learns of its retirement", func() bool { return node.IsRetired })
	cluster.Simulator.RunFor(time.Second)
	require.Equal(t, rules, node.GetACLs().ListRules())
	for _, change := range []*metadata.ChangeACLs{{Deleted: rules}, {Added: rules}} {
		_, err = cluster.Submit(controller.Request{ChangeACLs: change})
		require.NoError(t, err)
		cluster.Simulator.RunFor(250 * time.Millisecond)
		require.ElementsMatch(t, change.Added, node.GetACLs().ListRules())
	}
}
