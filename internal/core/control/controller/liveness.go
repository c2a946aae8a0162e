package controller

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// The leader keeps no link to a node that reports and is not suspected, because the
// node's peers and its source detect a failure as quickly. It dials only the others.

const (
	// ReportInterval is the longest time between two reports of a node.
	ReportInterval = 5 * time.Second
	// A report is evidence of life for leaseDuration. The node is dialed from overdueReportAge,
	// so that it stays live if only the path of its reports is broken.
	overdueReportAge = 3 * ReportInterval / 2
	leaseDuration    = 3 * ReportInterval
	// At most maxVerifiedMembers are dialed at a time, each for verificationDuration.
	maxVerifiedMembers   = 32
	verificationDuration = 5 * time.Second
	memberReviewInterval = time.Second
)

// HandleLivenessChange is called when the link to a node or its presence has changed.
func (c *Controller) HandleLivenessChange(nodeID identity.NodeID) {
	if m := c.members[nodeID]; m != nil {
		if c.updateLiveness(m); !m.isLive {
			c.memberReview.Schedule()
		}
	}
}

// ListUnreachableNodes returns the members that are not live, by ascending ID.
func (c *Controller) ListUnreachableNodes() []identity.NodeID {
	return c.selectMembers(func(m *member) bool { return !m.isLive && !c.isAwaitingContact(m.id) })
}

// revokeLease follows a failed call. Only a link or another report makes the node live.
func (c *Controller) revokeLease(nodeID identity.NodeID) {
	if m := c.members[nodeID]; m != nil {
		m.reportedAt = time.Time{}
		c.HandleLivenessChange(nodeID)
	}
}

func (c *Controller) isLinked(m *member) bool {
	return m.id == c.config.NodeID || c.config.Transport.GetBootID(m.id) != 0
}

// isReporting reports whether m is not suspected and its last report is younger than maxAge.
func (c *Controller) isReporting(m *member, maxAge time.Duration) bool {
	return c.config.Loop.Now().Sub(m.reportedAt) < maxAge && c.config.SoftState.IsLive(m.id)
}

func (c *Controller) updateLiveness(m *member) {
	if isLive := c.isLinked(m) || c.isReporting(m, leaseDuration); isLive != m.isLive {
		m.isLive, m.wasLive, m.downSince = isLive, true, c.config.Loop.Now()
		m.absence = absence{}
		if !isLive {
			m.moves.interruptionCount++
			c.strains.RemoveNode(m.id)
		}
		c.requestPlan()
	}
}

// reviewMembers expires leases, and lets the members that are in doubt take turns at being dialed.
func (c *Controller) reviewMembers() {
	now, freeCount := c.config.Loop.Now(), maxVerifiedMembers
	var candidates []*member
	for node := range c.view.Nodes() {
		m := c.members[node.ID]
		c.updateLiveness(m)
		c.detectRestart(m)
		if now.Sub(m.retainedAt) >= verificationDuration {
			c.releaseLink(m)
		}
		if m.isRetained {
			freeCount--
		} else if !c.isReporting(m, overdueReportAge) {
			candidates = append(candidates, m)
		}
	}
	slices.SortStableFunc(candidates, func(left, right *member) int { return left.retainedAt.Compare(right.retainedAt) })
	for _, m := range candidates[:min(len(candidates), freeCount)] {
		m.isRetained, m.retainedAt = true, now
		c.config.Transport.Retain(m.id)
	}
	c.assignReplacements()
	c.reviewHealth()
	elapsed := min(now.Sub(c.reviewedAt), memberReviewInterval) // a pause of this process is no evidence
	c.reviewedAt = now
	c.reviewMoves(elapsed)
	c.reviewLag(elapsed)
	c.reviewStoreAccess(elapsed)
	c.reviewStrains()
}

func (c *Controller) releaseLink(m *member) {
	if m.isRetained {
		m.isRetained = false
		c.config.Transport.Release(m.id)
	}
}
