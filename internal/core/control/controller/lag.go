package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// lagOnsetTime is how long producers must outrun the catch-ups of a node before it is lagging.
	lagOnsetTime = 30 * time.Second
	// minOutrunningBytesPerSecond excludes catch-ups whose time is spent on round trips instead of bytes.
	minOutrunningBytesPerSecond = 256 << 10
	// minThrottlingBytesPerSecond is the lowest rate of a required copy for which leaders throttle enough to end it.
	minThrottlingBytesPerSecond = 64 << 10
	// A node that was lagging is avoided for minLagAvoidanceTime, and twice as long after each relapse.
	minLagAvoidanceTime = 5 * time.Minute
	maxLagAvoidanceTime = time.Hour
)

// ProblemLagging is a value in NodeStatus.Problems.
const ProblemLagging = "lagging"

// isOutrun reports whether a catch-up gains too little on the producers to end.
func isOutrun(appendBytesPerSecond float64, catchUpBytesPerSecond int64) bool {
	return appendBytesPerSecond >= minOutrunningBytesPerSecond && appendBytesPerSecond > 0.9*float64(catchUpBytesPerSecond)
}

// lagSample describes the catch-ups of a node that throttle no producer.
type lagSample struct {
	groupIDs              []identity.GroupID
	appendBytesPerSecond  float64
	catchUpBytesPerSecond int64
	reportedAt            time.Time
}

// lagTracker detects a node that is slower than the producers of its partitions.
type lagTracker struct {
	isLagging bool
	// outrunTime rises with evidence and falls at half of that rate without, because a slow
	// voter alternates between copies and the log. isLagging holds from lagOnsetTime down to 0.
	outrunTime time.Duration
	// groupIDs has the groups that were behind since outrunTime was 0.
	groupIDs map[identity.GroupID]bool
	// logOutrunAt is when a leader last reported that the node syncs a backlog from the log too slowly.
	logOutrunAt time.Time

	// isFinishing means that the last report had fewer catch-ups than the one before, which had catchUpCount.
	isFinishing  bool
	catchUpCount int
	reportedAt   time.Time

	avoidanceTime, remainingAvoidanceTime time.Duration
}

func (l *lagTracker) isAvoided() bool { return l.remainingAvoidanceTime > 0 }

// listGroupIDs returns the sorted groups in which the node is lagging.
func (l *lagTracker) listGroupIDs() []identity.GroupID {
	if !l.isLagging {
		return nil
	}
	return slices.Sorted(maps.Keys(l.groupIDs))
}

// addSample reports whether the result has changed.
func (l *lagTracker) addSample(sample lagSample, elapsed time.Duration, now time.Time) (hasChanged bool) {
	wasLagging, wasAvoided := l.isLagging, l.isAvoided()
	if !sample.reportedAt.Equal(l.reportedAt) {
		l.isFinishing = len(sample.groupIDs) < l.catchUpCount
		l.catchUpCount, l.reportedAt = len(sample.groupIDs), sample.reportedAt
	}
	if !l.isFinishing && isOutrun(sample.appendBytesPerSecond, sample.catchUpBytesPerSecond) || now.Sub(l.logOutrunAt) < overdueReportAge {
		if l.outrunTime == 0 {
			l.groupIDs = map[identity.GroupID]bool{}
		}
		for _, groupID := range sample.groupIDs {
			l.groupIDs[groupID] = true
		}
		l.outrunTime = min(l.outrunTime+elapsed, lagOnsetTime)
	} else if l.outrunTime = max(l.outrunTime-elapsed/2, 0); l.outrunTime == 0 {
		l.groupIDs = nil
	}
	l.isLagging = l.outrunTime == lagOnsetTime || l.isLagging && l.outrunTime > 0
	if l.isLagging && !wasLagging {
		l.avoidanceTime = min(max(2*l.avoidanceTime, minLagAvoidanceTime), maxLagAvoidanceTime)
	}
	if l.remainingAvoidanceTime = max(l.remainingAvoidanceTime-elapsed, 0); l.isLagging {
		l.remainingAvoidanceTime = l.avoidanceTime
	}
	return l.isLagging != wasLagging || l.isAvoided() != wasAvoided
}

func (c *Controller) reviewLag(elapsed time.Duration) {
	for node := range c.view.Nodes() {
		m := c.members[node.ID]
		if m.lag.addSample(c.sampleLag(m), elapsed, c.config.Loop.Now()) {
			c.config.Logger.Info("the lag of a node has changed", "target_name", node.Name, "target_node_id", node.ID, "is_lagging", m.lag.isLagging)
			c.requestPlan()
		}
	}
}

func (c *Controller) sampleLag(m *member) lagSample {
	sample := lagSample{reportedAt: m.lastReportAt}
	if !m.isLive || !m.health.IsInService() || m.disk.isFull(c.view) {
		return sample
	}
	for _, transfer := range m.transfers {
		sample.catchUpBytesPerSecond += transfer.BytesPerSecond
	}
	isTooSlowToThrottle := sample.catchUpBytesPerSecond > 0 && sample.catchUpBytesPerSecond < minThrottlingBytesPerSecond
	for _, transfer := range m.transfers {
		group, _ := c.view.GetGroup(transfer.GroupID)
		if member, isMember := group.FindMember(m.id); isMember && (member != group.Move.Add || group.MoveReason == metadata.ReasonRebalance || isTooSlowToThrottle) {
			sample.groupIDs = append(sample.groupIDs, group.ID)
			sample.appendBytesPerSecond += c.loads.getLoad(group.ID).BytesPerSecond
		}
	}
	return sample
}

func (c *Controller) isReplicaLagging(groupID identity.GroupID, nodeID identity.NodeID) bool {
	m := c.members[nodeID]
	return m != nil && m.lag.isLagging && m.lag.groupIDs[groupID]
}
