package controller

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// maxLossDetectionTime is how much later than the join of its replacement a node may be found to be down.
	maxLossDetectionTime = 3 * time.Second
	// A JoinLog keeps at most maxVacancyCount vacancies, each for maxRebuildTime.
	maxVacancyCount = 64
	maxRebuildTime  = 10 * time.Minute
)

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

// JoinLog has the nodes that have recently joined under a new name, and have yet to replace a member. Every node keeps
// one, because the loss of a machine often changes the controller leader. The zero value is ready for use.
type JoinLog struct {
	view  *metadata.View
	joins []recentJoin
	// vacancies are the live nodes that operators have removed, oldest first. The next join of such a zone ends that rebuild.
	vacancies []vacancy
}

type vacancy struct {
	zone      string
	retiredAt time.Time
}

type recentJoin struct {
	nodeID   identity.NodeID
	joinedAt time.Time
}

// RecordView takes each view of a node. Joins before the first topic form the cluster, and replace nothing.
func (l *JoinLog) RecordView(view *metadata.View, isLive func(identity.NodeID) bool, now time.Time) {
	previous := l.view
	if l.view = view; previous == nil || view.CountGroups() == 1 {
		return
	}
	l.dropExpired(now)
	if view.NodeDeletionVersion != previous.NodeDeletionVersion {
		for node := range previous.Nodes() {
			if view.IsNodeRetired(node.ID) && isLive(node.ID) {
				l.vacancies = append(l.vacancies[max(0, len(l.vacancies)+1-maxVacancyCount):], vacancy{node.Zone, now})
			}
		}
	}
	for nodeID := previous.LastNodeID + 1; nodeID <= view.LastNodeID; nodeID++ {
		node, exists := view.GetNode(nodeID)
		if !exists || len(view.FindNodes(node.Name)) > 1 {
			continue
		}
		if index := slices.IndexFunc(l.vacancies, func(v vacancy) bool { return v.zone == node.Zone }); index >= 0 {
			l.vacancies = slices.Delete(l.vacancies, index, index+1)
		} else {
			l.joins = append(l.joins, recentJoin{nodeID, now})
		}
	}
}

func (l *JoinLog) dropExpired(now time.Time) {
	l.joins = slices.DeleteFunc(l.joins, func(join recentJoin) bool { return now.Sub(join.joinedAt) > maxLossDetectionTime+firstContactTimeout })
	l.vacancies = slices.DeleteFunc(l.vacancies, func(v vacancy) bool { return now.Sub(v.retiredAt) > maxRebuildTime })
}

// assignReplacements lets each node of the JoinLog replace the member of its zone that went down last before
// its join. One node replaces at most one, so that a join does not end the delay for an outage.
func (c *Controller) assignReplacements() {
	log := c.config.JoinLog
	log.dropExpired(c.config.Loop.Now())
	log.joins = slices.DeleteFunc(log.joins, func(join recentJoin) bool {
		replaced := c.findReplacedMember(join)
		if replaced != nil {
			replaced.absence.hasReplacement = true
			c.requestPlan()
		}
		return replaced != nil
	})
}

func (c *Controller) findReplacedMember(join recentJoin) (replaced *member) {
	joined, exists := c.view.GetNode(join.nodeID)
	if !exists || !c.members[joined.ID].isLive {
		return nil
	}
	for node := range c.view.Nodes() {
		m := c.members[node.ID]
		wasDownAtJoin := m.lastReportAt.Before(join.joinedAt) && m.downSince.Sub(join.joinedAt) <= maxLossDetectionTime
		if node.ID < joined.ID && node.Zone == joined.Zone && !node.IsInMaintenance() && wasDownAtJoin && c.needsReplacement(m) &&
			(replaced == nil || m.downSince.After(replaced.downSince)) {
			replaced = m
		}
	}
	return replaced
}

func (c *Controller) needsReplacement(m *member) bool {
	return !m.isLive && !c.isAwaitingContact(m.id) && !m.absence.hasReplacement && c.view.CountReplicas(m.id) > 0
}
