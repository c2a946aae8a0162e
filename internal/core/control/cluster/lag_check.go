package cluster

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// maxFollowerLag is the time within which a follower that is caught up syncs a committed entry.
	maxFollowerLag      = time.Second
	minLagCheckInterval = 4 * time.Millisecond
)

// lagCheck tells which followers have synced all that was committed before an operator's query arrived.
type lagCheck struct {
	config        *Config
	startTime     time.Time
	commitIndexes map[identity.GroupID]raft.Index
	// uncheckedIDs are those whose followers have not been seen to be caught up.
	uncheckedIDs []identity.GroupID
}

func startLagCheck(config *Config) *lagCheck {
	return &lagCheck{config: config, startTime: config.Loop.Now(), commitIndexes: map[identity.GroupID]raft.Index{}}
}

func (c *lagCheck) addGroup(groupID identity.GroupID, commitIndex raft.Index) {
	if c.commitIndexes[groupID] = commitIndex; c.isLagging(groupID) {
		c.uncheckedIDs = append(c.uncheckedIDs, groupID)
	}
}

// waitForFollowers calls done once the healthy followers are caught up, or maxFollowerLag after the start.
func (c *lagCheck) waitForFollowers(done func()) {
	elapsed := c.config.Loop.Now().Sub(c.startTime)
	if elapsed < 0 || elapsed >= maxFollowerLag || !c.hasLaggingFollower() {
		done()
		return
	}
	c.config.Loop.PostAfter(min(max(elapsed/2, minLagCheckInterval), maxFollowerLag-elapsed), func() { c.waitForFollowers(done) })
}

func (c *lagCheck) hasLaggingFollower() bool {
	for len(c.uncheckedIDs) > 0 && !c.isLagging(c.uncheckedIDs[0]) {
		c.uncheckedIDs = c.uncheckedIDs[1:]
	}
	return len(c.uncheckedIDs) > 0
}

func (c *lagCheck) isLagging(groupID identity.GroupID) bool {
	config := c.config
	return slices.ContainsFunc(config.Host.ListFollowers(groupID), func(follower raft.FollowerStatus) bool {
		return follower.IsHealthy && !c.isCaughtUp(groupID, follower) && !config.Health.GetState(follower.Member.NodeID).IsFailed()
	})
}

func (c *lagCheck) isCaughtUp(groupID identity.GroupID, follower raft.FollowerStatus) bool {
	commitIndex, isKnown := c.commitIndexes[groupID]
	if !isKnown { // this node has become the leader since the start
		status, _ := c.config.Host.GetStatus(groupID)
		commitIndex = status.CommittedPosition.Index
	}
	return follower.IsHealthy && follower.MatchIndex >= commitIndex
}

// countCaughtUpVoters includes the local leader.
func (c *lagCheck) countCaughtUpVoters(groupID identity.GroupID) int {
	count := 1
	for _, follower := range c.config.Host.ListFollowers(groupID) {
		if follower.IsVoter && c.isCaughtUp(groupID, follower) {
			count++
		}
	}
	return count
}
