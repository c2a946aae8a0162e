package controller

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// maxLossDetectionTime is how much later than the join of its replacement a node may be found to be down.
const maxLossDetectionTime = 3 * time.Second

// absence is what this term knows of the reason for a node's downtime. It is zero while the node is live.
type absence struct {
	// isExpectedBack outlasts its evidence, which the presence of a new process replaces before the node is live.
	isExpectedBack, hasReplacement bool
}

// detectRestart expects m back if it announced its exit, or has not run since all nodes were
// restarted, which erases the soft state.
func (c *Controller) detectRestart(m *member) {
	if soft := c.config.SoftState; !m.isLive && (soft.IsDeparting(m.id) || !m.wasLive && !soft.HasAnnouncedPresence(m.id)) {
		m.absence.isExpectedBack = true
	}
}

func (c *Controller) recordOutage(nodeIDs []identity.NodeID) {
	for _, nodeID := range nodeIDs {
		if m := c.members[nodeID]; m != nil && !m.isLive {
			m.absence.isExpectedBack = true
		}
	}
}

// assignReplacements lets each node that has joined under a new name replace the member of its zone that
// went down last before that. One node replaces at most one, so that a join does not end the delay for an outage.
func (c *Controller) assignReplacements() {
	now := c.config.Loop.Now()
	for joined := range c.view.Nodes() {
		m := c.members[joined.ID]
		if m.joinedAt.IsZero() || !m.isLive {
			continue
		}
		var replaced *member
		for node := range c.view.Nodes() {
			if other := c.members[node.ID]; node.ID < joined.ID && node.Zone == joined.Zone && !node.IsInMaintenance() &&
				c.needsReplacement(other) && other.lastReportAt.Before(m.joinedAt) && (replaced == nil || other.downSince.After(replaced.downSince)) {
				replaced = other
			}
		}
		if replaced != nil && replaced.downSince.Sub(m.joinedAt) <= maxLossDetectionTime {
			replaced.absence.hasReplacement, m.joinedAt = true, time.Time{}
			c.requestPlan()
		} else if now.Sub(m.joinedAt) > maxLossDetectionTime+firstContactTimeout {
			m.joinedAt = time.Time{}
		}
	}
}

func (c *Controller) needsReplacement(m *member) bool {
	return !m.isLive && !c.isAwaitingContact(m.id) && !m.absence.hasReplacement && c.view.CountReplicas(m.id) > 0
}
