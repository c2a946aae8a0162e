package controller

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

const (
	// minStallTimeout spans several reports, which are the only evidence of a copy's progress.
	minStallTimeout = 3 * ReportInterval
	// A target that goes down maxInterruptionCount times without completing a move is in a crash loop.
	maxInterruptionCount = 3
)

// moveProgress tracks the open moves to one node.
type moveProgress struct {
	// groups and transfers are those of the last review.
	groups    []metadata.Group
	transfers []catchup.Progress
	// idleTime is how long the node has been in service with open moves, without advancing the copy of one,
	// syncing a backlog from a log or completing a move.
	idleTime time.Duration
	// advancedAt is when a leader last listed the node in Report.AdvancingTargets.
	advancedAt time.Time
	// The counts start at the last completed move.
	interruptionCount, stallCount int
	stalledUntil                  time.Time
}

func (p *moveProgress) isStalled() bool { return !p.stalledUntil.IsZero() }

// reviewMoves marks the targets whose moves make no progress although their groups could advance them, so that placement selects others.
func (c *Controller) reviewMoves(elapsed time.Duration) {
	now := c.config.Loop.Now()
	incoming, timeout := c.listIncomingMoves(), max(c.config.Limits.MoveTargetTimeout, minStallTimeout)
	maxIdleTime := timeout + catchup.ComputeMaxPause(c.view.Settings.TransferBytesPerSecond) // for nodes that do not report IsPaused
	for node := range c.view.Nodes() {
		m := c.members[node.ID]
		p := &m.moves
		hasCompletedMove := slices.ContainsFunc(p.groups, func(earlier metadata.Group) bool {
			group, _ := c.view.GetGroup(earlier.ID)
			return slices.Contains(group.Voters, earlier.Move.Add)
		})
		switch {
		case hasCompletedMove:
			p.idleTime, p.interruptionCount, p.stallCount = 0, 0, 0
		case len(incoming[node.ID]) == 0:
			p.idleTime, p.interruptionCount = 0, 0
		case c.hasAdvancedCopy(node.ID) || now.Sub(p.advancedAt) < overdueReportAge:
			p.idleTime = 0
		case m.isLive && m.health.IsInService():
			p.idleTime += elapsed
		}
		p.groups, p.transfers = incoming[node.ID], m.transfers
		if p.idleTime >= maxIdleTime || p.interruptionCount >= maxInterruptionCount {
			p.idleTime, p.interruptionCount, p.stalledUntil = 0, 0, now.Add(timeout)
			p.stallCount++
			c.config.Logger.Warn("aborting the moves to a node, because they make no progress", "target_name", node.Name, "target_node_id", node.ID)
			c.requestPlan()
		} else if p.isStalled() && !now.Before(p.stalledUntil) {
			p.stalledUntil = time.Time{}
			c.requestPlan()
		}
	}
}

func (c *Controller) recordAdvancingTargets(targets []catchup.Progress) {
	for _, target := range targets {
		group, _ := c.view.GetGroup(target.GroupID)
		if m := c.members[group.Move.Add.NodeID]; m != nil {
			m.moves.advancedAt = c.config.Loop.Now()
			if group.MoveReason == metadata.ReasonRebalance && isOutrun(c.loads.getLoad(group.ID).BytesPerSecond, target.BytesPerSecond) {
				m.lag.logOutrunAt = m.moves.advancedAt
			}
		}
	}
}

// listIncomingMoves returns, by target, the groups whose open move has a majority that can advance it.
func (c *Controller) listIncomingMoves() map[identity.NodeID][]metadata.Group {
	if c.view.CountMoves() == 0 {
		return nil
	}
	incoming := map[identity.NodeID][]metadata.Group{}
	for node := range c.view.Nodes() {
		for group := range c.view.MovesOnNode(node.ID) {
			if target := group.Move.Add; target.NodeID == node.ID && !group.Move.IsAborting &&
				hasQuorum(group, func(member identity.Member) bool { return member == target || c.canAdvanceMove(group, member.NodeID) }) {
				incoming[node.ID] = append(incoming[node.ID], group)
			}
		}
	}
	return incoming
}

// canAdvanceMove reports whether the voter of group on nodeID has no known fault that would explain a lack of progress.
func (c *Controller) canAdvanceMove(group metadata.Group, nodeID identity.NodeID) bool {
	m := c.members[nodeID]
	if m.health != health.Disconnected {
		return m.isLive && !m.health.IsFailed()
	}
	// Such a node is suspected every few seconds, and is not live until its refutation arrives.
	return c.getDowntime(nodeID) < memberReviewInterval && !c.health.GetReachability(nodeID).IsCutOffFrom(group.Voters, nodeID)
}

// hasAdvancedCopy reports whether the copy of a move to nodeID has received bytes since the last review, waits for the rate limit, or
// is syncing its last ones. The catch-up of another replica does not count, because it may preempt the moves indefinitely.
func (c *Controller) hasAdvancedCopy(nodeID identity.NodeID) bool {
	m := c.members[nodeID]
	reviewed := make(map[identity.GroupID]catchup.Progress, len(m.moves.transfers))
	for _, transfer := range m.moves.transfers {
		reviewed[transfer.GroupID] = transfer
	}
	return slices.ContainsFunc(m.transfers, func(current catchup.Progress) bool {
		if group, _ := c.view.GetGroup(current.GroupID); group.Move.Add.NodeID != nodeID || !current.HasGap || current.Failure != "" {
			return false
		}
		if current.IsPaused {
			return true
		}
		previous := reviewed[current.GroupID]
		if current.RemainingBytes > previous.RemainingBytes { // a new round
			return current.BytesPerSecond > previous.BytesPerSecond
		}
		return current.RemainingBytes < previous.RemainingBytes || current.RemainingBytes == 0
	})
}

func (c *Controller) describeStalledTargets() []string {
	var stalled findings
	for _, nodeID := range c.selectMembers(func(m *member) bool {
		// A failed node has a more specific warning.
		return !m.health.IsFailed() && (m.moves.isStalled() || m.moves.stallCount > 0 && m.moves.idleTime > 0)
	}) {
		stalled.add("%s (ID %d)", getNodeName(c.view, nodeID).Name, nodeID)
	}
	return stalled.describe("nodes whose incoming moves made no progress and were aborted (check that they can dial their peers and receive large packets)")
}
