package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func TestUninvolvedNodeOfALargeClusterStoresChangesOfGroupsLater(t *testing.T) {
	t.Parallel()
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 32, Configure: configureZones()})
	groupID := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3}).Groups[0]
	c.WaitUntilBalanced()
	c.Simulator.RunFor(6 * time.Second)
	node := c.Nodes[slices.IndexFunc(c.Nodes, func(node *coretest.Node) bool { return node.Host.GetStats().ReplicaCount == 0 })]
	readStoredView := func() []byte {
		view, err := vfs.ReadFile(node.FS, viewPath)
		require.NoError(t, err)
		changes, _ := vfs.ReadFile(node.FS, viewPath+".changes") // may be missing
		return append(view, changes...)
	}
	initial := readStoredView()

	group, _ := c.GetView().GetGroup(groupID)
	follower := group.Voters[slices.IndexFunc(group.Voters, func(voter identity.Member) bool { return voter.NodeID != group.PreferredLeader })]
	view, err := c.Submit(controller.Request{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: groupID, NodeID: follower.NodeID}})
	require.NoError(t, err)
	waitForVersion(c, view.Version)
	c.Simulator.RunFor(time.Second)
	require.Equal(t, initial, readStoredView())

	c.Simulator.RunFor(5 * time.Second)
	node.PowerOff()
	node.Start()
	require.GreaterOrEqual(t, node.Agent.GetView().Version, view.Version)
}
