package cluster_test

import (
	"slices"
	"testing"

	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestDepartureReachesAllNodesAndEndsWithARestart(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 7})
	departing := c.Nodes[6]
	nodeID := departing.Agent.GetNodeID()
	waitForDeparture := func(expected bool) {
		c.WaitUntil("all nodes agree on the departure", func() bool {
			return !slices.ContainsFunc(c.Nodes, func(node *coretest.Node) bool { return node.Agent.IsDeparting(nodeID) != expected })
		})
	}
	departing.Agent.AnnounceDeparture()
	waitForDeparture(true)
	departing.Kill()
	departing.Start()
	waitForDeparture(false)
}
