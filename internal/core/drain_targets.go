package core

import (
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
)

// countDrainTargets implements catchup.Config.CountDrainTargets.
func (c *Core) countDrainTargets(groupIDs []identity.GroupID) int {
	view, self := c.Agent.GetView(), c.Agent.GetNodeID()
	var drainedID identity.NodeID
	for _, groupID := range groupIDs {
		group, _ := view.GetGroup(groupID)
		drainedID = group.Move.Remove.NodeID
		if group.Move.Add.NodeID != self || group.MoveReason != metadata.ReasonEvacuate || !c.Agent.IsLive(drainedID) {
			return 1
		}
	}
	targets := map[identity.NodeID]bool{self: true}
	for group := range view.GroupsOnNode(drainedID) {
		if group.Move.Remove.NodeID == drainedID && !group.Move.Add.IsZero() {
			targets[group.Move.Add.NodeID] = true
		}
	}
	return len(targets)
}
