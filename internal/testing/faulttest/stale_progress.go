package faulttest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// progressSampleInterval gives several samples while a new replica is empty, which it is
// for at least minPeerDelay, until its leader receives its first response.
const progressSampleInterval = 200 * time.Millisecond

// progressChecker compares the leaders' match indexes for one node with that node's logs.
type progressChecker struct {
	initialNodeID   identity.NodeID
	hasSessionEnded map[followerInTerm]bool

	comparisonCount, emptyComparisonCount int
}

type followerInTerm struct {
	replicaID identity.ReplicaID
	term      uint64
}

// sampleProgress returns the first violation, or nil when ctx ends.
func (t *testbed) sampleProgress(ctx context.Context, target *node, checker *progressChecker) error {
	initialProcessID := target.GetProcessID()
	for wakeup.Sleep(ctx, progressSampleInterval) {
		wasKilled := !target.IsRunning() || target.GetProcessID() != initialProcessID
		// The leaders are read first, so that a correct match index is in the log that is read later.
		var replicas []admin.Replica
		for _, node := range t.nodes {
			if local, err := t.admin.GetLocalReplicas(ctx, node.AdminAddress); err == nil {
				replicas = append(replicas, local.Replicas...)
			}
		}
		if wasKilled {
			if err := checker.checkKilledFollowers(replicas); err != nil {
				return err
			}
		}
		local, err := t.admin.GetLocalReplicas(ctx, target.AdminAddress)
		if err != nil {
			continue // it is being wiped
		}
		for _, leader := range replicas {
			if err := checker.checkLeader(leader, local); err != nil {
				return fmt.Errorf("group %d in term %d: %w", leader.GroupID, leader.Term, err)
			}
		}
	}
	return nil
}

func (c *progressChecker) checkLeader(leader admin.Replica, target admin.LocalReplicas) error {
	followerIndex := slices.IndexFunc(leader.Followers, func(f admin.Follower) bool { return f.NodeID == target.NodeID })
	if followerIndex < 0 {
		return nil
	}
	follower := leader.Followers[followerIndex]
	replicaIndex := slices.IndexFunc(target.Replicas, func(r admin.Replica) bool { return r.ReplicaID == follower.ReplicaID })
	// The leader of a later term may have truncated the log.
	if replicaIndex < 0 || target.Replicas[replicaIndex].Term > leader.Term {
		return nil
	}
	lastIndex := target.Replicas[replicaIndex].LastIndex
	c.comparisonCount++
	if lastIndex == 0 {
		c.emptyComparisonCount++
	}
	if follower.MatchIndex > lastIndex {
		return fmt.Errorf("match index of replica %d on %s is %d, expected at most its last index %d",
			follower.ReplicaID, target.Name, follower.MatchIndex, lastIndex)
	}
	return nil
}

// checkKilledFollowers requires that a member whose session has ended with its process
// makes no progress. The leaders must have been read after the kill.
func (c *progressChecker) checkKilledFollowers(leaders []admin.Replica) error {
	for _, leader := range leaders {
		for _, follower := range leader.Followers {
			key := followerInTerm{follower.ReplicaID, leader.Term}
			switch {
			case follower.NodeID != c.initialNodeID:
			case follower.MatchIndex == 0:
				c.hasSessionEnded[key] = true
			case c.hasSessionEnded[key]:
				return fmt.Errorf("group %d in term %d: match index of replica %d rose from 0 to %d after %s was killed",
					leader.GroupID, leader.Term, follower.ReplicaID, follower.MatchIndex, follower.Name)
			}
		}
	}
	return nil
}
