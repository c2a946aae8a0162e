package kafka

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// This file lets a client leave a node that cannot serve it. Clients ask for metadata on the
// connections that they have, and the Java client keeps its connection to a broker ID whose
// address has changed. Only a disconnect makes them dial another node.
const (
	// maxRefusalTime is how long a connection may get only refusals for a partition. It exceeds an election.
	maxRefusalTime = 2 * time.Second
	// maxRetryInterval separates unrelated refusals. It exceeds the default backoff of every client.
	maxRetryInterval = 15 * time.Second
	// maxJoinWait exceeds the time for a join on a local network.
	maxJoinWait      = 500 * time.Millisecond
	joinPollInterval = 2 * time.Millisecond
	// unknownGroupID stands for every partition that the view lacks, as in target.groupID.
	unknownGroupID identity.GroupID = 0
)

// refusalTracker has an entry for each group whose last answer on a connection was a recent refusal.
type refusalTracker struct {
	periods   map[identity.GroupID]refusalPeriod
	pruneTime time.Time
}

type refusalPeriod struct{ firstTime, lastTime time.Time }

func (p refusalPeriod) hasEnded(now time.Time) bool { return now.Sub(p.lastTime) > maxRetryInterval }

// recordRefusal returns for how long groupID has been refused.
func (t *refusalTracker) recordRefusal(groupID identity.GroupID, now time.Time) time.Duration {
	if t.periods == nil {
		t.periods = map[identity.GroupID]refusalPeriod{}
	}
	if now.After(t.pruneTime) {
		t.pruneTime = now.Add(maxRetryInterval)
		maps.DeleteFunc(t.periods, func(_ identity.GroupID, period refusalPeriod) bool { return period.hasEnded(now) })
	}
	period := t.periods[groupID]
	if period.hasEnded(now) {
		period.firstTime = now
	}
	period.lastTime = now
	t.periods[groupID] = period
	return now.Sub(period.firstTime)
}

// disconnectAfterRefusal takes the answer for a group. It closes the connection after the started
// requests if the client would otherwise keep getting NOT_LEADER_OR_FOLLOWER. Only the writer calls it.
func (c *connection) disconnectAfterRefusal(groupID identity.GroupID, errorCode int16) {
	if errorCode != kerr.NotLeaderForPartition.Code {
		delete(c.refusals.periods, groupID)
		return
	}
	// A forwarded request succeeds on any node. franz-go follows a changed address by itself, and
	// would pause for 250 ms after a disconnect.
	mayHaveOldAddress := !c.handover.Producer.IsForwarded() && !c.handover.GetProfile().FollowsAddressChange
	isPersistent := c.recordFailure(groupID)
	if mayHaveOldAddress && (c.server.hasReleasedBrokerID.Load() || isPersistent && hasRemoteLeader(c.server.config.Cluster, groupID)) {
		c.stopReading()
	}
}

// recordFailure notes that the client has reached no leader of a group. If that persists on a
// node whose knowledge of leaders may be outdated, it closes the connection after the started requests.
func (c *connection) recordFailure(groupID identity.GroupID) (isPersistent bool) {
	isPersistent = c.refusals.recordRefusal(groupID, time.Now()) >= maxRefusalTime
	if isPersistent && !c.server.config.Cluster.HasControllerContact() {
		c.stopReading()
	}
	return isPersistent
}

func hasRemoteLeader(cluster Cluster, groupID identity.GroupID) bool {
	return groupID != unknownGroupID && cluster.GetLeader(groupID).NodeID != cluster.GetNodeID() && cluster.HasPlausibleLeader(groupID)
}

func isNodeLive(cluster Cluster, nodeID identity.NodeID) bool {
	return nodeID == cluster.GetNodeID() || cluster.IsLive(nodeID)
}

// isIsolated reports whether this node reaches neither the controller nor a majority of the nodes.
// The nodes that it suspects may then be the working part of the cluster.
func isIsolated(cluster Cluster, view *metadata.View) bool {
	if cluster.HasControllerContact() {
		return false
	}
	liveCount := 0
	for node := range view.Nodes() {
		if isNodeLive(cluster, node.ID) {
			liveCount++
		}
	}
	return liveCount <= view.CountNodes()/2
}

// isLeaderWithoutQuorum reports whether this node is the last known leader of a group, has lost its quorum,
// and would not learn of a successor.
func isLeaderWithoutQuorum(cluster Cluster, groupID identity.GroupID) bool {
	return cluster.GetLeader(groupID).NodeID == cluster.GetNodeID() && selectUnreachableMember(cluster, groupID) != 0
}

// selectUnreachableMember returns 0 unless this node reaches neither the controller nor a quorum of a group. It
// then returns a member that it cannot reach, at random, so that a client that asks again finds the one that leads.
func selectUnreachableMember(cluster Cluster, groupID identity.GroupID) identity.NodeID {
	if cluster.HasControllerContact() {
		return 0
	}
	group, _ := cluster.GetView().GetGroup(groupID)
	var unreachableIDs []identity.NodeID
	liveCount, voterCount := 0, len(group.Voters)
	for member := range group.Members() {
		if isNodeLive(cluster, member.NodeID) {
			liveCount++
		} else {
			unreachableIDs = append(unreachableIDs, member.NodeID)
		}
	}
	if group.Move.Remove.NodeID != 0 && group.Move.Add.NodeID == 0 {
		voterCount-- // the group may have finished the move
	}
	if liveCount > voterCount/2 || len(unreachableIDs) == 0 {
		return 0
	}
	return unreachableIDs[rand.IntN(len(unreachableIDs))]
}

// awaitJoin reports whether this node becomes a member within maxJoinWait of its start. A rebuilt node has the
// clients of its predecessor at once, and a disconnect would cost them a backoff. The reader may be offloaded.
func (c *connection) awaitJoin() (isMember bool) {
	deadline, cluster := c.server.joinDeadline, c.server.config.Cluster
	if time.Until(deadline) > 0 {
		c.reader.Offload(func() {
			for cluster.GetView() == nil && time.Until(deadline) > 0 && wakeup.Sleep(c.readContext, joinPollInterval) {
				continue
			}
		})
	}
	return cluster.GetView() != nil
}
