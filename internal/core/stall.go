package core

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/data/stall"
)

func (c *Core) getStallPolicy() stall.Policy {
	view, nodeID := c.Agent.GetView(), c.Agent.GetNodeID()
	if view == nil {
		return stall.Policy{}
	}
	node, exists := view.GetNode(nodeID)
	isDedicated := view.CountNodes() >= placement.MinDedicatedNodeCount && c.Agent.GetLeader(identity.ControllerGroupID).NodeID == nodeID
	return stall.Policy{
		IsEnabled:        view.Settings.IsRebalancing && exists && node.State == metadata.NodeActive && !node.IsInMaintenance() && !isDedicated,
		AcceptsHandovers: c.CatchUp.GetStats().TransferCount == 0,
	}
}

func (c *Core) getBusyTime() time.Duration {
	if c.environment.ReadMachineCounters == nil {
		return 0
	}
	return c.environment.ReadMachineCounters().BusyTime
}
