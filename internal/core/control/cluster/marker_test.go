package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestRestartFinishesTheDeletionOfARetiredMarkerWithoutAViewChange(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 6})
	node := c.Nodes[5]
	listMarkers := func() []string {
		names, err := node.FS.List(vfstest.RuntimeDirectory)
		require.NoError(t, err)
		return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".voters") })
	}
	c.RemoveNode(node.Agent.GetNodeID())
	node.Kill()
	node.Wipe()
	node.Start()
	node.StallQueues(time.Hour, "storage-cleanup")
	node.WaitUntilReady()
	c.WaitUntilBalanced()
	c.Simulator.RunFor(time.Minute)
	require.Len(t, listMarkers(), 2)
	viewVersion := c.GetView().Version

	node.Kill()
	node.Start()
	c.Simulator.RunFor(time.Minute)
	require.Equal(t, viewVersion, c.GetView().Version)
	require.Len(t, listMarkers(), 1)
}
