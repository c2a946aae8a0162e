package kafka

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	leaderRefreshTimeout = 250 * time.Millisecond
	// maxDataConnectionDelay limits awaitFailureDetection where it also delays Produce or Fetch responses.
	maxDataConnectionDelay = 10 * time.Millisecond
	// maxElectionWait is how long after the first request that finds a group's leader down
	// Metadata waits for its successor.
	maxElectionWait      = time.Second
	electionPollInterval = 5 * time.Millisecond
)

// awaitFailureDetection lets this node notice the crash of a leader of groupIDs, which may be why
// the client asks for metadata.
func (c *connection) awaitFailureDetection(groupIDs []identity.GroupID) {
	cluster, ctx := c.server.config.Cluster, c.readContext
	isLeader := map[identity.NodeID]bool{}
	for _, groupID := range groupIDs {
		isLeader[cluster.GetLeader(groupID).NodeID] = true
	}
	nodeIDs := slices.DeleteFunc(slices.Collect(maps.Keys(isLeader)), func(nodeID identity.NodeID) bool {
		return nodeID == 0 || nodeID == cluster.GetNodeID() || !cluster.IsLive(nodeID)
	})
	if len(nodeIDs) == 0 {
		return
	}
	if !c.handover.GetExitTime().IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxDataConnectionDelay)
		defer cancel()
	}
	c.server.core.awaitFailureDetection(ctx, nodeIDs)
}

// awaitLeaders delays a Metadata response that would name a leader that has just failed.
// After such a response franz-go asks again only 5 s later.
func (c *connection) awaitLeaders(groupIDs []identity.GroupID) {
	cluster := c.server.config.Cluster
	hasNoFailedLeader := func(groupID identity.GroupID) bool {
		leaderID := cluster.GetLeader(groupID).NodeID
		return leaderID == 0 || leaderID == cluster.GetNodeID() || cluster.IsLive(leaderID)
	}
	for groupIDs = slices.Clone(groupIDs); ; {
		c.refreshLeaders(groupIDs)
		groupIDs = slices.DeleteFunc(groupIDs, hasNoFailedLeader)
		if !c.server.elections.recordFailures(cluster, groupIDs) || !wakeup.Sleep(c.readContext, electionPollInterval) {
			return
		}
	}
}

func (c *connection) refreshLeaders(groupIDs []identity.GroupID) {
	ctx, cancel := context.WithTimeout(c.closeContext, leaderRefreshTimeout)
	defer cancel()
	groupIDs = slices.Clone(groupIDs) // the loop may read them after the timeout
	// After a timeout, the response reports the last known leaders.
	c.server.core.refreshLeaders(ctx, groupIDs)
}

// electionTracker has at most one entry per group, until its leader changes. It is safe
// for concurrent use.
type electionTracker struct {
	mutex     sync.Mutex
	elections map[identity.GroupID]election
}

type election struct {
	failedLeader replica.Leader
	deadline     time.Time
}

// recordFailures takes groups whose leader is down, and reports whether any failure is recent.
func (t *electionTracker) recordFailures(cluster Cluster, groupIDs []identity.GroupID) (isAnyRecent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.elections == nil {
		t.elections = map[identity.GroupID]election{}
	}
	maps.DeleteFunc(t.elections, func(groupID identity.GroupID, e election) bool { return cluster.GetLeader(groupID) != e.failedLeader })
	now := time.Now()
	for _, groupID := range groupIDs {
		if _, exists := t.elections[groupID]; !exists {
			t.elections[groupID] = election{cluster.GetLeader(groupID), now.Add(maxElectionWait)}
		}
		isAnyRecent = isAnyRecent || now.Before(t.elections[groupID].deadline)
	}
	return isAnyRecent
}
