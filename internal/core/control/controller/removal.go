package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// removeNode needs a confirmed view. A removal cannot be canceled, so a node that
// may run is removed only if the others can take its replicas.
func (c *Controller) removeNode(request RemoveNode, propose proposer, done func(error)) {
	node, exists := c.view.GetNode(request.NodeID)
	isChecked := request.ChecksNodeCount && exists && node.State != metadata.NodeRemoving && !c.hasStopped(node)
	removal := metadata.Operation{SetNodeState: &metadata.SetNodeState{NodeID: request.NodeID, State: metadata.NodeRemoving, ChecksNodeCount: isChecked}}
	if !isChecked {
		propose(c.view.NewCommand(removal), done)
		return
	}
	if c.isCheckingRemoval {
		c.waitingRemovals = append(c.waitingRemovals, func() { c.runConfirmed(done, func() { c.removeNode(request, propose, done) }) })
		return
	}
	c.isCheckingRemoval = true
	finish := func(err error) {
		waiting := c.waitingRemovals
		c.isCheckingRemoval, c.waitingRemovals = false, nil
		done(err)
		for _, startAgain := range waiting {
			startAgain()
		}
	}
	isLive := c.members[node.ID].isLive
	c.checkCapacityWithout(node, removal, func(err error) {
		switch {
		case err == nil:
			propose(c.view.NewCommand(removal), finish)
		case isLive || !errors.Is(err, metadata.ErrTooFewNodes):
			finish(err)
		case node.IsInMaintenance():
			finish(fmt.Errorf("%w; node %q counts as running until its maintenance ends", err, node.Name))
		default:
			address := c.config.SoftState.GetAddresses(node.ID).Peer
			InspectMethod.CallAddress(c.config.Transport, address, nil, exitProbeTimeout, func(_ NodeInspection, dialErr error) {
				if network.IsRefused(dialErr) {
					removal.SetNodeState.ChecksNodeCount = false
					propose(c.view.NewCommand(removal), finish)
					return
				}
				finish(fmt.Errorf("%w; node %q counts as running until it has been unreachable for %s", err, node.Name, c.config.Limits.UnhealthyTargetTimeout))
			})
		}
	})
}

// checkCapacityWithout calls done with the shortage of nodes or disk space that removal would cause, or nil.
func (c *Controller) checkCapacityWithout(node metadata.Node, removal metadata.Operation, done func(error)) {
	view, _, err := c.view.ApplyCommand(c.view.NewCommand(removal))
	if err = cmp.Or(err, c.checkNodeCountWithout(node)); err != nil || view.IsNodeRetired(node.ID) {
		done(err)
		return
	}
	input := c.capturePlacementInput()
	input.View = view
	c.config.WorkQueue.Post(func() {
		pending := placement.PreviewDrain(input, node.ID)
		if slices.ContainsFunc(pending, func(move placement.PendingMove) bool { return move.Cause == placement.CauseDiskUnknown }) {
			err = fmt.Errorf("remove node %q: %w: %s", node.Name, errcode.ErrUnavailable, placement.CauseDiskUnknown)
		} else if shortages, _ := (moveDescriber{Input: input}).explainDrain(node, pending, nil); len(shortages) > 0 {
			err = fmt.Errorf("%w: %s", metadata.ErrTooFewNodes, shortages[0])
		}
		c.config.Loop.Post(func() { done(err) })
	})
}

// hasStopped reports whether node has exited as it announced, or has been unreachable for longer than
// a brief fault lasts. A node in maintenance is expected to return.
func (c *Controller) hasStopped(node metadata.Node) bool {
	return !c.members[node.ID].isLive && !node.IsInMaintenance() &&
		(c.config.SoftState.IsDeparting(node.ID) || c.getDowntime(node.ID) >= c.config.Limits.UnhealthyTargetTimeout)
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
