package controller

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// removeNode needs a confirmed view.
func (c *Controller) removeNode(request RemoveNode, done func(error)) {
	node, exists := c.view.GetNode(request.NodeID)
	checksNodeCount := request.ChecksNodeCount && exists && node.State != metadata.NodeRemoving && !c.hasStopped(c.members[node.ID])
	if err := c.checkNodeCountWithout(node); checksNodeCount && err != nil {
		if !c.members[node.ID].isLive {
			// The cause is not wrapped, because its code is not retryable.
			err = fmt.Errorf("%w: node %q has been unreachable for less than %s, and cannot be removed if it runs: %s",
				errcode.ErrUnavailable, node.Name, c.config.Limits.UnhealthyTargetTimeout, err.Error())
		}
		done(err)
		return
	}
	c.proposeOperation(metadata.Operation{SetNodeState: &metadata.SetNodeState{
		NodeID: request.NodeID, State: metadata.NodeRemoving, ChecksNodeCount: checksNodeCount,
	}}, done)
}

// hasStopped reports whether m has exited as it announced, or has been unreachable for longer than a brief fault lasts.
func (c *Controller) hasStopped(m *member) bool {
	return !m.isLive && (c.config.SoftState.IsDeparting(m.id) || c.getDowntime(m.id) >= c.config.Limits.UnhealthyTargetTimeout)
}

// checkNodeCountWithout is View.CheckNodeCountWithout, but does not count the other nodes that
// are not in maintenance and have been down for longer than a restart, or since before this term.
func (c *Controller) checkNodeCountWithout(node metadata.Node) error {
	downCount := 0
	for other := range c.view.Nodes() {
		m := c.members[other.ID]
		isDown := !m.wasLive && !c.isAwaitingContact(m.id) ||
			max(c.getDowntime(m.id), c.health.GetAssessment(m.id).Downtime) >= c.config.Limits.MoveTargetTimeout
		if isDown && other.ID != node.ID && other.State == metadata.NodeActive && !other.IsInMaintenance() {
			downCount++
		}
	}
	return c.view.CheckNodeCountWithout(node, downCount)
}
